//! Fuzzes the requests that a client sends to read a batch. They go to the real server code, over a
//! real replica.
#![no_main]

use std::io::{self, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use shoal_fuzz::{PARTITION, replica, schema};
use shoal_graph::{Replica, View};
use shoal_protocol::frames::{self, Inbox};
use shoal_protocol::reads::{Read, Refusal, Reply, Request, Work};
use shoal_protocol::version::Level;
use shoal_protocol::{ClusterMap, ServerId};
use shoal_server::reads::{At, Holdings, Reads};
use shoal_types::{Epoch, GraphId, PartitionId, Repeats};

struct OneReplica(Replica);

struct OneGraph(Arc<OneReplica>);

#[async_trait::async_trait]
impl shoal_server::reads::Graphs for OneGraph {
    fn server(&self) -> ServerId {
        ServerId(0)
    }

    async fn find_map(&self, _: &str, _: Option<shoal_protocol::history::HistoryId>) -> Reply {
        Reply::Map((*self.0.map()).clone())
    }

    async fn check_seen(
        &self,
        _: GraphId,
        _: shoal_protocol::history::Mark,
        _: Instant,
    ) -> Result<(), Refusal> {
        Ok(())
    }

    fn holdings(&self, _: GraphId) -> Result<Arc<dyn Holdings>, Refusal> {
        Ok(self.0.clone())
    }
}

#[async_trait::async_trait]
impl Holdings for OneReplica {
    fn map(&self) -> Arc<ClusterMap> {
        Arc::new(ClusterMap {
            erased: Epoch(0),
            version: 1,
            schema: Some(self.0.schema().clone()),
            ..Default::default()
        })
    }

    fn held(&self) -> Vec<(PartitionId, Epoch)> {
        vec![(PARTITION, self.0.applied())]
    }

    fn start_epoch(&self) -> Epoch {
        Epoch::IMPORT
    }

    async fn view(&self, _: PartitionId, at: At, _: Instant) -> Result<View, Refusal> {
        let (At::Exactly(epoch) | At::AtLeast(epoch)) = at;
        self.0.view(epoch).map_err(|_| Refusal::Behind)
    }

    fn confirmed(&self, _: Epoch) -> Option<Instant> {
        None
    }

    fn has_old_rows_on_disk(&self) -> bool {
        false
    }

    fn is_short_of_memory(&self) -> bool {
        false
    }

    fn damaged(&self, _: PartitionId, damage: &shoal_graph::Damage) {
        panic!("a request made a sound replica look damaged: {damage}");
    }
}

/// The server's Unix socket, to which each input is sent. Millions of TCP connections would use up the
/// machine's ports, so only one is made, to learn this socket's name.
static LOCAL_SOCKET: LazyLock<SocketAddr> = LazyLock::new(|| {
    let dir = tempfile::TempDir::new().unwrap().keep();
    let holdings = Arc::new(OneReplica(replica(&dir, &schema(Repeats::Keep))));
    let graphs = Arc::new(OneGraph(holdings));
    let reads = Reads::start(graphs, Default::default(), Arc::default(), 1 << 30).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (graph, epoch, patience) = (GraphId(0), Epoch(1), Duration::ZERO);
    let read = Read {
        erased: Epoch(0),
        claim: Default::default(),
        graph,
        map_version: 1,
        epoch,
        patience,
        work: Work::Ids,
        pieces: vec![],
        per_node: Default::default(),
        sections: Vec::new(),
        knows_rule_changes: true,
        level: Level::own(),
        outlook: None,
        changes_since: vec![],
        usual_rows: Vec::new(),
        urgency: Default::default(),
        dtype: None,
    };
    let (mut bytes, mut inbox) = (frames::greeting(None), Inbox::new(0));
    frames::put(&mut bytes, &Request::Read(read), |_| ());
    stream.write_all(&bytes).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(reads.serve(listener.accept().unwrap().0)).unwrap();
    loop {
        inbox.fill(&mut stream).unwrap();
        if let Some((Reply::Done(report), _)) = inbox.take().unwrap() {
            return SocketAddr::from_abstract_name(report.local_socket.unwrap().name()).unwrap();
        }
    }
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let greeting = frames::greeting(None);
    let bytes = match shoal_wire::decode::<(Request, Vec<u8>)>(input) {
        Ok((request, body)) => {
            let mut bytes = greeting;
            frames::put(&mut bytes, &request, |out| out.extend(body));
            bytes
        }
        Err(_) => [&greeting[..frames::MAGIC.len()], input].concat(),
    };
    let mut stream = UnixStream::connect_addr(&LOCAL_SOCKET).unwrap();
    stream.write_all(&bytes).and_then(|()| stream.shutdown(Shutdown::Write)).ok();
    io::copy(&mut stream, &mut io::sink()).ok();
});
