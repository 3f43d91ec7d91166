//! Sends the pieces that read old data to their partitions' [keepers](crate::keepers).

use shoal_protocol::ClusterMap;

use crate::health::Health;
use crate::plan::{Candidate, Piece};

/// Leaves one candidate for each piece whose partition has old rows on disk: its keeper, or else its *deputy*. So one
/// replica takes over from a keeper that is down, and not both. A replica that says that it stands in comes before both.
pub fn narrow_to_keepers(pieces: &mut [Piece], map: &ClusterMap, health: &mut Health) {
    let mut is_current = false;
    for Piece { partition, candidates, .. } in pieces {
        let replicas = map.replicas(*partition);
        if !replicas.iter().any(|&server| health.has_old_rows_on_disk(server)) {
            continue;
        }
        if !std::mem::replace(&mut is_current, true) {
            health.duties.follow(&map.placement);
        }
        let in_turn = health.duties.in_turn(*partition);
        let is_usable = |it: &&Candidate| !it.opinion.avoided;
        let mut usable = in_turn
            .chain(replicas.iter().copied())
            .filter_map(|it| candidates.iter().filter(is_usable).find(|one| one.server == it));
        if let Some(&chosen) = usable.next() {
            *candidates = vec![chosen];
        }
    }
}

#[cfg(test)]
mod tests {
    use shoal_protocol::ServerId;
    use shoal_types::PartitionId;

    use super::*;

    #[test]
    fn a_piece_goes_to_its_keeper_only_if_old_rows_are_on_disk_and_the_keeper_can_take_it() {
        let servers = [0, 1, 2].map(ServerId);
        let map = ClusterMap { placement: vec![servers.into(); 3], ..Default::default() };
        let mut health = Health::default();
        let chosen = |health: &mut Health, among: &[ServerId]| {
            let opinion = |server| health.opinion(server, std::time::Instant::now());
            let candidate = |&server| Candidate { server, opinion: opinion(server), heard: false };
            let mut pieces = [0, 1, 2].map(shoal_types::PartitionId).map(|partition| Piece {
                partition,
                cost: 1,
                candidates: among.iter().map(candidate).collect(),
            });
            narrow_to_keepers(&mut pieces, &map, health);
            pieces.map(|piece| Vec::from_iter(piece.candidates.iter().map(|it| it.server.0)))
        };
        assert_eq!(chosen(&mut health, &servers), [[0, 1, 2]; 3]);
        health.note_old_rows(servers[2], true);
        assert_eq!(chosen(&mut health, &servers), [[0], [1], [2]]);
        assert_eq!(chosen(&mut health, &servers[1..]), [[1], [1], [2]]);

        health.duties.note(servers[1], &[PartitionId(0)]);
        assert_eq!(chosen(&mut health, &servers), [[1], [1], [2]]);
        assert_eq!(chosen(&mut health, &[servers[0], servers[2]])[0], [0]);
        health.duties.note(servers[1], &[]);
        assert_eq!(chosen(&mut health, &servers), [[0], [1], [2]]);
    }
}
