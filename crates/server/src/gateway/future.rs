//! Refuses timestamps that have not come yet, since one would take the graph's clock with it.
//!
//! This is the only decision that depends on the time of day. One server's clock may be wrong, so a gateway
//! refuses only if most of the servers that it hears from agree.

use std::time::Duration;

use futures::future::join_all;
use shoal_catalog::{Command, Outcome};
use shoal_protocol::Error;
use shoal_types::{Schema, Time};
use tokio::time::{Instant, timeout};

use crate::peers::messages::RealTime;
use crate::ports::real_time;
use crate::replicas::Replicas;

/// How many other servers are asked, and how long they have to answer.
const WITNESSES: usize = 4;
const PATIENCE: Duration = Duration::from_millis(250);

/// Fails if `time` is further ahead of the real time than the graph allows.
pub(crate) async fn refuse_future(
    replicas: &Replicas,
    schema: &Schema,
    time: Time,
) -> Result<(), Error> {
    let now = real_time();
    let Some(rules) = schema.timed.filter(|rules| rules.check_future(time, now).is_err()) else {
        return Ok(());
    };
    let (state, me) = (replicas.ports().state(), replicas.ports().me.server);
    let others = state.layout.roster().filter(|(id, server)| *id != me && server.is_available());
    let others = Vec::from_iter(others.map(|(id, _)| id).take(WITNESSES));
    let ask = |&id| timeout(PATIENCE, replicas.ask(schema.graph, id, RealTime));
    let answers = join_all(Vec::from_iter(others.iter().map(ask))).await;
    let mut times = Vec::from_iter(answers.into_iter().flatten().flatten());
    if times.is_empty() && !others.is_empty() {
        let problem = "nothing was written: a time seems to be in the future, and no other server confirms that";
        return Err(Error::unavailable(problem));
    }
    times.push(now);
    times.sort_unstable();
    rules.check_future(time, times[times.len() / 2]).map_err(|problem| {
        Error::InvalidArgument(format!(
            "nothing was written: {problem}: check its unit and its time zone"
        ))
    })
}

/// Fails if a time that moves no clock is later than a write's could be. A backfill's would supersede every row that its
/// node is given from now on, and a removal's would match no edge.
pub(crate) async fn check_unwritten(
    replicas: &Replicas,
    schema: &Schema,
    latest: Time,
    deadline: Instant,
) -> Result<(), Error> {
    refuse_future(replicas, schema, latest).await?;
    let Some(rules) = schema.timed.filter(|it| it.last_time < Some(latest)) else { return Ok(()) };
    let asked = replicas.ports().catalog.propose(Command::ReadClock, deadline).await;
    let Ok(Outcome::ClockStatus(clock)) = asked else {
        return Err(Error::unavailable("nothing was written: the catalog did not tell its clock"));
    };
    let [now, written] = [clock.time, clock.latest].map(|it| it.unwrap_or(Time::MIN));
    let refusal = |problem| Error::InvalidArgument(format!("nothing was written: {problem}"));
    rules.check_jump(latest, now, written).map_err(refusal)
}
