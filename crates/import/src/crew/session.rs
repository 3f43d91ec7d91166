//! A worker's process. It reads the importer's requests from standard input, and answers on standard output.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use bytesize::ByteSize;
use shoal_partition::source::{Input, confine_to};
use shoal_partition::{Job, Progress, Step, Worker};
use shoal_protocol::proto::ImportTargets;
use shoal_types::GraphId;

use super::messages::{Answer, Failure, Hire, LENGTH_BYTES, Offer, Request, Run, encode};
use super::peers::Fetcher;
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
        let hire = hire.ok_or_else(|| Error::Refused("it runs another release".into()))?;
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
        let cores = thread::available_parallelism().map_or(1, usize::from);
        say(&Answer::Hired(Ok(Offer { cores, disk_bytes })));
        for request in messages.iter().map_while(|it| postcard::from_bytes(&it).ok()) {
            let unfit = |cause: io::Error| Failure::Unfit(format!("{}: {cause}", folder.display()));
            say(&Answer::Ended(match request {
                Request::Run(run) => work(&cluster, &job, &folder, &run).map_err(Failure::from),
                Request::Clear => fs::remove_dir_all(&folder)
                    .and_then(|()| fs::create_dir(&folder))
                    .map_err(unfit),
                Request::Leave => break,
            }));
        }
        // If this fails, the server deletes the files later.
        fs::remove_dir_all(&folder).ok();
        Ok(())
    }
}

fn work(
    cluster: &Cluster<'_>,
    job: &Job<'_>,
    folder: &std::path::Path,
    run: &Run,
) -> Result<(), Error> {
    let targets = |addresses: &Vec<String>| ImportTargets {
        addresses: addresses.clone(),
        ..Default::default()
    };
    let (graph, partitions) = (GraphId(run.targets.0), run.targets.1.iter().map(targets).collect());
    let placement = Placement { graph, committed: false, partitions };
    let (uploader, peers) = (Uploader::new(cluster, &placement), Fetcher { cluster, run });
    let worker = Worker { job, folder, peers: Some(&peers) };
    worker.run(&run.order, &run.tasks, &|built| uploader.send(built), &|task, result| {
        say(&Answer::Done(task, result))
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
