//! Tells a machine that loses packets from one that is only busy, by how much the kernel has had to send again.

use std::time::Duration;

/// How long the kernel's counts are watched. TCP waits 200 ms before it sends anything again.
const WATCH: Duration = Duration::from_millis(400);
/// A link is lossy if at least this many segments were sent again, and one in this many of all.
const LEAST_RESENT: u64 = 4;
const SHARE: u64 = 16;

/// The TCP segments that this machine has sent for the first time, and again.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Segments {
    sent: u64,
    resent: u64,
}

impl Segments {
    fn now() -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/net/snmp").ok()?)
    }

    fn parse(text: &str) -> Option<Self> {
        let mut lines = text.lines().filter(|it| it.starts_with("Tcp:")).map(|it| it.split(' '));
        let counts = lines.next()?.zip(lines.next()?);
        let count = |name| counts.clone().find(|it| it.0 == name)?.1.parse().ok();
        Some(Self { sent: count("OutSegs")?, resent: count("RetransSegs")? })
    }

    fn show_loss_since(self, earlier: Self) -> bool {
        let resent = self.resent.saturating_sub(earlier.resent);
        resent >= LEAST_RESENT && SHARE * resent >= self.sent.saturating_sub(earlier.sent)
    }
}

/// Watches for a moment whether this machine's packets are being lost.
pub(super) async fn is_losing_packets() -> bool {
    let before = Segments::now();
    tokio::time::sleep(WATCH).await;
    Segments::now().zip(before).is_some_and(|(now, before)| now.show_loss_since(before))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_segments_that_are_sent_again_show_a_loss() {
        let text =
            "Ip: Forwarding\nIp: 1\nTcp: MaxConn OutSegs RetransSegs InErrs\nTcp: -1 900 7 0\n";
        let before = Segments::parse(text).unwrap();
        assert_eq!(before, Segments { sent: 900, resent: 7 });
        let shows = |(sent, resent): (u64, u64)| {
            Segments { sent: 900 + sent, resent: 7 + resent }.show_loss_since(before)
        };
        assert_eq!([(60, 15), (5, 1), (9000, 15)].map(shows), [true, false, false]);
        assert!(Segments::parse("Tcp: OutSegs\n").is_none());
    }
}
