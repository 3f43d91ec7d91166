//! The reasons why a server fails to start, or stops by itself.

use std::io;
use std::path::PathBuf;

use shoal_catalog::{ClusterId, Refusal};

/// Why a server did not start or has stopped. Each message says what is at fault and what to do.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say what the variants and their fields are")]
pub enum StartError {
    #[error("{0}")]
    Config(String),
    #[error(
        "cannot listen on {address}: {cause}; stop what uses that port, or choose another address"
    )]
    Listen { address: String, cause: io::Error },
    #[error("cannot use the data folder {}: {cause}; make it writable, or choose another", path.display())]
    Folder { path: PathBuf, cause: io::Error },
    #[error("the data folder {} is in use by another server; stop that one, or choose another folder", path.display())]
    FolderInUse { path: PathBuf },
    #[error("the data folder {} has format version {found}, and this program supports {known}; run a release of Shoal that supports it", path.display())]
    FolderVersion { path: PathBuf, found: u8, known: shoal_protocol::version::Versions },
    #[error("the data folder {} has {found}, which this program lacks; run a release of Shoal that supports it", path.display())]
    FolderLevel { path: PathBuf, found: shoal_protocol::version::Level },
    #[error(
        "the data folder {} belongs to another server, the one at {owner} in cluster {cluster}; \
         keep it as it is, and give this server its own folder, or a new one",
        path.display()
    )]
    FolderOfAnotherServer { path: PathBuf, owner: String, cluster: ClusterId },
    #[error(
        "the data folder {} belongs to another cluster ({own}) than {peer} does ({other}); \
         keep it as it is, since it may hold the only copy of a graph, and give this server the \
         folder that it had in {other}, or a new one",
        path.display()
    )]
    FolderOfAnotherCluster { path: PathBuf, own: ClusterId, peer: String, other: ClusterId },
    #[error("cannot use {}: {cause}; --keys takes the `server` folder that `shoal keys` makes", path.display())]
    Keys { path: PathBuf, cause: String },
    #[error(
        "{0} is not a loopback address, so anyone who can reach it could read and change the graph; \
         make keys with `shoal keys` and give them with --keys, or accept that with --insecure"
    )]
    Exposed(String),
    #[error("the catalog refused this server: {0}")]
    Refused(#[from] Refusal),
    #[error("this server was removed; run `shoal server add {0}` to let it in again")]
    Removed(String),
    #[error("another process has started as the server at {0}; run only one for each address")]
    Superseded(String),
    /// Not a failure: the caller should replace the process with a new run of the same command.
    #[error("the server must start again, because {0}")]
    Restart(&'static str),
    #[error("a part of this server has failed: {0}; start it again")]
    Failed(String),
}
