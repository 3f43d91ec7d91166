//! Numbers the nodes of a batch in the order of their first appearance.

use prefetch_index::prefetch_index;

use crate::lists::AHEAD;

/// No node has this number, since there are fewer than 2^32.
const VACANT: (u32, u32) = (u32::MAX, 0);

/// Gives the position in `nodes` of each of `drawn`, appending those that are not there yet.
///
/// The table is open and linearly probed, because a library's does not let its slots be prefetched.
pub(crate) fn label(nodes: &mut Vec<u32>, drawn: &[u32], mut each: impl FnMut(u32)) {
    let slots = (nodes.len() + drawn.len()) * 3 / 2 + 1;
    let home =
        |node: u32| ((u64::from(node.wrapping_mul(0x9e37_79b1)) * slots as u64) >> 32) as usize;
    let mut table = vec![VACANT; slots];
    let find = |table: &[(u32, u32)], node: u32| {
        let mut slot = home(node);
        while table[slot] != VACANT && table[slot].0 != node {
            slot = if slot + 1 == slots { 0 } else { slot + 1 };
        }
        slot
    };
    for (&node, position) in nodes.iter().zip(0..) {
        let slot = find(&table, node);
        table[slot] = (node, position);
    }
    for (at, &node) in drawn.iter().enumerate() {
        if let Some(&later) = drawn.get(at + AHEAD) {
            prefetch_index(&table, home(later));
        }
        let slot = find(&table, node);
        if table[slot] == VACANT {
            table[slot] = (node, nodes.len() as u32);
            nodes.push(node);
        }
        each(table[slot].1);
    }
}
