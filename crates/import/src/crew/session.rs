//! A worker's process. It reads the importer's requests from standard input, and answers on standard output.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, thread};

use bytesize::ByteSize;
use shoal_partition::source::{Input, confine_to};
use shoal_partition::{Batch, Built, Job, Progress, Step, Worker};
use shoal_protocol::proto::ImportTargets;
use shoal_types::GraphId;
use tokio_util::sync::CancellationToken;

use super::messages::{Answer, Failure, Hire, LENGTH_BYTES, News, Offer, Request, Stage, encode};
use super::peers::{Fetcher, called_off};
use crate::cluster::{Cluster, Placement};
use crate::upload::Uploader;
use crate::{Error, Options};

const HEARTBEAT: Duration = Duration::from_secs(1);

/// What a server lends to its worker.
pub struct Loan {
    /// The folder for the worker's files.
    pub folder: PathBuf,
    /// The most memory that it may use.
    pub memory_bytes: u64,
    /// The disk that is spare, for those files and for the graph.
    pub disk_bytes: u64,
    /// The folders and URLs at or below which it may read.
    pub inputs: Vec<String>,
}

/// A worker that has been told which import it is for.
pub struct Session {
    loan: Loan,
    hire: Hire,
    messages: mpsc::Receiver<Vec<u8>>,
}

impl Session {
    /// Waits for the importer's first message, and changes to its working folder if that is here too. From now on
    /// the process ends as soon as its server does.
    pub fn start(loan: Loan) -> Result<Self, Error> {
        confine_to(&loan.inputs);
        let (sender, messages) = mpsc::channel();
        thread::spawn(move || {
            while read_message().is_ok_and(|message| sender.send(message).is_ok()) {}
            std::process::exit(0);
        });
        thread::spawn(|| {
            loop {
                say(&Answer::Heartbeat);
                thread::sleep(HEARTBEAT);
            }
        });
        let hire = messages.recv().ok().and_then(|it| postcard::from_bytes::<Hire>(&it).ok());
        let mut hire = hire.ok_or_else(|| Error::Refused("it runs another release".into()))?;
        std::mem::take(&mut hire.readings).keep();
        let [needed, spare] = [hire.needed_bytes, loan.memory_bytes].map(ByteSize);
        if spare < needed {
            return Err(Error::Refused(format!(
                "a worker needs {needed} of memory, and {spare} is spare"
            )));
        }
        // Without that folder, an input that has a relative path is not found, which is reported then.
        std::env::set_current_dir(&hire.folder).ok();
        Ok(Self { loan, hire, messages })
    }

    /// The importer's [arguments](Options::invocation).
    pub fn words(&self) -> &[OsString] {
        &self.hire.words
    }

    /// Tells the importer why this machine cannot work for it.
    pub fn decline(why: String) {
        say(&Answer::Hired(Err(why)));
    }

    /// Works until the importer has finished. `input` and `options` are those that the arguments describe.
    pub fn serve(self, input: Input<'_>, mut options: Options) -> Result<(), Error> {
        let Self { loan: Loan { folder, memory_bytes, disk_bytes, .. }, hire, messages } = self;
        (options.graph, options.build.format) = (hire.graph, hire.format);
        options.build.memory_bytes = options.build.memory_bytes.min(memory_bytes);
        let job = Job::new(input, hire.partitions, &options.build)?;
        if job.identity() != Some(hire.identity) {
            return Err(Error::Refused(
                "it sees other files under those names, may not read all of them, or runs another release".into(),
            ));
        }
        let cluster = Cluster::new("", &options, &Notes)?;
        say(&Answer::Hired(Ok(Offer { cores: cores(), disk_bytes })));
        let mut requests = messages.iter().map_while(|it| postcard::from_bytes(&it).ok());
        let mut next = requests.next();
        while let Some(Request::Begin(stage)) = next {
            let worker = Worker { job: &job, folder: &folder, number: Some(stage.own) };
            next = work(&cluster, worker, &stage, &mut requests);
        }
        // If this fails, the server deletes the files later.
        fs::remove_dir_all(&folder).ok();
        Ok(())
    }
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Runs the tasks of one stage as the importer asks for them. Returns the request that has ended the stage, once no task
/// runs any more.
fn work(
    cluster: &Cluster<'_>,
    worker: Worker<'_>,
    stage: &Stage,
    requests: &mut impl Iterator<Item = Request>,
) -> Option<Request> {
    let tell = |news| say(&Answer::News(stage.serial, news));
    if !stage.is_resumed {
        worker.tidy(&stage.order);
    }
    let shift = worker.begin(&stage.order, stage.most_tasks);
    tell(News::Ready(shift.as_ref().map(|it| it.slots()).map_err(ToString::to_string)));
    let Ok(shift) = shift else { return requests.next() };

    let targets = |addresses: &Vec<String>| ImportTargets {
        addresses: addresses.clone(),
        ..Default::default()
    };
    let partitions = stage.targets.1.iter().map(targets).collect();
    let placement = Placement { graph: GraphId(stage.targets.0), committed: false, partitions };
    let uploader = Uploader::new(cluster, &placement);
    let run = |task, batch: &Batch, token, leave: mpsc::Receiver<()>| {
        let deliver = |built: Built<'_>| {
            tell(News::Built(task));
            leave.recv().map_err(|_| called_off())?;
            uploader.send(built)
        };
        let peers = Fetcher { cluster, stage, called_off: token };
        let run = AssertUnwindSafe(|| shift.run(task, Some((&peers, batch)), &deliver));
        // The importer would wait for the task for ever. This way it starts another worker.
        let outcome = catch_unwind(run).unwrap_or_else(|_| std::process::exit(101));
        tell(News::Ended(task, outcome.map_err(Failure::from)));
    };
    thread::scope(|scope| {
        // To drop a task's entry is to call it off.
        let (mut running, run) = (HashMap::new(), &run);
        for request in requests {
            match request {
                // With two tasks for each core, one batch can compute while the other fetches.
                Request::Start(tasks) => tasks.chunks(cores()).for_each(|tasks| {
                    let batch = Arc::new(Batch::new(tasks));
                    for &task in tasks {
                        let (token, (permit, leave)) = (CancellationToken::new(), mpsc::channel());
                        running.insert(task, (token.clone().drop_guard(), permit));
                        let batch = Arc::clone(&batch);
                        scope.spawn(move || run(task, &batch, token, leave));
                    }
                }),
                Request::CallOff(task) => drop(running.remove(&task)),
                Request::Deliver(task) => drop(running.get(&task).map(|it| it.1.send(()))),
                Request::Begin(_) | Request::Leave => return Some(request),
            }
        }
        None
    })
}

fn read_message() -> io::Result<Vec<u8>> {
    let mut length = [0; LENGTH_BYTES];
    io::stdin().read_exact(&mut length)?;
    let mut message = vec![0; u32::from_le_bytes(length) as usize];
    io::stdin().read_exact(&mut message).map(|()| message)
}

/// If this fails the server has gone, and so the process is about to end.
fn say(answer: &Answer) {
    let (bytes, mut stdout) = (encode(answer), io::stdout().lock());
    stdout.write_all(&bytes).and_then(|()| stdout.flush()).ok();
}

/// Passes notes on to the importer, which counts the progress itself.
struct Notes;

impl Progress for Notes {
    fn begin(&self, _: Step, _: u64) {}
    fn advance(&self, _: u64) {}
    fn note(&self, text: &str) {
        say(&Answer::Note(text.into()));
    }
}
