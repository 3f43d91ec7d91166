//! A worker cannot take the memory that its server's container needs.
//!
//! This is a program with one test, since it limits its whole process.

#[global_allocator]
static ALLOCATOR: shoal_server::Allocator = shoal_server::Allocator;

#[test]
fn a_worker_is_refused_far_more_memory_than_it_was_lent() {
    let allocate = |mebibytes: usize| {
        let mut bytes = Vec::<u8>::new();
        bytes.try_reserve_exact(mebibytes << 20).map(|()| std::hint::black_box(bytes))
    };
    assert!(allocate(1000).is_ok());
    assert!(shoal_server::become_import_worker(None, 100 << 20).is_ok());
    assert!((0..10).all(|_| allocate(150).is_ok()));
    let held = allocate(150);
    assert!(held.is_ok() && allocate(150).is_err());
}
