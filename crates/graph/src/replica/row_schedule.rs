//! Decides which work on the groups of features is due.
//!
//! Every order begins with a checkpoint, which adds a file to each group that is being written. An order that was
//! given only to join files could thus leave more to join than it found, and call for the next without end. So joining
//! calls for an order only if it removes several times the files that a checkpoint adds. Otherwise it waits for an
//! order that is due anyway.
//!
//! One order serves as many groups as fit in it, and the groups take turns to come first.

use std::cmp::Reverse;

use super::Replica;
use super::work::{RowJob, Work};
use crate::disk::by_group;
use crate::rows::{RowStore, file_bytes};
use crate::state::RowsState;
use crate::{Time, mix};

/// Beyond its first group, an order names at most this many files, since the catalog keeps it.
const MOST_FILES: usize = 8192;

/// Which work on rows may be ordered.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowPolicy {
    /// Whether every replica knows [`Work::SealSpan`].
    pub has_spans: bool,
    /// Whether every replica knows [`Work::Groups`].
    pub has_groups: bool,
    /// Sealing copies rows long before a rewrite frees the originals. So it waits while the disk is short.
    pub is_disk_short: bool,
    /// Whether a checkpoint will be made even if there is no work.
    pub saves_anyway: bool,
}

type Job<'a> = (&'a RowsState, RowJob);

impl RowsState {
    /// About how much a job on this group writes.
    pub(super) fn bytes_of(&self, job: &RowJob) -> u64 {
        match job {
            RowJob::Rewrite { files } => self.store.size_of_files(files),
            RowJob::Seal { through, .. } => self.store.sealing_bytes(*through),
        }
    }
}

impl RowJob {
    fn rewrite(files: Vec<String>) -> Option<Self> {
        (!files.is_empty()).then_some(Self::Rewrite { files })
    }

    fn files(&self) -> usize {
        if let Self::Rewrite { files } = self { files.len() } else { 0 }
    }
}

impl Replica {
    /// The work on the rows or the archived strings that is due.
    pub fn due_rewrite(&self, policy: RowPolicy) -> Option<Work> {
        let (mut groups, size) = (self.saved_groups(), by_group::sizes(&self.manifest.load()));
        let first = mix(self.last_order()) as usize % groups.len().max(1);
        groups.rotate_left(first);

        let join = |rows: &RowsState| RowJob::rewrite(rows.store.files_to_join(size(rows.table())));
        let mut joins = Vec::from_iter(groups.iter().filter_map(|it| Some((it, join(it)?))));
        joins.sort_by_key(|(_, job)| Reverse(job.files()));
        let added = groups.iter().filter(|it| it.store.has_written_rows()).count();
        let fitting = self.fitting(joins.iter().cloned(), policy);
        let removed: usize = fitting.iter().map(|(_, job)| job.files() - 1).sum();
        if removed >= RowStore::LEAST_JOINED_AWAY * added.max(1) {
            return work_of(fitting);
        }

        let pressing = |rows: &RowsState| self.pressing_job(rows, size(rows.table()), policy);
        let mut jobs = Vec::from_iter(groups.iter().filter_map(|it| Some((it, pressing(it)?))));
        if jobs.is_empty() {
            return self.due_strings().or_else(|| work_of(fitting).filter(|_| policy.saves_anyway));
        }
        joins.retain(|(rows, _)| jobs.iter().all(|(busy, _)| busy.table() != rows.table()));
        jobs.extend(joins);
        work_of(self.fitting(jobs.into_iter(), policy))
    }

    /// Any work that would free some of the groups' disk, however little.
    pub(super) fn thorough_rewrite(&self, policy: RowPolicy) -> Option<Work> {
        let (groups, size) = (self.saved_groups(), by_group::sizes(&self.manifest.load()));
        let job = |rows: &RowsState| self.freeing_job(rows, size(rows.table()), true);
        work_of(self.fitting(groups.iter().filter_map(|it| Some((it, job(it)?))), policy))
    }

    /// The job that would free a useful amount of a group's disk or memory. It sees a replica of so many `bytes`.
    fn pressing_job(&self, rows: &RowsState, bytes: u64, policy: RowPolicy) -> Option<RowJob> {
        let freeing = self.freeing_job(rows, bytes, false);
        // Sealing also deletes the needless steps. It takes turns with rewrites, so that neither starves when orders
        // are slow. The turns are drawn, since other work already alternates with the order's number.
        let rewrites_first = mix(!self.last_order()).is_multiple_of(2);
        match freeing {
            Some(RowJob::Rewrite { .. }) if rewrites_first => freeing,
            _ => self.sealing_job(rows, bytes, policy).or(freeing),
        }
    }

    fn sealing_job(&self, rows: &RowsState, bytes: u64, policy: RowPolicy) -> Option<RowJob> {
        let (group, mut clock) = (rows.schema.group(), self.state.load().timeline().last().clock);
        if policy.is_disk_short || !group.is_stored_in(self.checkpointed()) {
            return None;
        }
        // A sealed step takes no more rows, and a hidden group's past may still be coming.
        if !group.is_in(self.checkpointed()) {
            let reached = rows.store.last_unsealed_step().filter(|_| group.is_filled_in_order)?;
            clock = clock.min(reached);
        }
        let steps = rows.store.due_sealing(bytes, clock);
        let through = steps.or_else(|| rows.store.due_span(clock).filter(|_| policy.has_spans))?;
        Some(RowJob::Seal { through, is_span: steps.is_none() })
    }

    fn freeing_job(&self, rows: &RowsState, bytes: u64, is_thorough: bool) -> Option<RowJob> {
        let kept = &self.manifest.load().layout.kept;
        if rows.store.has_needless_steps(kept, &|epoch| self.horizon_at(epoch)) {
            return Some(RowJob::Seal { through: Time::MIN, is_span: false });
        }
        RowJob::rewrite(rows.store.files_to_free(bytes, is_thorough))
    }

    /// The first of the jobs, and those that fit in one order with it. Together they write about one full file, for
    /// which the disk's reserve has room.
    fn fitting<'a>(&self, jobs: impl Iterator<Item = Job<'a>>, policy: RowPolicy) -> Vec<Job<'a>> {
        let (mut taken, mut bytes, mut files) = (Vec::new(), 0, 0);
        let most_bytes = file_bytes(self.manifest.load().bytes());
        for (rows, job) in jobs {
            (bytes, files) = (bytes + rows.bytes_of(&job), files + job.files());
            let fits = policy.has_groups && bytes <= most_bytes && files <= MOST_FILES;
            if !fits && !taken.is_empty() {
                break;
            }
            taken.push((rows, job));
        }
        taken
    }
}

fn work_of(jobs: Vec<Job>) -> Option<Work> {
    Work::of_rows(jobs.into_iter().map(|(rows, job)| (rows.table(), job)).collect())
}
