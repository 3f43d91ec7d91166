//! Finds the nodes of a write that are *fading*. A graph with `--drop-idle` drops a node once its last
//! row and edge have left the window. A fading node existed when it was looked up, but may be dropped
//! before the write is committed.
//!
//! A node counts as fading if its latest row or edge is within a *margin* of the window's start. The
//! commit lists these nodes, and the catalog decides for each whether it still exists. If the write is
//! able to create such a node, its parts carry a spare row for it in case it has gone. The margin
//! affects only how often a write has to be stored again, and never its result.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_catalog::{Listing, State};
use shoal_types::{Handle, Node, Schema, Time};

use super::locate::Answer;

/// The margin is the amount by which the graph's clock has moved in the last ten seconds. It thus
/// covers the nodes that would be dropped in the next ten, if the clock kept its speed.
const FORESIGHT: Duration = Duration::from_secs(10);
/// However the clock has moved, the margin is at least the window's length divided by the first of
/// these, and at most that divided by the second.
const LEAST_SHARE: i64 = 64;
const MOST_SHARE: i64 = 2;
/// A write that is expected to be quick carries spare rows only for the nodes that are closest to being
/// dropped: those within the margin divided by this.
const QUICK_SHARE: i64 = 8;
/// The most nodes of one write that count as fading.
const MOST_NODES: usize = Listing::MOST_EXISTING / 2;

/// A node that may be idle by the time of the commit.
#[derive(Clone, Copy)]
pub(super) struct Fading {
    pub handle: Handle,
    /// The time of its latest row or edge.
    pub active: Time,
    /// Whether it is so close to being dropped that the write should carry a spare row for it.
    pub is_at_risk: bool,
}

/// Picks the fading nodes among `ids`. `answers` are the directory's answers for them, and `clock` is
/// the graph's clock at that time.
pub(super) fn among(
    schema: &Schema,
    state: &State,
    clock: Time,
    ids: &[Node],
    answers: &[Answer],
    is_quick: bool,
) -> BTreeMap<Node, Fading> {
    let Some(window) = schema.timed.and_then(|it| it.window).filter(|_| schema.drops_idle()) else {
        return BTreeMap::new();
    };
    let earlier = state.log.clock_since(state.now.before(FORESIGHT)).unwrap_or(clock);
    let margin = clock.saturating_sub(earlier).clamp(window / LEAST_SHARE, window / MOST_SHARE);
    let is_within = |active, margin| active <= schema.next_horizon(clock).saturating_add(margin);
    let risky = if is_quick { margin / QUICK_SHARE } else { margin };
    let fading = ids.iter().zip(answers).filter_map(|(&id, answer)| {
        let found =
            answer.ok().filter(|it| it.exact_at.is_some() && is_within(it.active, margin))?;
        let is_at_risk = is_within(found.active, risky);
        Some((id, Fading { handle: found.handle, active: found.active, is_at_risk }))
    });
    let mut fading = Vec::from_iter(fading);
    if fading.len() > MOST_NODES {
        fading.select_nth_unstable_by_key(MOST_NODES, |(_, node)| node.active);
        fading.truncate(MOST_NODES);
    }
    fading.into_iter().collect()
}
