//! A graph's clock: the latest time that any committed edge or row has.
//!
//! An edge or row whose time is earlier than the clock gets the clock's time instead. So commit order
//! is time order, and nothing before the clock ever changes. These times are the user's own, and have
//! nothing to do with [catalog time](crate::Time).

use shoal_types::{Time, Timed, format_span, format_time};

use crate::Refusal;

/// What the catalog needs to know of a write's times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteTimes {
    /// The earliest time that the writer gave.
    pub earliest: Time,
    /// The latest time that the writer gave.
    pub latest: Time,
    /// Set if the write creates a node and gives it an edge that is earlier than its first row. It is
    /// the latest time of such a row. A node must not have an edge before it has a row, so the write is
    /// valid only if the clock has reached that time. The row and the edge then both get the clock's
    /// time.
    pub first_row_after_edge: Option<Time>,
}
shoal_wire::message! { WriteTimes { 1: earliest, 2: latest, 3: first_row_after_edge } }

impl WriteTimes {
    /// Refuses a write that cannot be committed while the clock is at `clock`.
    pub(crate) fn check(&self, clock: Time, rules: &Timed) -> Result<(), Refusal> {
        let Self { earliest, latest, first_row_after_edge } = *self;
        let exceeds = |from: Time, to: Time, limit: i64| to.saturating_sub(from) > limit;
        let (date, span) = (|it| format_time(it, rules.unit), |it| format_span(it, rules.unit));
        let problem = if let Some(row) = first_row_after_edge.filter(|&row| row > clock) {
            format!(
                "a new node's first row has the time {}, which is later than one of its edges: \
                 give the row the time of the node's first edge, or an earlier one",
                date(row)
            )
        } else if let Some(limit) = rules.max_late.filter(|&it| exceeds(earliest, clock, it)) {
            let (earliest, limit, clock) = (date(earliest), span(limit), date(clock));
            format!(
                "the time {earliest} is more than --max-late ({limit}) before the graph's clock \
                 ({clock}): check its unit, or give it the time at which it became known"
            )
        } else if let Some(limit) =
            rules.max_jump.filter(|&it| clock > Time::MIN && exceeds(clock, latest, it))
        {
            let (latest, limit, clock) = (date(latest), span(limit), date(clock));
            format!(
                "the time {latest} is more than --max-jump ({limit}) after the graph's clock \
                 ({clock}): check its unit, or after a real gap run `shoal clock --move-to`"
            )
        } else {
            return Ok(());
        };
        Err(Refusal::Time(format!("nothing was written: {problem}")))
    }
}
