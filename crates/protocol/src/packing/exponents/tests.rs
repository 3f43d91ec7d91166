use proptest::collection::vec;
use proptest::prelude::*;
use shoal_types::mix;

use super::*;

fn kernels() -> impl Iterator<Item = Kernel> {
    [Kernel::Portable, Kernel::Avx2, Kernel::Avx512].into_iter().filter(|&it| it <= Kernel::best())
}

fn ids(count: usize) -> Vec<NodeId> {
    Vec::from_iter((0..count as u64).map(|at| NodeId(mix(at) as i64)))
}

fn plain(ids: &[NodeId], rows: &[u8]) -> Vec<u8> {
    let each = ids.iter().zip(rows.chunks(rows.len() / ids.len()));
    each.flat_map(|(id, row)| [&id.0.to_le_bytes(), row].concat()).collect()
}

/// The plain body that a coded one stands for.
fn decoded(kernel: Kernel, body: &[u8], shape: (usize, usize)) -> Result<Vec<u8>, Malformed> {
    let mut all = Vec::new();
    let outcome = take_with(kernel, body, shape, |ids, rows| {
        assert_eq!(rows.len(), ids.len() * shape.1);
        all.extend(ids.iter().zip(rows.chunks(shape.1)).flat_map(|(id, row)| [id, row].concat()));
    });
    outcome.map(|()| all)
}

/// Values in which each exponent of a random order is `percent` as common as the one before.
fn skewed(seed: u64, percent: u8, count: usize) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut order = Vec::from_iter(0..16_u8);
    random.shuffle(&mut order);
    Vec::from_iter((0..count).map(|_| {
        let rank = (0..15).take_while(|_| random.u8(..100) < percent).count();
        random.u8(..) & !EXPONENT | order[rank] << EXPONENT_SHIFT
    }))
}

fn bell_curve(count: usize) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(1);
    let floats =
        Vec::from_iter((0..count).map(|_| (0..12).map(|_| random.f32() - 0.5).sum::<f32>()));
    let mut values = Vec::new();
    Dtype::Float32.convert_onto(floats.as_bytes(), Dtype::Float8, &mut values);
    values
}

fn shapes() -> impl Strategy<Value = (usize, usize)> {
    let row_bytes = prop_oneof![1..40_usize, 40..600_usize, Just(256), 600..=MAX_ROW_BYTES];
    row_bytes.prop_flat_map(|row_bytes| (1..=30_000 / row_bytes, Just(row_bytes)))
}

proptest! {
    #[test]
    fn every_kernel_makes_the_same_body_and_gets_the_rows_back(
        shape in shapes(), seed: u64, percent in 0..90_u8,
    ) {
        let (ids, rows) = (ids(shape.0), skewed(seed, percent, shape.0 * shape.1));
        let (plain, mut first) = (plain(&ids, &rows), None);
        for kernel in kernels() {
            let mut out = vec![7];
            put_with(kernel, &mut out, &ids, &rows);
            let body = &out[1..];
            if body.len() < plain.len() {
                prop_assert_eq!(&decoded(kernel, body, shape)?, &plain);
                prop_assert!(decoded(kernel, &body[..body.len() - 1], shape).is_err());
                prop_assert!(decoded(kernel, &[body, &[0]].concat(), shape).is_err());
            } else {
                prop_assert!(body == plain && (percent > 40 || rows.len() < 2 * LEAST_VALUES));
            }
            prop_assert_eq!(&*first.get_or_insert_with(|| out.clone()), &out);
        }
    }

    #[test]
    fn the_kernels_agree_on_a_damaged_body(
        shape in shapes(), seed: u64, damage in vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        let mut body = Vec::new();
        put_rows(&mut body, &ids(shape.0), &skewed(seed, 60, shape.0 * shape.1));
        damage.iter().for_each(|(at, byte)| *at.get_mut(&mut body) = *byte);
        let outcomes = Vec::from_iter(kernels().map(|kernel| decoded(kernel, &body, shape)));
        prop_assert!(outcomes.iter().all(|it| *it == outcomes[0]));
    }
}

#[test]
fn values_that_mislead_the_sample_are_sent_plain_in_no_more_memory() {
    let (ids, mut rows) = (ids(200), vec![EXPONENT; 200 * 256]);
    for step in (0..SAMPLES as u32).map(|at| at.wrapping_mul(0x9e37_79b9)) {
        rows[((u64::from(step) * 200 * 256) >> u32::BITS) as usize] = 0;
    }
    assert!(pick_levels(&rows).is_some());
    for kernel in kernels() {
        let plain = plain(&ids, &rows);
        let mut body = Vec::with_capacity(plain.len());
        put_with(kernel, &mut body, &ids, &rows);
        assert!(body == plain && body.capacity() == plain.len());
    }
}

#[test]
fn a_bell_curve_takes_under_six_bits_and_two_thirds_and_random_bytes_are_not_tried() {
    let (rows, mut body) = (bell_curve(217 * 256), Vec::new());
    put_rows(&mut body, &ids(217), &rows);
    let bits = 8.0 * (body.len() - 8 * 217) as f64 / rows.len() as f64;
    assert!((6.5..6.66).contains(&bits), "{bits}");
    assert!(pick_levels(&Vec::from_iter((0..50_000).map(|at| mix(at) as u8))).is_none());
}

#[test]
#[ignore = "prints speeds, and needs a release build"]
fn speed() {
    let (ids, rows) = (ids(217), bell_curve(217 * 256));
    let rate = |work: &mut dyn FnMut()| {
        let time = |_| (std::time::Instant::now(), work()).0.elapsed().as_nanos();
        rows.len() as f64 / (0..2000).map(time).min().unwrap() as f64
    };
    for kernel in kernels() {
        let mut body = Vec::new();
        let putting = rate(&mut || {
            body.clear();
            put_with(kernel, &mut body, &ids, &rows);
        });
        let taking = rate(&mut || take_with(kernel, &body, (217, 256), |_, _| ()).unwrap());
        let share = body.len() as f64 / (217.0 * 264.0);
        println!("kernel {}: {putting:.1} and {taking:.1} GB/s, {share:.4}", kernel as u8);
    }
}
