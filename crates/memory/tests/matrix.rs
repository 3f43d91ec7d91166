//! Rows of any width are copied exactly, and threads that share a matrix do not race.

use shoal_memory::{Matrix, Segment};

#[test]
fn a_row_of_any_width_is_copied_and_its_neighbors_are_left_alone() {
    for width in (0..=130).chain([256, 1024]) {
        let segment = Segment::private(0, 3 * width).expect("a segment");
        let (shared, row) = (segment.matrix(width), Vec::from_iter((1..=255).cycle().take(width)));
        shared.put(1, &row);
        let mut bytes = vec![7; 3 * width];
        let private = Matrix::new(&mut bytes, width);
        (0..3).for_each(|at| private.put_from(at, &shared, at));
        drop(private);
        assert_eq!(bytes, [vec![0; width], row, vec![0; width]].concat());
    }
}

#[test]
fn wide_rows_of_a_large_matrix_are_whole_wherever_they_begin_in_a_cache_line() {
    for width in [255, 256, 257, 319, 400, 2408] {
        let mut bytes = vec![0; (1 << 20) + 1];
        let (mut expected, matrix) = (bytes.clone(), Matrix::new(&mut bytes[1..], width));
        for at in (0..matrix.rows()).rev().filter(|at| at % 3 > 0) {
            let row = Vec::from_iter((1..=255).cycle().skip(at % 255).take(width));
            matrix.prefetch_for_put(at);
            matrix.put(at, &row);
            expected[1 + at * width..][..width].copy_from_slice(&row);
        }
        drop(matrix);
        assert!(bytes == expected, "rows of {width} bytes");
    }
}

/// `make sanitize` runs this under ThreadSanitizer, which reports a plain copy here.
#[test]
fn threads_may_write_and_read_one_row_at_once() {
    for width in [4, 40, 256] {
        let segment = Segment::private(0, width).expect("a segment");
        let scribble = |value: u8| {
            let (shared, mut row) = (segment.matrix(width), vec![0; width]);
            for _ in 0..10_000 {
                shared.put(0, &vec![value; width]);
                Matrix::new(&mut row, width).put_from(0, &shared, 0);
                assert!(row.iter().all(|byte| [1, 2].contains(byte)));
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(|| scribble(1));
            scribble(2);
        });
    }
}
