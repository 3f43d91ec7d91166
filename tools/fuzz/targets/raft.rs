//! The Raft group's messages and files.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| shoal_replication::fuzzing::decode(input));
