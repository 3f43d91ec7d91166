use proptest::collection::vec;
use proptest::prelude::*;
use shoal_types::mix;

use super::*;

/// A packer for each kernel that this processor has.
fn packers(usual: &[u8], dtype: Dtype) -> impl Iterator<Item = Packer<'_>> {
    let best = Packer::new(&usual[..usual.len() - usual.len() % dtype.bytes()], dtype);
    let kernels = [Kernel::Portable, Kernel::Avx2, Kernel::Avx512].into_iter();
    kernels.filter(move |&it| it <= best.kernel).map(move |kernel| Packer { kernel, ..best })
}

fn dtypes() -> impl Strategy<Value = Dtype> {
    proptest::sample::select(&Dtype::ALL)
}

proptest! {
    #[test]
    fn every_kernel_packs_as_defined_and_unpacks_the_same_row(
        bytes in vec(any::<[u8; 3]>(), 0..700), share: u8, after in 0..100_usize, dtype in dtypes(),
    ) {
        let usual = Vec::from_iter(bytes.iter().map(|it| it[0]));
        let row = Vec::from_iter(bytes.iter().map(|it| it[usize::from(it[2] < share)]));
        for packer in packers(&usual, dtype) {
            let (row, width) = (&row[..packer.usual.len()], packer.lane_bytes);
            let mut expected = vec![0; 1 + row.len().div_ceil(8 * width)];
            let lanes = row.chunks(width).zip(usual.chunks(width)).enumerate();
            for (at, (lane, _)) in lanes.filter(|(_, (lane, usual))| lane != usual) {
                expected[1 + at / 8] |= 1 << (at % 8);
                expected.extend(lane);
            }
            let (mut packed, mut got) = (vec![0], vec![0xaa; row.len()]);
            packer.pack(row, LaterRow::default(), &mut packed);
            assert_eq!(packed, expected);
            packed.extend(vec![0xff; after]);
            let mut body = &packed[1..];
            assert_eq!(packer.unpack(&mut body, &mut got), Ok(()));
            assert_eq!((&got[..], body.len()), (row, after));
        }
    }

    #[test]
    fn the_kernels_agree_on_any_message(
        usual in vec(any::<u8>(), 0..300), body in vec(any::<u8>(), 0..300), dtype in dtypes(),
    ) {
        let outcomes = Vec::from_iter(packers(&usual, dtype).map(|packer| {
            let (mut rest, mut row) = (&body[..], vec![0; packer.usual.len()]);
            packer.unpack(&mut rest, &mut row).map(|()| (row, rest))
        }));
        assert!(outcomes.iter().all(|it| *it == outcomes[0]));
    }
}

#[test]
fn a_usual_row_is_found_only_where_it_pays() {
    let usual_of = |percent| {
        let value = |at: u64| if mix(!at) % 100 < percent { at % 64 } else { mix(at) } as u32;
        let rows = Vec::from_iter((0..256 * 64).flat_map(|at| value(at).to_le_bytes()));
        UsualRow::of(&Vec::from_iter(rows.chunks(256)), Dtype::Float32)
    };
    assert!(usual_of(0).is_none() && usual_of(10).is_none());
    let usual = usual_of(30).unwrap();
    assert!(usual.row.iter().copied().eq((0..64_u32).flat_map(u32::to_le_bytes)));
    assert!((180..195).contains(&usual.packed_bytes));
}

#[test]
#[ignore = "prints speeds, and needs a release build"]
fn speed() {
    for dtype in [Dtype::Float32, Dtype::Float16, Dtype::Float8] {
        let lane = |at: u64| (mix(at / dtype.bytes() as u64) % 2) as u8;
        let (rows, usual) = (Vec::from_iter((0..55 << 10).map(lane)), [0; 1 << 10]);
        for packer in packers(&usual, dtype) {
            let rate = |work: &mut dyn FnMut()| {
                let time = |_| (std::time::Instant::now(), work()).0.elapsed().as_nanos();
                rows.len() as f64 / (0..2000).map(time).min().unwrap() as f64
            };
            let (mut packed, mut row) = (Vec::new(), usual);
            let packing = rate(&mut || {
                packed.clear();
                rows.chunks(usual.len())
                    .for_each(|row| packer.pack(row, LaterRow::default(), &mut packed));
            });
            let unpacking = rate(&mut || {
                let mut body = &packed[..];
                while packer.unpack(&mut body, std::hint::black_box(&mut row)).is_ok() {}
            });
            println!(
                "{dtype}, kernel {}: {packing:.1} and {unpacking:.1} GB/s",
                packer.kernel as u8
            );
        }
    }
}
