//! The strings that every batch needs, made once. A small batch has 200 keys, each of which would
//! otherwise be allocated and hashed. `intern!` would make each on first use, which is not safe beside a fork.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyString;

macro_rules! words {
    [$($word:ident)*] => {
        pub struct Words {
            $(pub $word: Py<PyString>),*
        }

        pub fn words(py: Python) -> &'static Words {
            static WORDS: PyOnceLock<Words> = PyOnceLock::new();
            WORDS.get_or_init(py, || Words { $($word: PyString::intern(py, stringify!($word)).unbind()),* })
        }
    };
}

words![
    version typestr shape data nodes edges epoch seed stats lag n_id features assemblies batch
    num_sampled_nodes edge_index time edge_attr e_id num_sampled_edges calls bytes_sent
    bytes_received rows_from_cache disk_reads hedges refetches erased i8 u1
];
