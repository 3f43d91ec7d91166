//! A network namespace for each server, behind a router that drops packets silently, as a broken
//! switch would.
//!
//! The clients stay in this process's namespace, which gets a new default route. So run this in a
//! network namespace of its own, as root or in a user namespace.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::Host;

/// The number of the clients' subnet. A server's subnet has the number of its id.
const CLIENTS: usize = 99;

/// A network namespace. It lasts as long as a process that waits for its input to be closed.
struct Namespace(Child);

impl Namespace {
    fn new() -> Result<Self> {
        let mut unshare = Command::new("unshare");
        unshare.args(["--net", "sh", "-c", "echo; exec cat"]);
        let mut holder = unshare.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let entered = holder.stdout.as_mut().expect("it is piped").read_exact(&mut [0]);
        entered.context("cannot make a network namespace")?;
        Ok(Self(holder))
    }

    fn enter(&self) -> Vec<String> {
        ["nsenter", "-n", "-t", &self.0.id().to_string()].map(String::from).into()
    }
}

/// The router, and the servers' namespaces.
pub struct Router {
    router: Namespace,
    servers: Vec<Namespace>,
    /// The routing rules that drop packets now.
    rules: Vec<String>,
}

impl Router {
    /// Makes a namespace for each of this many servers, and links them and the clients to the router.
    pub fn new(servers: usize) -> Result<Self> {
        let router = Namespace::new()?;
        let servers: Vec<_> = (0..servers).map(|_| Namespace::new()).collect::<Result<_>>()?;
        feed(router.enter(), &["sh"], "echo 1 >/proc/sys/net/ipv4/ip_forward\n")?;
        let hosts = servers.iter().map(Namespace::enter).enumerate();
        for (subnet, enter) in hosts.chain([(CLIENTS, Vec::new())]) {
            let pid = router.0.id();
            let host_side = format!(
                "link add name eth type veth peer name to{subnet} netns {pid}
                 addr add 10.0.{subnet}.2/24 dev eth
                 link set lo up
                 link set eth up
                 route add default via 10.0.{subnet}.1\n"
            );
            ip(enter, &host_side)?;
            let router_side =
                format!("addr add 10.0.{subnet}.1/24 dev to{subnet}\nlink set to{subnet} up\n");
            ip(router.enter(), &router_side)?;
        }
        Ok(Self { router, servers, rules: Vec::new() })
    }

    /// A host's IP address.
    pub fn address(host: Host) -> String {
        format!("10.0.{}.2", if let Host::Server(id) = host { id } else { CLIENTS })
    }

    /// The words to put before a command, so that it runs in a server's namespace.
    pub fn enter(&self, server: usize) -> Vec<String> {
        self.servers[server].enter()
    }

    /// Drops the packets from each sender to each receiver, and with `both` also those that go back.
    /// Earlier cuts stay.
    pub fn cut(&mut self, senders: &[Host], receivers: &[Host], both: bool) -> Result<()> {
        let rule =
            |from, to| format!("from {} to {} blackhole", Self::address(from), Self::address(to));
        let mut rules = BTreeSet::new();
        for &from in senders {
            for &to in receivers.iter().filter(|&&to| to != from) {
                rules.insert(rule(from, to));
                rules.extend(both.then(|| rule(to, from)));
            }
        }
        let lines: String = rules.iter().map(|rule| format!("rule add {rule}\n")).collect();
        self.rules.extend(rules);
        ip(self.router.enter(), &lines)
    }

    /// Ends every cut.
    pub fn heal(&mut self) -> Result<()> {
        let lines: String = self.rules.drain(..).map(|rule| format!("rule del {rule}\n")).collect();
        ip(self.router.enter(), &lines)
    }
}

fn ip(enter: Vec<String>, lines: &str) -> Result<()> {
    feed(enter, &["ip", "-batch", "-"], lines)
}

/// Runs a program in a namespace, and gives it `input`. `enter` is the command prefix that enters the
/// namespace.
fn feed(enter: Vec<String>, program: &[&str], input: &str) -> Result<()> {
    let words = Vec::from_iter(enter.iter().map(String::as_str).chain(program.iter().copied()));
    let mut command = Command::new(words[0]);
    let mut child =
        command.args(&words[1..]).stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?;
    child.stdin.take().expect("it is piped").write_all(input.as_bytes())?;
    ensure!(child.wait()?.success(), "{program:?} failed on: {input}");
    Ok(())
}
