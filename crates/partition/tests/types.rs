//! A graph with types is partitioned as a whole, and numbered within each type.
#![allow(clippy::unwrap_used)]

mod common;

use std::cmp::Reverse;
use std::collections::HashMap;

use common::{graph, id, manifests, skewed};
use shoal_partition::source::{Input, Memory};
use shoal_partition::{Options, Plan, Silent};
use shoal_types::{PartitionId, mix};

const PAYS: [&str; 3] = ["account", "pays", "merchant"];

fn typed<'a>(accounts: &'a Memory, merchants: &'a Memory, pays: &'a Memory) -> Input<'a> {
    Input::default()
        .with_nodes("account", accounts)
        .with_nodes("merchant", merchants)
        .with_edges(PAYS, pays)
}

#[test]
fn accounts_are_stored_beside_their_merchants_and_each_type_is_in_order_of_degree() {
    // Four towns, whose ids say nothing of them, and are the same in both types.
    let (accounts, merchants) = (graph(4000, []), graph(400, []));
    let pays =
        graph(0, (0..30_000).map(|at| (at % 4000, (mix(at) % 100).pow(2) / 100 * 4 + at % 4)));
    let options = Options::default();
    let plan = Plan::new(typed(&accounts, &merchants, &pays), 4, &options, &Silent).unwrap();
    assert!(plan.report().cut() < 0.05, "{}", plan.report().cut());

    let degrees = [&pays.src, &pays.dst].map(|ends| {
        let mut degrees = HashMap::<_, u32>::new();
        ends.iter().for_each(|&id| *degrees.entry(id).or_default() += 1);
        degrees
    });
    let mut counts = [0, 0];
    for partition in (0..4).map(PartitionId) {
        let members = Vec::from_iter(plan.members(partition).map(|id| id.0));
        let key = |of: usize, id: &i64| (Reverse(degrees[of].get(id).copied()), *id);
        let first_merchant = members.chunk_by(|a, b| key(0, a) < key(0, b)).next().unwrap().len();
        assert!(members[first_merchant..].is_sorted_by_key(|id| key(1, id)));
        counts = [counts[0] + first_merchant, counts[1] + members.len() - first_merchant];
    }
    assert!(counts[0].abs_diff(4000) <= 4 && counts[0] + counts[1] == 4400, "{counts:?}");
}

#[test]
fn neither_order_nor_waves_change_a_byte() {
    let (accounts, merchants, roomy) = (skewed(3000, 20_000), graph(50, []), Options::default());
    let pays = graph(0, (0..9000).map(|at| (mix(at) % 3000, at % 50)));
    let mut reversed = pays.clone();
    reversed.src.reverse();
    reversed.dst.reverse();
    let tight = Options { disk_bytes: Some(1), ..roomy.clone() };
    let [first, second] = [(&pays, &roomy), (&reversed, &tight)].map(|(pays, options)| {
        let mut input = typed(&accounts, &merchants, pays)
            .with_edges(["account", "knows", "account"], &accounts);
        input.relations[1].options.directed = Some(true);
        let plan = Plan::new(input, 3, options, &Silent).unwrap();
        (plan.fingerprint(), manifests(&plan))
    });
    assert!(first == second);
}

#[test]
fn an_end_must_be_of_its_own_type() {
    let (accounts, merchants, pays) = (graph(9, []), graph(4, []), graph(0, [(8, 2), (2, 8)]));
    let options = Options::default();
    let error = Plan::new(typed(&accounts, &merchants, &pays), 2, &options, &Silent).err().unwrap();
    let expected = format!(
        "merchant), edges, row 1: dst is {}, which is not among the nodes of type merchant",
        id(8)
    );
    assert!(error.to_string().contains(&expected), "{error}");
}
