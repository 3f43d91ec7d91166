//! Every page and gRPC method, with the right that it needs and what one call of it may take.

use shoal_protocol::access::Right::{self, Admin, Read, Server, Write};

use self::Size::{Bulk, Costly, List, Small};

/// The path of the call that writes.
pub(super) const WRITE: &str = "/shoal.v1.Graph/Write";
/// The most bytes in the request of a call that is [`Size::Small`] or costly. Those carry a few names and
/// numbers.
pub(super) const MAX_SMALL_BYTES: usize = 4 << 10;
/// The same for a call that is a [`Size::List`]. It has room for 64 KiB of names, and their framing.
pub(super) const MAX_LIST_BYTES: usize = 80 << 10;

pub(super) struct Route {
    pub path: &'static str,
    /// Anybody may use a route that has none.
    pub right: Option<Right>,
    pub size: Size,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Size {
    /// The call and its reply count against the memory of the caller's [room](crate::rooms).
    Small,
    /// As `Small`, but the request is a list of names or ids.
    List,
    /// A small request that makes much work or a large reply. The holders of each right have at most this
    /// many answered at once, and the others wait.
    Costly(usize),
    /// The service itself reads the request, and limits its size.
    Bulk,
}

const fn open(path: &'static str) -> Route {
    Route { path, right: None, size: Small }
}

const fn route(path: &'static str, right: Right, size: Size) -> Route {
    Route { path, right: Some(right), size }
}

/// A path that is not listed here is answered for nobody, so forgetting one does not leave it open.
pub(super) const ROUTES: &[Route] = &[
    open("/health"),
    open("/ready"),
    open("/"),
    open("/status.css"),
    open("/status.js"),
    route("/status.json", Read, Costly(8)),
    route("/metrics", Read, Costly(2)),
    route("/shoal.v1.Graph/Resolve", Read, Small),
    route("/shoal.v1.Graph/Describe", Read, Costly(32)),
    route("/shoal.v1.Graph/Sample", Read, List),
    route("/shoal.v1.Graph/Features", Read, List),
    route(WRITE, Write, Bulk),
    route("/shoal.v1.Graph/Backlog", Write, Small),
    route("/shoal.v1.Graph/Withdraw", Write, Small),
    route("/shoal.v1.Graph/NoteRefusal", Write, Small),
    route("/shoal.v1.Graph/Pin", Write, Small),
    route("/shoal.v1.Graph/Unpin", Write, Small),
    route("/shoal.v1.Graph/ReadBookmark", Write, Small),
    route("/shoal.v1.Graph/ListBookmarks", Write, Costly(2)),
    route("/shoal.v1.Graph/SetFeeds", Write, List),
    route("/shoal.v1.Graph/AddFeatures", Write, List),
    route("/shoal.v1.Graph/ShowFeatures", Write, Small),
    route("/shoal.v1.Graph/AbandonFeatures", Write, Small),
    route("/shoal.v1.Graph/DropFeatures", Admin, Small),
    route("/shoal.v1.Graph/AddNodeType", Admin, List),
    route("/shoal.v1.Graph/AddEdgeType", Admin, List),
    route("/shoal.v1.Graph/ChangeRules", Admin, List),
    route("/shoal.v1.Graph/Erase", Admin, List),
    route("/shoal.v1.Graph/AwaitErasure", Admin, Small),
    route("/shoal.v1.Graph/MoveClock", Admin, Small),
    route("/shoal.v1.Admin/Status", Read, Costly(16)),
    route("/shoal.v1.Admin/Change", Admin, Small),
    route("/shoal.v1.Admin/DropGraph", Admin, Small),
    route("/shoal.v1.Admin/SwapGraphs", Admin, Small),
    route("/shoal.v1.Admin/Upgrade", Admin, Small),
    route("/shoal.v1.Admin/PlanRestore", Admin, Bulk),
    route("/shoal.v1.Admin/Restore", Admin, Bulk),
    route("/shoal.v1.Import/Survey", Admin, Small),
    route("/shoal.v1.Import/Begin", Admin, Bulk),
    route("/shoal.v1.Import/Offer", Admin, Bulk),
    route("/shoal.v1.Import/Upload", Admin, Bulk),
    route("/shoal.v1.Import/Commit", Admin, Small),
    route("/shoal.v1.Import/SetBookmarks", Admin, Bulk),
    route("/shoal.v1.Import/Abort", Admin, Small),
    route("/shoal.v1.Import/Work", Admin, Bulk),
    route("/shoal.v1.Import/Fetch", Admin, Bulk),
    route("/shoal.v1.Backup/Ask", Admin, Bulk),
    route("/shoal.v1.Backup/Work", Admin, Bulk),
    route("/shoal.v1.Backup/Lend", Admin, Bulk),
    route("/shoal.v1.Backup/ReadSpan", Admin, Bulk),
    route("/shoal.v1.Backup/ReadParts", Admin, Bulk),
    route("/shoal.v1.Backup/GiveBack", Admin, Bulk),
    route("/shoal.v1.Catalog/Raft", Server, Bulk),
    route("/shoal.v1.Catalog/Feed", Server, Bulk),
    route("/shoal.v1.Catalog/Ask", Server, Bulk),
    route("/shoal.v1.Replicas/Ask", Server, Bulk),
];

pub(super) fn find(path: &str) -> Option<&'static Route> {
    ROUTES.iter().find(|route| route.path == path)
}
