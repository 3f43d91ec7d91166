//! The messages and small files that only the server can decode.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| shoal_server::fuzzing::decode(input));
