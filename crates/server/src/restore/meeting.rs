//! Carries out the [ruling](shoal_catalog::histories) when this server meets one of another history.
//!
//! Each server decides for itself. Before it gives way it holds its catalog's members, so that no write is
//! acknowledged behind its back, and then asks the other side again. A side that is held does not work, so
//! two sides cannot give way to each other.
//!
//! A server that stops notes that in its folder, and has the rest of its side stop too.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use shoal_catalog::ClusterId;
use shoal_catalog::histories::{Answer, Comparison, Ruling, Side};
use tokio::time::{Instant, sleep, timeout};

use super::step::{PROMPT, READING, Step};
use crate::catalog::Hold;
use crate::folder::ClusterIdentity;
use crate::server::Server;

/// The pause after a meeting. It grows with the cluster, since every server may be meeting the same few.
const PAUSE_PER_SERVER: Duration = Duration::from_millis(100);

/// The cluster that a server is to start again in, and its history unless that has only just begun.
type Destination = (ClusterIdentity, Option<Side>);

impl Server {
    /// Meets each server of another history that this one hears of, until it is to give way.
    pub(super) async fn meet_other_histories(&self) -> Destination {
        loop {
            let (news, hold) = (self.peers.news_of_another_history(), self.member.hold());
            // A server that has stopped sends no Raft message, and so might never hear of its rival again.
            let rival = || Some(hold.stopped_for()?.address.clone());
            let Some(address) = timeout(PROMPT, news).await.ok().or_else(rival) else { continue };
            match self.meet(&address).await {
                Ok(Some(destination)) => return destination,
                Ok(None) => {}
                Err(why) => tracing::debug!(address, why, "cannot compare histories yet"),
            }
            sleep(PAUSE_PER_SERVER * self.everyone().len() as u32).await;
        }
    }

    async fn meet(&self, address: &str) -> Result<Option<Destination>, String> {
        let charter = self.peers.greet(address).await.and_then(|greeting| greeting.charter);
        let Some((own, charter)) = self.peers.charter().zip(charter) else { return Ok(None) };
        if !own.has_the_origin_of(&charter) {
            return Ok(None);
        }
        // A restore that has sealed this server's hold has weighed all that it has.
        let sealed_by = self.member.hold().sealed_by().map(|(restore, _)| ClusterId(restore));
        if sealed_by.is_some_and(|it| it == charter.cluster || charter.predecessors.contains(&it)) {
            return Ok(Some((charter, None)));
        }
        let ours = self.side().await?;
        let ask = async || {
            let step = Step::Meet(ours.clone().into(), false);
            let theirs = self.ask_step::<Option<Side>>(address, step, READING).await??;
            theirs
                .filter(|it| it.cluster == Some(charter.cluster))
                .ok_or("it has no history".to_owned())
        };
        let theirs = ask().await?;
        if ours.cluster != Some(own.cluster) {
            // It has no history of its cluster to lose. Its log may be that of a Raft group which was founded
            // by mistake, or it may have lost its catalog's folder and then missed a restore.
            let is_astray = match charter.cluster == own.cluster {
                true => Side { cluster: theirs.cluster, ..ours.clone() }.has_parted_from(&theirs),
                false => charter.succeeds(own) || theirs.roster.contains(&self.address),
            };
            let may_leave = is_astray && theirs.works && theirs.covers(&ours);
            return Ok(may_leave.then_some((charter, Some(theirs))));
        }
        if !ours.meets(&theirs) {
            return Ok(None);
        }
        self.note_meeting((theirs.clone(), ours.compare(&theirs)));
        match ours.rule(&theirs, &self.ask_members(&ours, &theirs, false).await) {
            Ruling::Stay if !ours.is_stopped => return Ok(None),
            Ruling::Stay | Ruling::Stop => return self.stop_side(theirs).await.map(|()| None),
            Ruling::GiveWay => {}
        }
        let held = Instant::now();
        self.member.hold().pause();
        let answers = self.ask_members(&ours, &theirs, true).await;
        let ours = Side { works: ours.works, ..self.side().await? };
        let ruling = ours.rule(&ask().await?, &answers);
        Ok((ruling == Ruling::GiveWay && held.elapsed() < Hold::LEASE)
            .then_some((charter, Some(theirs))))
    }

    /// Asks the members of this server's catalog what they have, and tells them of the other history.
    async fn ask_members(
        &self,
        ours: &Side,
        theirs: &Side,
        holds: bool,
    ) -> BTreeMap<String, Answer> {
        let ask = async |member: &String| {
            let answer = async {
                self.peers.greet(member).await?;
                let step = Step::Meet(theirs.clone().into(), holds);
                self.ask_step::<Option<Side>>(member, step, READING).await.ok()?.ok()
            };
            let is_ours = |side: &Side| side.has_parted_from(theirs) && !side.has_parted_from(ours);
            let answer = match answer.await {
                Some(side) => {
                    side.filter(is_ours).map_or(Answer::Gone, |it| Answer::Here(it.into()))
                }
                None => Answer::Silent,
            };
            (member.clone(), answer)
        };
        join_all(ours.members.iter().map(ask)).await.into_iter().collect()
    }

    /// Takes the step [`Step::Meet`].
    pub(super) async fn be_met(&self, other: &Side, holds: bool) -> Result<Option<Side>, String> {
        let hold = self.member.hold();
        if hold.is_leaving() {
            return Err("it is about to change its history".into());
        }
        let side = self.side().await?;
        if !self.is_ours(&side) {
            return Ok(None);
        }
        if other.cluster.is_some() && side.has_parted_from(other) {
            self.peers.hear_of_another_history(&other.address);
            if holds {
                hold.pause();
                return self.side().await.map(Some);
            }
        }
        Ok(Some(side))
    }

    /// Whether this is a history of the cluster that the server runs in.
    fn is_ours(&self, side: &Side) -> bool {
        side.cluster.is_some() && side.cluster == self.peers.charter().map(|it| it.cluster)
    }

    /// Stops this server and all others of its history.
    async fn stop_side(&self, rival: Side) -> Result<(), String> {
        let (request, everyone) = (Step::Stop(rival.clone().into()).request(), self.everyone());
        let tell =
            |address| timeout(PROMPT, self.peers.ask::<Result<(), String>>(address, &request));
        join_all(everyone.iter().map(String::as_str).map(tell)).await;
        // This server has told itself too, so that its disk held up no other's stop. That call may have failed.
        self.stop_for(rival).await
    }

    /// Takes the step [`Step::Stop`]. A server that lags may not be on either side yet.
    pub(super) async fn stop_for(&self, rival: Side) -> Result<(), String> {
        if self.folder.rival().is_ok_and(|noted| noted.is_some()) {
            return Ok(());
        }
        // The mirror is asked first. The catalog may have stopped already, and this server would go on
        // answering reads while it waited for that.
        let mirrored = self.side_with(None)?;
        let is_parted = |own: &Side| self.is_ours(own) && own.has_parted_from(&rival);
        if is_parted(&mirrored) && !self.member.hold().is_leaving() {
            self.peers.hear_of_another_history(&rival.address);
        } else if !self.be_met(&rival, false).await?.as_ref().is_some_and(is_parted) {
            return Ok(());
        }
        self.member.hold().stop_for(rival.clone());
        tracing::error!("{}", self.trouble_with_histories().unwrap_or_default());
        self.folder.note_rival(&rival).map_err(|error| error.to_string())
    }

    fn note_meeting(&self, met: (Side, Comparison)) {
        let (address, comparison) = (met.0.address.clone(), met.1);
        if self.met.lock().replace(met).is_none_or(|last| last.1 != comparison) {
            tracing::warn!(?comparison, "{address} runs another history of this cluster");
        }
    }

    /// What the status says if this server has stopped, or has been without a majority since a meeting.
    pub(crate) fn trouble_with_histories(&self) -> Option<String> {
        let stopped_for = self.member.hold().stopped_for();
        let mut met = self.met.lock();
        met.take_if(|_| stopped_for.is_none() && self.proposer.has_majority());
        let other = met.as_ref().map(|it| &it.0).or(stopped_for)?;
        let (own, other) = (&self.address, &other.address);
        let finding = match met.as_ref().map(|it| it.1) {
            Some(Comparison::Forked) => {
                "They have forked, and each has writes that the other lacks".into()
            }
            Some(Comparison::Behind) | None => {
                format!("That of {other} has writes that the other lacks")
            }
            Some(Comparison::Ahead) => format!("That of {own} has writes that the other lacks"),
            Some(Comparison::Same) => "Neither has writes that the other lacks".into(),
        };
        Some(format!(
            "{own} and {other} are in two histories of this cluster, as after a start on old disks, so \
             {own} has stopped. {finding}. Start every server. If this lasts, run `shoal restore --keep \
             ADDRESS` with the one whose history you want: see docs/histories.md"
        ))
    }
}
