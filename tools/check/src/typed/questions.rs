//! Chooses the relations, the fanouts and the groups of a read. With the random seed 0, it reads them all.

use shoal_oracle::typed::{Key, Request};
use shoal_workload::random::derive;

use super::graph::{RELATIONS, WEIGHT_PLACE, has_attributes};
use crate::record::{Import, Question};
use crate::typed_ids::{TYPES, id_of, type_of};

const REVERSES: [Key; 5] = [
    ["merchant", "rev_pays", "account"],
    ["device", "rev_uses", "account"],
    ["account", "rev_sends", "account"],
    ["merchant", "rev_pays", "device"],
    ["device", "rev_near", "device"],
];

/// If a read asks only for rows, of seeds that all have one type, the imported group that it asks for.
pub fn lone_group(question: &Question) -> Option<usize> {
    let node_type = type_of(*question.seeds.first()?);
    let is_alone = question.fanouts.is_empty()
        && question.added.is_none()
        && question.seeds.iter().all(|&node| type_of(node) == node_type);
    let groups = [Some(0), Some(1 + question.seed as usize % 2), None];
    groups[node_type].filter(|_| is_alone)
}

/// The request of a read. It has only the imported groups.
pub fn request<'a>(import: &Import, question: &'a Question) -> Request<'a> {
    let Question { seeds, fanouts, seed, features, past, .. } = question;
    let mut turn = 0;
    let mut chance = |eighths: u64| {
        turn += 1;
        *seed == 0 || derive(*seed, turn) % 8 < eighths
    };
    let mut request = Request {
        seeds: seeds.iter().map(|&node| (TYPES[type_of(node)], id_of(node))).collect(),
        groups: match lone_group(question) {
            Some(group) => vec![group],
            None => (0..3).filter(|_| *features && chance(6)).collect(),
        },
        seed: *seed,
        ..Request::default()
    };
    for key in RELATIONS.map(|it| it.0).into_iter().chain(REVERSES) {
        if !fanouts.is_empty() && chance(5) {
            request
                .fanouts
                .push((key, fanouts.iter().map(|&it| if chance(6) { it } else { 0 }).collect()));
        }
    }
    match past {
        Some(past) => {
            (request.input_time, request.time_window) = (&past.input_time, past.time_window);
            (request.last, request.just_before) = (past.last, past.just_before);
        }
        None if fanouts.is_empty() || chance(6) => {}
        None if chance(4) => request.induced = true,
        None => request.disjoint = true,
    }
    if import.weights && *seed != 0 && !request.last && chance(4) {
        request.weight = Some(WEIGHT_PLACE);
        request.fanouts.retain(|it| has_attributes(it.0));
    }
    request
}
