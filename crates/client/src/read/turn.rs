//! Waits for a batch's [turn](shoal_protocol::turns).

use std::time::{Duration, Instant};

use shoal_protocol::Error;
use shoal_protocol::turns::Standing;

use crate::admission::Admitted;
use crate::cluster::{Cluster, Process};
use crate::net::Ticket;
use crate::options::Deadline;
use crate::process::lock;

/// If no server answers within this share of an ordinary batch's timeout, or within this time, it goes
/// without. A patient one does not, since a crowd that did would keep the servers too busy to answer.
const SILENCE: (u32, Duration) = (4, Duration::from_secs(2));
/// Any batch goes without once this many servers in a row have been asked in vain.
const MOST_DIALS: u32 = 8;

/// Returns the batch's turn, or `None` if it should go without one.
///
/// A queue may stand still because the cluster is down, and the batch must then fail within its deadline,
/// with the real cause. So an ordinary batch leaves such a queue. A patient one calls `look_up`, a cheap
/// read of its seeds, and waits on if that succeeds. An ordinary batch that `may_be_small` leaves any queue in time, since only
/// sampling it can tell.
pub fn wait_for_turn<'a, 'p>(
    cluster: &Cluster,
    process: &'p Process,
    (admitted, may_be_small): (&mut Admitted, bool),
    deadline: Deadline<'a>,
    look_up: impl Fn(Deadline<'a>) -> Result<(), Error>,
) -> Result<Option<Ticket<'p>>, Error> {
    let Deadline { timeout, is_patient, .. } = deadline;
    let silence = (timeout / SILENCE.0).min(SILENCE.1);
    let (map, began) = (cluster.map.load_full(), Instant::now());
    process
        .givers
        .review(|server, span| lock(&process.health).has_answered_within(server, span, began));
    let mut ticket = process.givers.ticket(
        &map,
        (admitted.shape, process.admission.is_straggler()),
        timeout,
        cluster.options.priority,
    );
    let (mut dials, mut is_queued, mut has_moved) = (0, false, false);
    while dials < MOST_DIALS && (is_queued || is_patient || began.elapsed() < silence) {
        let dial = |server| {
            dials += 1;
            process.connections.open(server, &map, &cluster.dialer).ok()
        };
        let standing = ticket.listen(&map, Deadline::TICK.min(timeout / 16), dial);
        if is_queued {
            admitted.was_queued();
        }
        match standing {
            Some(Standing::Given { .. }) => {
                admitted.got_turn();
                return Ok(Some(ticket));
            }
            Some(Standing::Queued { is_moving }) => {
                (dials, is_queued, has_moved) = (0, true, has_moved || is_moving);
                is_moving.then(|| process.admission.note_progress());
            }
            None => {}
        }
        deadline.check_interrupted()?;
        let deadline = process.admission.renewed(deadline);
        let share_left = deadline.left().div_duration_f32(timeout);
        if is_patient && share_left < 0.6 {
            look_up(deadline)?;
            process.admission.note_progress();
        } else if (may_be_small || !has_moved) && share_left < 0.6 {
            break;
        } else if share_left < 0.3 {
            return Err(Error::unavailable(format!(
                "the cluster is overloaded, and this batch did not get its turn in time to end within \
                 {timeout:?}: allow it longer, use a loader, which waits, or add servers"
            )));
        }
    }
    ticket.give_up();
    Ok(None)
}
