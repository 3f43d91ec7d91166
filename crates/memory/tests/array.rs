//! A shared array behaves, to its owner, as private memory does.
#![allow(unsafe_code)]

use std::os::fd::AsFd;

use shoal_memory::{Array, Destination, HUGE_PAGE_BYTES};

const ROW: usize = 64;

fn written_by_a_server(value: u8) -> (Array, Destination) {
    let mut array = Array::shared(1).expect("an array");
    let server = Destination::open(array.file().expect("a file"), HUGE_PAGE_BYTES).expect("a map");
    server.matrix(ROW).put(1, &[value; ROW]);
    array.filled();
    assert_eq!(array.bytes()[ROW], value);
    (array, server)
}

// One test, since a fork touches every array in the process.
#[test]
fn neither_a_late_server_nor_a_forked_child_disturbs_the_owner() {
    let (mut array, server) = written_by_a_server(7);
    array.isolate().expect("isolated");
    array.bytes_mut()[ROW] = 8;
    server.matrix(ROW).put(1, &[7; ROW]);
    assert_eq!(array.bytes()[ROW], 8);

    let mut array = array.reopen().expect("it can be filled again");
    server.matrix(ROW).put(1, &[9; ROW]);
    array.filled();
    let (mut pinned, its_server) = written_by_a_server(1);
    let region = pinned.region();
    // SAFETY: the child only touches memory and exits.
    unsafe {
        let child = libc::fork();
        if child == 0 {
            let seen = std::mem::replace(&mut array.bytes_mut()[ROW], 10);
            pinned.bytes_mut()[ROW] = 2;
            libc::_exit(seen.into());
        }
        let mut status = 0;
        libc::waitpid(child, &raw mut status, 0);
        assert_eq!(libc::WEXITSTATUS(status), 9);
    }
    assert_eq!(array.bytes()[ROW], 9);
    assert!(array.reopen().is_none(), "a child may still be reading it");

    assert_eq!(std::mem::replace(&mut pinned.bytes_mut()[ROW], 3), 1);
    its_server.matrix(ROW).put(1, &[4; ROW]);
    assert_eq!(pinned.bytes()[ROW], 4, "the owner keeps the pages that a GPU would read");
    assert!(region.can_be_pinned());
    assert!(pinned.reopen().is_none() && !region.can_be_pinned());
}

#[test]
fn a_file_that_could_shrink_is_refused() {
    let file =
        rustix::fs::memfd_create("unsealed", rustix::fs::MemfdFlags::CLOEXEC).expect("a file");
    rustix::fs::ftruncate(&file, HUGE_PAGE_BYTES as u64).expect("a length");
    assert!(Destination::open(file.as_fd(), HUGE_PAGE_BYTES).is_err());
}
