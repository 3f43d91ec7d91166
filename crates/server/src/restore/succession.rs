//! Decides whether a server follows a restore that it learns of from a greeting.
//!
//! A restore goes ahead without the servers that do not answer. If those are a majority of the members,
//! they can go on acknowledging writes, and following the restore would lose them. So the server first
//! asks all the others where they stand, and *rejects* the restore in three cases:
//!
//! - The restore ended in doubt, and some log that it has not sealed goes further than the one it chose.
//! - The old catalog works, and has writes that the restore did not weigh.
//! - This server has such writes, and they may have been acknowledged after the restore (`last_write`).
//!
//! If the cluster has been restored several times meanwhile, what counts is the first of those restores.
//!
//! Otherwise all that is lost is what `shoal restore` has reported: the later epochs of a catalog that
//! had stopped by then. A rejection is durable, and the other servers adopt it.
//!
//! An automatic restore (`copies`) has reported nothing. So it is rejected by any catalog that works, and
//! by any member with a longer log whose majority it did not reach. A minority of members with further writes
//! *object*: they have the restore given up if it has taken no write, and follow it only if it has.
//!
//! A rejected restore that has taken no write is *given up*: its servers set their files aside and
//! return to the old cluster. A majority of its members is first held and asked, since any one server may
//! not have heard of a write yet. If it has taken writes, neither side can do without its own. Both keep
//! what they hold and say so in their logs, and the operator chooses.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use futures::future::join_all;
use shoal_catalog::ClusterId;
use shoal_catalog::repair::SEATS;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Step;
use super::choice::Replay;
use super::conduct::READING;
use super::last_write::Uptime;
use super::terms::{Epochs, Rejection, Terms};
use crate::catalog::wire::{self, Request};
use crate::folder::ClusterIdentity;
use crate::server::Server;

/// How long another server has to answer.
const PATIENCE: Duration = Duration::from_secs(1);
/// The pause before a restore that was not followed is looked at again. It grows with the cluster, since
/// every server asks every other.
const PAUSE_PER_SERVER: Duration = Duration::from_millis(200);

/// Where one server stands. It tells this to servers of any history.
#[derive(Default)]
pub(super) struct Stance {
    pub cluster: Option<ClusterId>,
    terms: Vec<Terms>,
    /// Its machine's clock as it answered.
    now: Uptime,
    rejection: Option<Rejection>,
    /// The end of its log, unless its hold is sealed. A leader that is held still adds entries to its
    /// own log, which can never be committed.
    pub log_end: Option<(u64, u64)>,
    /// The epochs of its catalog, if that has a majority.
    pub working: Option<Epochs>,
    /// Whether its catalog has one member and several servers. It then takes no writes.
    is_alone: bool,
    /// The members of its catalog.
    members: Vec<String>,
    /// Whether `shoal restore` has just called it.
    pub is_attended: bool,
    /// Whether it did not understand the question.
    pub is_earlier_release: bool,
}
shoal_wire::message! {
    Stance {
        1: cluster, 2: terms, 3: now, 4: rejection, 5: log_end, 6: working, 7: is_alone, 8: members,
        9: is_attended; is_earlier_release
    }
}

impl Stance {
    /// Whether the server is a member of a catalog that works. Any other server goes on believing in a
    /// majority for a few seconds, in which the members can have gone back to copies.
    fn is_at_work(&self) -> bool {
        self.working.is_some() && self.log_end.is_some()
    }

    /// Whether the server has left the cluster `old` for a restore of it.
    pub fn is_restored_from(&self, old: ClusterId) -> bool {
        self.cluster != Some(old) && self.terms.iter().any(|it| it.replaces.contains(&old))
    }
}

/// The writes that the server which asks has seen in its own history.
#[derive(Default)]
struct Writes {
    /// The epochs at the end of its log, and the newest that it has otherwise seen.
    epochs: Vec<Epochs>,
    /// The epochs that its history began with, if a restore began it. They are older than any later restore.
    inherited: Option<Epochs>,
    /// The last of the writes is at least this old.
    age: Duration,
    /// The members of its catalog.
    seats: Vec<String>,
    /// The servers of its cluster.
    roster: Vec<String>,
    /// The end of its log of the catalog, if it has one.
    log_end: Option<(u64, u64)>,
    /// Whether that log is in a copy of its folder.
    is_copy: bool,
}

impl Writes {
    /// Whether the members that a restore did not reach can be a majority.
    fn has_unreached_majority(&self, terms: &Terms) -> bool {
        let unreached = self.seats.iter().filter(|it| !terms.reached.contains(it)).count();
        // While members are added or replaced, half of the seats can be a majority.
        2 * unreached >= self.seats.len()
    }
}

/// The stances of the servers that answer, on a restore of the cluster `old`.
struct Poll {
    old: ClusterId,
    restore: ClusterId,
    /// The identities that the restored cluster has had, with `restore` as the last.
    line: Vec<ClusterId>,
    stances: Vec<(String, Stance)>,
    own: Writes,
}

#[derive(Debug, PartialEq)]
enum Ruling {
    Follow,
    Reject,
    /// The restore is to be given up, but may yet be followed if it takes a write first.
    Object,
    /// The servers that answer cannot say enough about the restore.
    Wait,
}

impl Poll {
    fn within(&self, cluster: ClusterId) -> impl Iterator<Item = &(String, Stance)> {
        self.stances.iter().filter(move |(_, stance)| stance.cluster == Some(cluster))
    }

    fn all_terms(&self) -> impl Iterator<Item = &Terms> {
        self.stances.iter().flat_map(|(_, stance)| &stance.terms)
    }

    /// The terms on which the restored cluster has left the old one.
    fn terms(&self) -> Option<&Terms> {
        let place = |terms: &Terms| self.line.iter().position(|&it| it == terms.restore);
        let fitting = self.all_terms().filter(|it| it.replaces.contains(&self.old));
        fitting.filter(|it| place(it).is_some()).max_by_key(|it| (place(it), it.is_reported))
    }

    /// Whether the server that asks has writes that the restore lacks, and that may be later than it.
    fn has_later_writes(&self, terms: &Terms) -> bool {
        let Writes { epochs, inherited, age, .. } = &self.own;
        let is_new = |epochs: &Epochs| inherited.as_ref().is_none_or(|it| epochs.exceed(it));
        let is_older_than = |stance: &Stance| {
            let same = stance.terms.iter().filter(|it| it.restore == terms.restore);
            same.filter_map(|it| stance.now.since(&it.made)).any(|restored| *age > restored)
        };
        epochs.iter().any(|it| it.exceed(&terms.weighed) && is_new(it))
            && self.own.has_unreached_majority(terms)
            && !self.stances.iter().any(|(_, stance)| is_older_than(stance))
    }

    /// The ruling on an automatic restore, if the old catalog does not work.
    fn ruling_on_copies(&self, terms: &Terms) -> Ruling {
        let Writes { epochs, log_end, roster, .. } = &self.own;
        if log_end.is_none() {
            // This server does not know the members. Unless the restore has enough of the roster to be a
            // majority of them, it waits for their word.
            let reached = roster.iter().filter(|it| terms.reached.contains(it)).count();
            let may_follow = roster.is_empty() || 2 * reached > roster.len().min(SEATS);
            return if may_follow { Ruling::Follow } else { Ruling::Wait };
        }
        if *log_end > Some(terms.log_end) && self.own.has_unreached_majority(terms) {
            return Ruling::Reject;
        }
        let mut working = self.within(self.restore).flat_map(|(_, stance)| &stance.working);
        // An operator may have restored the new history again, and so has chosen it.
        let is_chosen = terms.restore != self.restore || working.any(|it| it.exceed(&terms.kept));
        match self.unused_since() {
            _ if is_chosen || !epochs.iter().any(|it| it.exceed(&terms.weighed)) => Ruling::Follow,
            Some(_) => Ruling::Object,
            None => Ruling::Wait,
        }
    }

    fn rejections(&self) -> impl Iterator<Item = Rejection> {
        let all = self.stances.iter().filter_map(|(_, stance)| stance.rejection);
        let first = self.terms().map(|terms| terms.restore);
        all.filter(move |it| it.restore == self.restore || Some(it.restore) == first)
    }

    fn ruling(&self) -> Ruling {
        let old = || self.within(self.old).map(|(_, stance)| stance);
        let working = || old().filter(|it| !it.is_alone).filter_map(|it| it.working.as_ref());
        // The restore's members may have gone back to a backup from before it, and be the ones who ask.
        let may_be_undone = self.within(self.restore).all(|(_, it)| it.log_end.is_none())
            && (self.own.is_copy || working().next().is_some());
        let goes_further = |terms: &Terms| old().any(|it| it.log_end > Some(terms.log_end));
        match self.terms() {
            _ if self.rejections().next().is_some() => Ruling::Reject,
            Some(terms) if !terms.is_reported && goes_further(terms) => Ruling::Reject,
            Some(terms) if terms.is_automatic && old().any(Stance::is_at_work) => Ruling::Reject,
            Some(terms) if terms.is_automatic && may_be_undone => Ruling::Wait,
            Some(terms) if terms.is_automatic => self.ruling_on_copies(terms),
            Some(terms) if working().any(|it| it.exceed(&terms.weighed)) => Ruling::Reject,
            Some(terms) if self.has_later_writes(terms) => Ruling::Reject,
            _ if may_be_undone => Ruling::Wait,
            None if working().next().is_some() => Ruling::Wait,
            _ => Ruling::Follow,
        }
    }

    /// The epochs from which the restored graphs went on, if they are known to have taken no write.
    fn unused_since(&self) -> Option<&Epochs> {
        let kept = &self.terms()?.kept;
        let restored = self.within(self.restore).filter_map(|(_, it)| it.working.as_ref());
        let are_used = Vec::from_iter(restored.map(|epochs| epochs.exceed(kept)));
        let is_known = !are_used.is_empty() || self.is_given_up();
        (is_known && !are_used.contains(&true)).then_some(kept)
    }

    /// Whether some server has given the restore up already.
    fn is_given_up(&self) -> bool {
        self.rejections().any(|it| it.restore == self.restore && it.is_given_up)
    }
}

impl Server {
    pub(super) fn stance(&self) -> io::Result<Stance> {
        let is_sealed = self.member.hold().sealed_by().is_some();
        let members = self.mirror.seats().borrow().members.clone();
        Ok(Stance {
            cluster: self.peers.charter().map(|charter| charter.cluster),
            terms: self.folder.terms()?,
            now: Uptime::now(),
            rejection: self.folder.rejection()?,
            log_end: self.log_end().filter(|_| !is_sealed),
            working: self.proposer.has_majority().then(|| self.mirrored_epochs()),
            is_alone: members.len() == 1 && self.mirror.map().servers.len() > 1,
            members,
            is_attended: self.is_attended(),
            is_earlier_release: false,
        })
    }

    pub(super) fn mirrored_epochs(&self) -> Epochs {
        let graphs = self.mirror.graphs().into_iter();
        Epochs(graphs.map(|(_, id, graph)| (id, graph.state().newest())).collect())
    }

    /// Weighs each restore that this server hears of, and returns the first that it is to follow.
    pub(super) async fn accepted_restore(&self) -> ClusterIdentity {
        loop {
            let (source, restored) = self.peers.news_of_a_restore().await;
            match self.weigh(source, &restored).await {
                Ok(true) => return restored,
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot decide yet whether to follow a restore")
                }
            }
            self.member.hold().end_lease(restored.cluster.0);
            sleep(PAUSE_PER_SERVER * self.everyone().len() as u32).await;
        }
    }

    /// Whether to follow the restore that the server at `source` is in.
    async fn weigh(&self, source: String, restored: &ClusterIdentity) -> io::Result<bool> {
        let (restore, began) = (restored.cluster, Uptime::now());
        let Some(own) = self.peers.charter() else { return Ok(false) };
        if !restored.succeeds(own) {
            return Ok(self.is_left_behind(&source, restored).await);
        }
        let hold = self.member.hold();
        let has_rejected = self.folder.rejection()?.is_some_and(|it| it.restore == restore);
        // Members that come back together must not set the old catalog going while they ask.
        if !has_rejected && !self.proposer.has_majority() {
            hold.take(restore.0);
        }
        let line = [&restored.predecessors[..], &[restore]].concat();
        let stances = self.stances(&source).await;
        let mut poll = Poll { old: own.cluster, restore, line, stances, own: Writes::default() };
        // The source may be the only server that knows the terms.
        if poll.stances.iter().all(|(address, _)| *address != source) {
            return Ok(false);
        }
        if poll.ruling() == Ruling::Follow && !has_rejected {
            // What this server says of itself holds only once its log has been read and cannot grow.
            hold.take(restore.0);
            poll.own = self.own_writes(own.cluster, &began).await?;
        }
        poll.stances.push((self.address.clone(), self.stance()?));
        match poll.ruling() {
            Ruling::Follow => {
                hold.take(restore.0);
                self.folder.keep_terms(poll.all_terms().cloned())?;
                // If the disk took so long that the lease has ended, the log may have grown.
                return Ok(hold.renew(restore.0));
            }
            Ruling::Wait => return Ok(false),
            Ruling::Object => {}
            Ruling::Reject if has_rejected => {}
            Ruling::Reject => self.folder.reject(Rejection { restore, is_given_up: false })?,
        }
        self.release(restore.0);
        self.object(own, &poll).await;
        Ok(false)
    }

    /// This server's writes, with their age at the moment `asked`.
    async fn own_writes(&self, cluster: ClusterId, asked: &Uptime) -> io::Result<Writes> {
        let (logged, seats) = self.logged_epochs().await?;
        let noted = self.folder.last_write(cluster)?;
        let mut age = noted.as_ref().and_then(|it| asked.since(&it.seen)).unwrap_or_default();
        if noted.as_ref().is_some_and(|it| logged.exceed(&it.epochs)) {
            let grown = wire::decode::<Option<Uptime>>(&self.member.group().last_growth().await?)?;
            age = age.min(grown.and_then(|it| asked.since(&it)).unwrap_or_default());
        }
        let epochs = [logged].into_iter().chain(noted.map(|it| it.epochs)).collect();
        let (log_end, is_copy) = (self.log_end(), self.member.group().is_copy());
        let own_terms = self.folder.terms()?.into_iter().find(|it| it.restore == cluster);
        let inherited = own_terms.map(|it| it.kept);
        Ok(Writes { epochs, inherited, age, seats, roster: self.last_roster(), log_end, is_copy })
    }

    /// The epochs and the members at the end of this server's log, or in its mirror if it has no log.
    async fn logged_epochs(&self) -> io::Result<(Epochs, Vec<String>)> {
        let Some(mut log) = self.own_log().await.map_err(io::Error::other)? else {
            return Ok((self.mirrored_epochs(), self.mirror.seats().borrow().members.clone()));
        };
        let replay =
            move || Ok((Epochs::of(&Replay::of(&mut log)?.states()), log.seats().to_vec()));
        spawn_blocking(replay).await?.map_err(io::Error::other::<String>)
    }

    /// Asks the servers that this one knows of, and then any further members that those name.
    pub(super) async fn stances(&self, source: &str) -> Vec<(String, Stance)> {
        let mut known = self.everyone();
        known.insert(source.to_owned());
        let ask = async |address: String| {
            let request = Request::Restore(wire::encode(&Step::Stance));
            let answer = self.peers.ask_anyone::<Result<Stance, String>>(&address, &request);
            match timeout(PATIENCE, answer).await.ok()? {
                Ok(stance) => Some((address, stance.ok()?)),
                Err(error) => error
                    .is_not_understood
                    .then(|| (address, Stance { is_earlier_release: true, ..Stance::default() })),
            }
        };
        let others = known.iter().filter(|it| **it != self.address).cloned();
        let mut stances = Vec::from_iter(join_all(others.map(ask)).await.into_iter().flatten());
        let named = BTreeSet::from_iter(stances.iter().flat_map(|(_, it)| it.members.clone()));
        stances
            .extend(join_all((&named - &known).into_iter().map(ask)).await.into_iter().flatten());
        stances
    }

    /// Has the servers of a rejected restore give it up, or tells the operator that they cannot.
    async fn object(&self, own: &ClusterIdentity, poll: &Poll) {
        let restored = Vec::from_iter(poll.within(poll.restore).map(|(address, _)| &**address));
        let Some(kept) = poll.unused_since() else {
            if !restored.is_empty() {
                tracing::error!(
                    "this server does not follow the restore on {}, which lacks writes of its own \
                     history; if this message lasts, both histories have taken writes: keep the \
                     folders of both, and see \"Servers that a restore did not reach\" in \
                     docs/restoring.md",
                    restored.join(", ")
                );
            }
            return;
        };
        if !poll.is_given_up() && !self.holds_majority(&restored, poll.restore, kept).await {
            return;
        }
        let request =
            Request::Restore(wire::encode(&Step::GiveUp(poll.restore, kept.clone(), own.clone())));
        let tell = |address| self.peers.ask_anyone::<Result<(), String>>(address, &request);
        timeout(READING, join_all(restored.into_iter().map(tell))).await.ok();
    }

    /// Holds these servers of a restore. Returns whether they include a majority of its members, and none
    /// has a write. Every acknowledged write is in the log of one of any majority.
    async fn holds_majority(&self, servers: &[&str], restore: ClusterId, kept: &Epochs) -> bool {
        let request = Request::Restore(wire::encode(&Step::HoldIfUnused(restore, kept.clone())));
        let ask = |address| self.peers.ask_anyone::<Result<Vec<String>, String>>(address, &request);
        let answers = timeout(READING, join_all(servers.iter().copied().map(ask))).await;
        let mut logs = BTreeMap::new();
        for (&address, answer) in servers.iter().zip(answers.unwrap_or_default()) {
            match answer {
                Ok(Ok(members)) if members.is_empty() => {}
                Ok(Ok(members)) => drop(logs.insert(address, members)),
                _ => return false,
            }
        }
        let is_stopped = |members: &Vec<String>| {
            2 * members.iter().filter(|it| logs.contains_key(it.as_str())).count() > members.len()
        };
        !logs.is_empty() && logs.values().all(is_stopped)
    }

    /// Takes the step [`Step::HoldIfUnused`].
    pub(super) async fn hold_if_unused(
        &self,
        restore: ClusterId,
        kept: &Epochs,
    ) -> io::Result<Vec<String>> {
        let hold = self.member.hold();
        if self.peers.charter().is_none_or(|own| own.cluster != restore) || !hold.take(restore.0) {
            return Err(io::Error::other("it is taking part in another restore"));
        }
        let (epochs, members) = self.logged_epochs().await?;
        if epochs.exceed(kept) || !hold.renew(restore.0) {
            hold.end_lease(restore.0);
            return Err(io::Error::other("it may have taken a write"));
        }
        Ok(if self.log_end().is_some() { members } else { Vec::new() })
    }

    /// Returns to the cluster `old`, if this server is in the history that `restore` began and that has
    /// not gone beyond the epochs `kept`.
    pub(super) async fn give_up(
        &self,
        restore: ClusterId,
        kept: Epochs,
        old: ClusterIdentity,
    ) -> io::Result<()> {
        if !self.peers.charter().is_some_and(|own| own.succeeds(&old)) {
            return Ok(());
        }
        self.hold_if_unused(restore, &kept).await?;
        self.folder.reject(Rejection { restore, is_given_up: true })?;
        // If the disk took so long that the lease has ended, the log may have grown.
        if !self.member.hold().renew(restore.0) {
            return Ok(());
        }
        tracing::warn!(
            "the restore is given up, since servers that it did not reach have gone on in the old \
             history; if the cluster still needs a restore, run `shoal restore` again"
        );
        self.peers.leave_for(old);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use shoal_types::{Epoch, GraphId};

    use super::*;

    const OLD: ClusterId = ClusterId(1);
    const RESTORE: ClusterId = ClusterId(2);

    fn at(epoch: u64) -> Epochs {
        Epochs([(GraphId(7), Epoch(epoch))].into())
    }

    /// The server that restored a log which ended at entry 50 and epoch 10.
    fn maker(is_reported: bool, working: Option<Epochs>) -> Stance {
        let terms = vec![Terms {
            restore: RESTORE,
            replaces: vec![OLD],
            reached: vec!["a".into()],
            made: uptime("first", 100),
            log_end: (1, 50),
            weighed: at(10),
            kept: at(10),
            is_reported,
            is_automatic: false,
        }];
        let now = uptime("first", 160);
        let log_end = Some((2, 52));
        Stance { cluster: Some(RESTORE), terms, now, working, log_end, ..Stance::default() }
    }

    fn uptime(boot: &str, seconds: u64) -> Uptime {
        Uptime { boot: Some(boot.into()), elapsed: Duration::from_secs(seconds) }
    }

    fn unreached(entries: u64, working: Option<Epochs>) -> Stance {
        Stance { cluster: Some(OLD), log_end: Some((1, entries)), working, ..Stance::default() }
    }

    fn poll<const N: usize>(stances: [Stance; N]) -> Poll {
        let (line, stances) = (vec![OLD, RESTORE], stances.map(|it| (String::new(), it)).into());
        Poll { old: OLD, restore: RESTORE, line, stances, own: Writes::default() }
    }

    #[test]
    fn writes_are_given_up_only_if_they_cannot_be_later_than_the_restore() {
        let ruling = |epoch, seconds, boot, seats: &str| {
            let (age, seats) = (Duration::from_secs(seconds), seats.chars().map(String::from));
            let own = Writes {
                epochs: vec![at(epoch)],
                age,
                seats: seats.collect(),
                ..Writes::default()
            };
            Poll { own, ..poll([Stance { now: uptime(boot, 160), ..maker(true, None) }]) }.ruling()
        };
        assert_eq!(ruling(11, 59, "first", "abc"), Ruling::Reject);
        assert_eq!(ruling(11, 61, "first", "abc"), Ruling::Follow);
        assert_eq!(ruling(11, 61, "second", "abc"), Ruling::Reject);
        assert_eq!(ruling(11, 0, "second", "aab"), Ruling::Follow);
        assert_eq!(ruling(10, 0, "second", "abc"), Ruling::Follow);
    }

    #[test]
    fn what_a_restore_in_doubt_began_with_is_not_later_than_the_next_restore() {
        let ruling = |epoch| {
            let (epochs, inherited, seats) = (vec![at(epoch)], Some(at(11)), vec!["c".into()]);
            let own = Writes { epochs, inherited, seats, ..Writes::default() };
            Poll { own, ..poll([maker(true, None)]) }.ruling()
        };
        assert_eq!([11, 12].map(ruling), [Ruling::Follow, Ruling::Reject]);
    }

    #[test]
    fn a_longer_log_is_given_up_only_for_a_reported_restore_and_by_a_catalog_that_has_stopped() {
        let ruling = |is_reported, old| poll([maker(is_reported, None), old]).ruling();
        assert_eq!(ruling(false, unreached(50, None)), Ruling::Follow);
        assert_eq!(ruling(false, unreached(51, None)), Ruling::Reject);
        assert_eq!(ruling(true, unreached(60, None)), Ruling::Follow);
        assert_eq!(ruling(true, unreached(60, Some(at(10)))), Ruling::Follow);
        assert_eq!(ruling(true, unreached(60, Some(at(11)))), Ruling::Reject);
        assert_eq!(poll([unreached(60, Some(at(10)))]).ruling(), Ruling::Wait);
    }

    fn automatic(working: Option<Epochs>) -> Stance {
        let mut maker = maker(true, working);
        maker.terms[0].is_automatic = true;
        maker
    }

    #[test]
    fn an_automatic_restore_costs_writes_only_of_a_minority_and_only_once_it_is_in_use() {
        let ruling = |epoch, entries, seats: &str, working| {
            let (epochs, seats) = (vec![at(epoch)], seats.chars().map(String::from).collect());
            let own = Writes { epochs, seats, log_end: Some((1, entries)), ..Writes::default() };
            Poll { own, ..poll([automatic(working)]) }.ruling()
        };
        assert_eq!(ruling(11, 60, "abc", Some(at(11))), Ruling::Reject);
        assert_eq!(ruling(10, 60, "abc", Some(at(11))), Ruling::Reject);
        assert_eq!(ruling(10, 40, "abc", None), Ruling::Follow);
        assert_eq!(ruling(11, 60, "aab", Some(at(11))), Ruling::Follow);
        assert_eq!(ruling(11, 60, "aab", Some(at(10))), Ruling::Object);
        assert_eq!(ruling(11, 60, "aab", None), Ruling::Wait);
        let working = unreached(60, Some(at(10)));
        assert_eq!(poll([automatic(None), working]).ruling(), Ruling::Reject);
        let bystander = Stance { log_end: None, ..unreached(60, Some(at(11))) };
        assert_eq!(poll([automatic(None), bystander]).ruling(), Ruling::Follow);
    }

    #[test]
    fn a_server_without_a_log_follows_no_automatic_restore_of_a_few_servers() {
        let ruling = |roster: &str| {
            let roster = roster.chars().map(String::from).collect();
            let own = Writes { roster, ..Writes::default() };
            Poll { own, ..poll([automatic(None)]) }.ruling()
        };
        assert_eq!(["aaabcdefg", "aabcdefg"].map(ruling), [Ruling::Follow, Ruling::Wait]);
    }

    #[test]
    fn neither_a_copy_nor_a_working_catalog_follows_a_restore_whose_log_nobody_has() {
        let ruling = |is_copy, working| {
            let straggler = Stance { log_end: None, ..maker(true, None) };
            let own = Writes { is_copy, ..Writes::default() };
            Poll { own, ..poll([straggler, unreached(5, working)]) }.ruling()
        };
        assert_eq!(ruling(true, None), Ruling::Wait);
        assert_eq!(ruling(false, Some(at(2))), Ruling::Wait);
        assert_eq!(ruling(false, None), Ruling::Follow);
    }

    #[test]
    fn a_restore_is_given_up_only_if_it_is_known_to_have_taken_no_write() {
        let is_unused = |working| poll([maker(false, working)]).unused_since().is_some();
        assert_eq!([Some(at(10)), Some(at(11)), None].map(is_unused), [true, false, false]);
    }
}
