//! Keeps a server's worker to the folders and URLs that the server's operator has allowed.
//!
//! Whoever imports chooses the paths, and a worker has the rights of its server. So every read of an input asks here
//! first. The answer for a place that is not allowed does not depend on whether anything is there.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use url::Url;

use crate::{Error, Result};

static ALLOWED: OnceLock<Allowed> = OnceLock::new();

struct Allowed {
    /// Without symbolic links.
    folders: Vec<PathBuf>,
    /// Without a slash at the end.
    urls: Vec<String>,
}

/// Lets this process read inputs only at or below these folders and URLs. Only the first call counts.
pub fn confine_to(roots: &[String]) {
    ALLOWED.get_or_init(|| Allowed::new(roots));
}

/// Whether this process is a worker.
pub(super) fn is_confined() -> bool {
    ALLOWED.get().is_some()
}

/// Whether this process may read at a path or URL.
pub fn allows(location: impl AsRef<Path>) -> bool {
    ALLOWED.get().is_none_or(|allowed| allowed.has(location.as_ref()))
}

/// Fails unless it [`allows`] a location.
pub(super) fn check(location: impl AsRef<Path>) -> Result<()> {
    if allows(&location) {
        return Ok(());
    }
    let problem = "this server has no such input among those that it may read";
    let remedy = "Name its folder or bucket in `shoal serve --import-from`";
    Err(Error::input(location.as_ref().display(), problem, remedy))
}

impl Allowed {
    fn new(roots: &[String]) -> Self {
        let (urls, folders): (Vec<_>, Vec<_>) = roots.iter().partition(|it| it.contains("://"));
        Self {
            folders: folders.into_iter().flat_map(std::fs::canonicalize).collect(),
            urls: urls.into_iter().map(|it| it.trim_end_matches('/').into()).collect(),
        }
    }

    fn has(&self, location: &Path) -> bool {
        match location.to_str().filter(|it| it.contains("://")) {
            Some(url) => self.urls.iter().any(|root| is_below(url, root)),
            None => location
                .canonicalize()
                .is_ok_and(|it| self.folders.iter().any(|root| it.starts_with(root))),
        }
    }
}

/// Some stores take a key as it is written, and others resolve its `..` and `%2e`. So both forms must be below the root.
fn is_below(url: &str, root: &str) -> bool {
    let follows = |url: &str, root: &str| {
        url.strip_prefix(root.trim_end_matches('/'))
            .is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    };
    let resolved = Url::parse(url).ok().zip(Url::parse(root).ok());
    follows(url, root) && resolved.is_some_and(|(url, root)| follows(url.as_str(), root.as_str()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_below_a_root_is_allowed() -> std::io::Result<()> {
        let top = tempfile::tempdir()?;
        let path = |name: &str| format!("{}/{name}", top.path().display());
        for folder in ["open/day", "open-not", "closed"] {
            std::fs::create_dir_all(path(folder))?;
        }
        std::os::unix::fs::symlink(path("closed"), path("open/link"))?;
        let allowed = Allowed::new(&[path("open"), "s3://bucket/in/".into(), "gs://whole".into()]);
        let has = |location: &str| allowed.has(Path::new(location));
        assert!(["open", "open/day", "closed/../open"].iter().all(|it| has(&path(it))));
        for name in ["", "open-not", "closed", "open/link", "open/../closed"] {
            assert!(!has(&path(name)), "{name}");
        }
        assert!(["s3://bucket/in", "s3://bucket/in/edges/1", "gs://whole/a"].into_iter().all(has));
        for url in [
            "s3://bucket",
            "s3://bucket/inner",
            "s3://bucket/in#2",
            "s3://bucket/in/%2e%2e/out",
            "gs://whole.other/a",
            "s3://bucket/in/../out",
            "s3://other/in",
            "gs://bucket/in",
        ] {
            assert!(!has(url), "{url}");
        }
        assert!(!has(&format!("file://{}", path("open"))));
        Ok(())
    }
}
