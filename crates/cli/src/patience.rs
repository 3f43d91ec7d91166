//! Waiting out a cluster that is unavailable, for as long as a command's `--patience` allows.

use std::time::{Duration, Instant};

use shoal_client::Error;

const RETRY: Duration = Duration::from_millis(200);

/// Makes a call, and makes it again for as long as its error [may pass](is_passing).
pub fn patiently<T>(
    patience: Duration,
    mut call: impl FnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match call() {
            Err(error) if is_passing(&error, began, patience) => {}
            outcome => return outcome,
        }
    }
}

/// Whether the same call may succeed later.
pub fn may_pass(error: &Error) -> bool {
    matches!(error, Error::Unavailable { .. } | Error::WriteInDoubt { .. })
}

/// Whether the error is worth retrying. If it is, this function prints it and pauses before returning.
pub fn is_passing(error: &Error, since: Instant, patience: Duration) -> bool {
    let is_passing = may_pass(error) && since.elapsed() < patience;
    if is_passing {
        tracing::warn!(%error, "trying again");
        std::thread::sleep(RETRY);
    }
    is_passing
}
