//! What every call has in common: it runs without the GIL, stops on Ctrl-C, raises the exceptions of
//! `shoal.errors`, and warns if what it read of the live graph was stale.

use std::cell::Cell;
use std::time::{Duration, Instant};

use pyo3::exceptions::{PyKeyboardInterrupt, PyValueError};
use pyo3::import_exception;
use pyo3::panic::PanicException;
use pyo3::prelude::*;
use shoal_client::{Call, Error, Lack, Resource};

import_exception!(shoal.errors, EpochExpired);
import_exception!(shoal.errors, Erased);
import_exception!(shoal.errors, ErasedNode);
import_exception!(shoal.errors, InvalidArgument);
import_exception!(shoal.errors, TimeExpired);
import_exception!(shoal.errors, OtherHistory);
import_exception!(shoal.errors, Unauthorized);
import_exception!(shoal.errors, Unavailable);
import_exception!(shoal.errors, UnknownNode);
import_exception!(shoal.errors, WriteInDoubt);

/// How often to check for signals. A check takes the GIL, which a busy thread may keep for 5 ms.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(100);

/// An answer whose lag is over this gives a `LagWarning`.
pub const LAG_WARNING: Duration = Duration::from_secs(5);

thread_local! {
    /// The lag of the latest answer that the call on this thread has got about the live graph.
    static LAG: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Sets up now what a first call or a first error would. PyO3 lets go of the GIL while it sets up a global,
/// and if another thread forked just then, the child would wait for ever for that to finish.
pub fn prepare_for_forks(py: Python) {
    shoal_client::prepare_for_forks();
    crate::words::words(py);
    py.get_type::<EpochExpired>();
    py.get_type::<Erased>();
    py.get_type::<ErasedNode>();
    py.get_type::<InvalidArgument>();
    py.get_type::<TimeExpired>();
    py.get_type::<OtherHistory>();
    py.get_type::<Unauthorized>();
    py.get_type::<Unavailable>();
    py.get_type::<UnknownNode>();
    py.get_type::<WriteInDoubt>();
    py.get_type::<PanicException>();
}

pub fn note_lag(lag: Duration) {
    LAG.set(lag);
}

/// Makes a call, with a timeout in seconds.
pub fn call<T: Send>(
    py: Python,
    timeout: Option<f64>,
    work: impl Send + FnOnce(&Call) -> Result<T, Error>,
) -> PyResult<T> {
    let timeout = timeout.map(duration).transpose()?;
    interruptibly(py, |interrupted| work(&Call { timeout, interrupted: Some(interrupted) }))
}

/// Runs `work` without the GIL. If a Python signal handler raises an exception meanwhile, as on Ctrl-C,
/// the work is told to stop.
pub fn interruptibly<T: Send>(
    py: Python,
    work: impl Send + FnOnce(&dyn Fn() -> bool) -> Result<T, Error>,
) -> PyResult<T> {
    let (result, raised) = py.detach(|| {
        let raised = std::cell::OnceCell::new();
        let looked = Cell::new(Instant::now());
        let result = work(&|| {
            if raised.get().is_none() && looked.get().elapsed() >= SIGNAL_INTERVAL {
                if let Some(Err(error)) = Python::try_attach(|py| py.check_signals()) {
                    raised.get_or_init(|| error);
                }
                looked.set(Instant::now());
            }
            raised.get().is_some()
        });
        (result, raised.into_inner())
    });
    let lag = LAG.take();
    if let Some(error) = raised {
        return Err(error);
    }
    if lag > LAG_WARNING {
        py.import("shoal.errors")?.call_method1("warn_of_lag", (lag.as_secs_f64(),))?;
    }
    result.map_err(exception)
}

pub fn exception(error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Unavailable { partitions, lack, .. } => {
            let partitions: Vec<_> = partitions.iter().map(|partition| partition.0).collect();
            let lack = lack.map(|lack| match lack {
                Lack::Busy => "busy",
                Lack::Full(full) if full.resource == Resource::Memory => "memory",
                Lack::Full(_) => "disk",
            });
            Unavailable::new_err((message, partitions, lack))
        }
        Error::WriteInDoubt { key, .. } => WriteInDoubt::new_err((message, key)),
        Error::ChangeInDoubt(_) => WriteInDoubt::new_err((message, "")),
        Error::UnknownNode { ids, .. } => UnknownNode::new_err((message, ids)),
        Error::Erased { ids } if ids.is_empty() => Erased::new_err(message),
        Error::Erased { ids } => ErasedNode::new_err((message, ids)),
        Error::EpochExpired(_) => EpochExpired::new_err(message),
        Error::TimeExpired(_) => TimeExpired::new_err(message),
        Error::InvalidArgument(_) | Error::TooLarge(_) => InvalidArgument::new_err(message),
        Error::OtherHistory(_) => OtherHistory::new_err(message),
        Error::Unauthorized(_) => Unauthorized::new_err(message),
        Error::Interrupted => PyKeyboardInterrupt::new_err(message),
    }
}

pub fn duration(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds).map_err(|error| PyValueError::new_err(error.to_string()))
}

/// The ids in the bytes of an int64 array.
pub fn ids(bytes: &[u8]) -> Vec<i64> {
    bytes.as_chunks().0.iter().copied().map(i64::from_ne_bytes).collect()
}
