//! Sends a command or a question to whoever leads the catalog.
//!
//! A request goes to the leader that the mirror knows, and is sent again as soon as the mirror hears of
//! another. So a paused leader delays it only until the next election, and not until a timeout. That is
//! safe because every command may be repeated.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Command, Order, Outcome, Refusal, State, Verdict};
use shoal_protocol::Error;
use shoal_types::{Epoch, GraphId};
use shoal_wire::Wire;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use super::moment::Moment;
use super::peers::Unanswered;
use super::wire::{self, Led, Newest, Request, Undecided};
use super::{Member, Mirror, Peers};

const RETRY_AFTER: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_millis(300);
/// If no majority has been heard from for this long, a command is not sent at all. Its caller then
/// learns that nothing was written, which is more useful than an unknown outcome.
const LEADERLESS: Duration = Duration::from_secs(3);

/// Sends requests to the catalog's leader. It is cheap to clone.
#[derive(Clone)]
pub(crate) struct Proposer {
    /// The mirror of the root catalog, which is the one for the whole cluster. It leads to the mirrors
    /// of the graphs' own catalogs.
    mirror: Mirror,
    /// The graph that its commands and questions are about, if any.
    graph: Option<GraphId>,
    peers: Peers,
    /// This server's member and address, for when it leads.
    own: (Member, Arc<str>),
    /// When [`Proposer::newest_names`] last asked the leader, and the revision that it was told. The
    /// lock is held while the leader is asked.
    names_confirmed: Arc<Mutex<Option<(Instant, u64)>>>,
}

/// Why a command gave no outcome.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ProposeError {
    /// The catalog refused it. For a commit that is final: no copy of it can be accepted later.
    #[error(transparent)]
    Refused(Refusal),
    /// Nothing was proposed.
    #[error(
        "the catalog did not answer in time ({0}); `shoal status` shows which members are down"
    )]
    Unavailable(String),
    /// It may yet take effect.
    #[error("the catalog did not confirm it in time ({0})")]
    InDoubt(String),
}

impl ProposeError {
    /// The error for an operator's change, which must not be said to have failed while it is in doubt.
    pub(crate) fn of_change(self) -> Error {
        match self {
            Self::InDoubt(_) => Error::ChangeInDoubt(self.to_string()),
            certain => certain.into(),
        }
    }
}

/// The error for a question, or for a step that its caller repeats until it succeeds.
impl From<ProposeError> for Error {
    fn from(error: ProposeError) -> Self {
        match error {
            ProposeError::Refused(Refusal::Expired(epoch)) => Self::expired(epoch),
            ProposeError::Refused(
                Refusal::Invalid(_) | Refusal::KeyReused | Refusal::AlreadyImported,
            ) => Self::InvalidArgument(error.to_string()),
            ProposeError::Refused(_) | ProposeError::Unavailable(_) => {
                Self::unavailable(error.to_string())
            }
            ProposeError::InDoubt(_) => {
                Self::unavailable(format!("{error}; it is safe to try again"))
            }
        }
    }
}

impl Proposer {
    pub fn new(mirror: Mirror, peers: Peers, member: Member, address: &str) -> Self {
        let (own, names_confirmed) = ((member, address.into()), Arc::default());
        Self { mirror, graph: None, peers, own, names_confirmed }
    }

    /// A proposer for the catalog of one graph.
    pub fn for_graph(&self, graph: GraphId) -> Self {
        Self { graph: Some(graph), ..self.clone() }
    }

    /// Has the catalog decide a command. The mirror may show the result only a moment later.
    pub async fn propose(
        &self,
        command: Command,
        deadline: Instant,
    ) -> Result<Outcome, ProposeError> {
        self.order(Order::Command(self.graph, Box::new(command)), deadline).await
    }

    /// As [`Proposer::propose`], but for an [`Order`], which may also create, drop or swap graphs.
    pub async fn order(&self, order: Order, deadline: Instant) -> Result<Outcome, ProposeError> {
        let mut doubt = false;
        match self.ask_leader::<Verdict>(&Request::Propose(order), deadline, &mut doubt).await {
            // The write's bookmark (its writer's position in its input) had the wrong value, or its
            // times did not fit the graph's clock, or it had to wait. But all that can change, so an earlier
            // copy of the commit that is still on its way might be accepted.
            Ok(Err(
                refusal @ (Refusal::Bookmark(_)
                | Refusal::Time(_)
                | Refusal::Ahead(_)
                | Refusal::FeedsAreIdle
                | Refusal::MayBeIdle(_)),
            )) if doubt => Err(ProposeError::InDoubt(refusal.to_string())),
            Ok(verdict) => verdict.map_err(ProposeError::Refused),
            Err(cause) if doubt => Err(ProposeError::InDoubt(cause)),
            Err(cause) => Err(ProposeError::Unavailable(cause)),
        }
    }

    /// An epoch that holds every write acknowledged before this call.
    pub async fn newest_epoch(&self, deadline: Instant) -> Result<Epoch, Error> {
        let epochs = self.confirm(deadline).await?.epochs;
        let Some(graph) = self.graph else { return Ok(Epoch(0)) };
        epochs.iter().find(|(id, _)| *id == graph).map(|it| it.1).ok_or_else(Error::other_history)
    }

    /// The mirror's state, once it shows everything that was decided before this call.
    pub async fn newest_state(&self, deadline: Instant) -> Result<Arc<State>, Error> {
        let root = self.reach(self.confirm(deadline).await?.revision, deadline).await?;
        let Some(graph) = self.graph else { return Ok(root) };
        self.mirror.graph(graph).map(|mirror| mirror.state()).ok_or_else(Error::other_history)
    }

    /// The encoded schema after a change, or nothing if it does not come in time. The change is made in any case.
    pub async fn schema_for_reply(&self, deadline: Instant) -> bytes::Bytes {
        let state = self.newest_state(deadline).await.ok();
        state.and_then(|it| it.schema().map(wire::encode)).unwrap_or_default()
    }

    /// The root's state, once it shows every swap and drop that was decided before this call.
    ///
    /// Every call that names a graph waits for this. So the server asks the leader one question at a
    /// time, and each answer serves all the calls that began before it was asked.
    pub async fn newest_names(&self, deadline: Instant) -> Result<Arc<State>, Error> {
        let began = Instant::now();
        let no_turn = |_| ProposeError::Unavailable("it has no majority, or is slow".into());
        let mut last = timeout_at(deadline, self.names_confirmed.lock()).await.map_err(no_turn)?;
        let revision = match *last {
            Some((asked, revision)) if asked > began => revision,
            _ => last.insert((Instant::now(), self.confirm(deadline).await?.revision)).1,
        };
        drop(last);
        self.reach(revision, deadline).await
    }

    /// The root's state, once the mirror has reached a revision.
    async fn reach(&self, revision: u64, deadline: Instant) -> Result<Arc<State>, Error> {
        let state = timeout_at(deadline, self.mirror.wait_for(|state| state.revision >= revision));
        state
            .await
            .map_err(|_| Error::unavailable("this server is behind the catalog; try another"))
    }

    /// Whether a majority of the members say that they have had this state. They remember only their
    /// recent states, so it must be one that the mirror has just shown.
    pub async fn is_agreed(&self, state: &State) -> bool {
        let members = self.mirror.seats().borrow().members.clone();
        super::agreement::is_agreed(&self.peers, &members, self.graph, state).await
    }

    async fn confirm(&self, deadline: Instant) -> Result<Newest, Error> {
        let asked = Moment::now();
        let newest = self.ask_leader::<Newest>(&Request::Confirm, deadline, &mut false).await;
        let newest = newest.map_err(ProposeError::Unavailable)?;
        self.mirror.confirm(&newest, asked);
        Ok(newest)
    }

    /// Asks until a leader answers, or returns the last reason why none did. Sets `doubt` if an
    /// unanswered request may have taken effect.
    async fn ask_leader<T: Wire>(
        &self,
        request: &Request,
        deadline: Instant,
        doubt: &mut bool,
    ) -> Result<T, String> {
        let mut seats = self.mirror.seats();
        let (mut cause, mut pause) = ("it has no majority".to_owned(), RETRY_AFTER);
        while Instant::now() < deadline {
            let known = seats.borrow().leader.clone();
            if let Some(leader) =
                known.clone().filter(|_| matches!(request, Request::Confirm) || self.has_majority())
            {
                let replaced =
                    seats.wait_for(|seats| seats.leader.as_ref().is_some_and(|new| *new != leader));
                let answer = tokio::select! {
                    answer = timeout_at(deadline, self.ask::<T>(&leader, request)) => answer.ok(),
                    _ = replaced => None,
                };
                let maybe_taken;
                (cause, maybe_taken) = match answer {
                    Some(Ok(Ok(answer))) => return Ok(answer),
                    Some(Ok(Err(Undecided::Declined(cause)))) => (cause, false),
                    Some(Ok(Err(Undecided::InDoubt(cause)))) => (cause, true),
                    Some(Err(unanswered)) => (unanswered.to_string(), unanswered.maybe_sent),
                    None => (format!("its leader, {leader}, is silent"), true),
                };
                *doubt |= maybe_taken;
                pause = (pause * 3 / 2).min(LONGEST_RETRY);
            } else {
                pause = RETRY_AFTER;
            }
            // Back off, since every server may be asking. Learning of a new leader ends the wait.
            let news = seats.wait_for(|seats| seats.leader != known);
            timeout_at(deadline.min(Instant::now() + pause), news).await.ok();
        }
        Err(cause)
    }

    /// Asks once. A proposal to this server's own member skips the network.
    async fn ask<T: Wire>(&self, leader: &str, request: &Request) -> Result<Led<T>, Unanswered> {
        let (member, address) = &self.own;
        match request {
            Request::Propose(command) if leader == &**address => {
                let answer = wire::encode(&member.propose(command.clone()).await);
                Ok(wire::decode(&answer).expect("a proposal is answered with a verdict"))
            }
            _ => self.peers.ask(leader, request).await,
        }
    }

    /// Whether this server has stopped, because the cluster has two histories.
    pub fn is_stopped(&self) -> bool {
        self.own.0.hold().stopped_for().is_some()
    }

    /// Whether a majority of the catalog has been heard from recently.
    pub fn has_majority(&self) -> bool {
        let asked = self.mirror.confirmed(Epoch(u64::MAX));
        asked.is_some_and(|asked| asked.elapsed() < LEADERLESS) && !self.is_stopped()
    }
}
