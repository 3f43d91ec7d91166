//! A device's rows are exact, in whatever order its batches are looked up, completed, taken or dropped.

use shoal_cache::{Borrower, Cache, Piece, Price, Visit};
use shoal_types::{Dtype, Epoch, GraphId, Handle, PartitionId, Schema, mix};

const ONLY: PartitionId = PartitionId(0);
const NODES: u64 = 200;

/// Node `n` is rewritten at every multiple of `n + 1`.
fn row(node: Handle, epoch: u64) -> (Handle, u64) {
    (node, epoch - epoch % (node.0 + 1))
}

#[test]
fn batches_that_are_taken_late_or_never_leave_every_other_batch_exact() {
    let schema = Schema::plain(GraphId(1), 1, 16, Dtype::Float32);
    let cache = Cache::on_device(&schema, 8000).unwrap().unwrap();
    let (mut device, mut waiting) = (vec![None; cache.capacity()], Vec::new());
    let (mut draws, mut late_hits) = (0.., 0);
    let mut below = |bound: u64| mix(draws.next().unwrap()) % bound;
    cache.start_afresh(ONLY, Epoch(1));
    for newest in 2..4000 {
        let changed = (0..NODES).map(Handle).filter(|&it| row(it, newest).1 == newest);
        cache.invalidate(ONLY, Epoch(newest), &Vec::from_iter(changed));

        let epoch = newest - below(newest.min(3));
        let wanted = Vec::from_iter((0..NODES).filter(|it| below(it / 10 + 1) == 0).map(Handle));
        let (mut ids, mut sources) = (vec![0; wanted.len()], vec![0; wanted.len()]);
        let (mut nodes, mut sent) = (wanted.clone(), Vec::from_iter(0..wanted.len() as u32));
        let (x, mut visit) = (Borrower::new(cache.device_slots(), &mut sources), Visit::default());
        cache.begin(&mut visit, Epoch(epoch), wanted.len());
        let piece =
            Piece { partition: ONLY, price: Price::USUAL, nodes: &mut nodes, places: &mut sent };
        cache.serve(&mut visit, piece, &mut ids, &x);
        cache.keep(&visit, &ids, &x);
        late_hits += if newest > 3000 { wanted.len() - sent.len() } else { 0 };
        let loan = x.finish().0.unwrap();
        waiting.push((wanted, epoch, sources, sent, loan));

        while waiting.len() as u64 > below(6) {
            let (wanted, epoch, sources, sent, loan) =
                waiting.swap_remove(below(waiting.len() as u64) as usize);
            if below(4) == 0 {
                continue;
            }
            let right = Vec::from_iter(wanted.iter().map(|&it| Some(row(it, epoch))));
            let mut x = Vec::from_iter(sources.iter().map(|&slot| device[slot as usize]));
            sent.iter().for_each(|&place| x[place as usize] = right[place as usize]);
            assert_eq!(x, right, "epoch {epoch}");
            loan.fills().iter().for_each(|&(slot, at)| device[slot as usize] = x[at as usize]);
            loan.settle();
        }
    }
    assert!(late_hits > 8000, "{late_hits}");
}
