//! `shoal._native`: the Rust client, as Python sees it.
//!
//! These bindings are thin. The Python package checks arguments before they get here, and wraps the
//! returned buffers in arrays, so this code depends on neither NumPy's ABI nor PyTorch's. Input is
//! passed as `bytes`, which no other thread can change while a call runs without the GIL.

mod additions;
mod assembly;
mod balance;
mod call;
mod changes;
mod client;
mod columns;
mod fields;
mod hubs;
mod loader;
mod names;
mod results;
mod sampling;
mod schema;
mod words;
mod write;

#[pyo3::pymodule(name = "_native")]
mod native {
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::{
        assembly::Loan,
        balance::{Balancer, pieces},
        changes::{erased_places, has_its_name, last_erasure},
        client::{Client, Snapshot, Source},
        columns::{convert_numbers, convert_texts, find_columns},
        hubs::neighbors,
        loader::Loader,
        names::Names,
        results::{Buffer, Region, digest},
    };

    #[pymodule_export]
    const MAX_PREFETCH: usize = shoal_client::Loader::MAX_AHEAD;
    #[pymodule_export]
    const LAG_WARNING_SECONDS: u64 = crate::call::LAG_WARNING.as_secs();

    /// The length of a duration such as `30d`, written as on the command line.
    #[pyfunction]
    fn nanoseconds(text: &str) -> Option<u128> {
        humantime::parse_duration(text).ok().map(|duration| duration.as_nanos())
    }

    /// The integer id that each of these strings will get, unless another string has taken it.
    #[pyfunction]
    fn likely_ids(strings: Vec<String>) -> Vec<i64> {
        strings.iter().map(|string| shoal_types::names::candidate(string, 0)).collect()
    }

    /// The cores that this process may use, within its affinity and its control groups.
    #[pyfunction]
    fn cores() -> usize {
        std::thread::available_parallelism().map_or(1, std::num::NonZero::get)
    }

    /// The memory that this process may use, within its control groups.
    #[pyfunction]
    fn memory_bytes() -> u64 {
        shoal_memory::memory_bytes()
    }

    #[pymodule_init]
    fn init(module: &Bound<PyModule>) -> PyResult<()> {
        crate::call::prepare_for_forks(module.py());
        module.add("__version__", env!("CARGO_PKG_VERSION"))
    }
}
