//! R-MAT with Graph500's parameters: skewed degrees and no communities.

use crate::Node;
use crate::random::Random;

/// The chances of the four quadrants (0.57, 0.19, 0.19, 0.05), summed, out of 2^16.
const BOUNDS: [u16; 3] = [37_356, 49_807, 62_259];

/// Draws one edge. An edge with an end beyond `nodes` is drawn again, which happens less than half of
/// the time.
pub(crate) fn edge(nodes: u64, random: &mut Random) -> (Node, Node) {
    let levels = nodes.next_power_of_two().trailing_zeros();
    loop {
        let (mut src, mut dst, mut bits) = (0, 0, 0);
        for level in 0..levels {
            bits = if level % 4 == 0 { random.bits() } else { bits >> 16 };
            let quadrant: u64 = BOUNDS.iter().map(|&bound| u64::from(bits as u16 >= bound)).sum();
            (src, dst) = (src << 1 | quadrant >> 1, dst << 1 | quadrant & 1);
        }
        if src < nodes && dst < nodes {
            return (Node(src), Node(dst));
        }
    }
}
