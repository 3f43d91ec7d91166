//! Fuzzes the client's decoding of a server's replies to reads.
#![no_main]

use shoal_protocol::frames::Inbox;
use shoal_protocol::packing::{Packer, exponents};
use shoal_protocol::reads::{self, MAX_REPLY_BYTES, Reply};
use shoal_types::{Dtype, Fanout};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&[step, count], bytes)) = input.split_first_chunk() else { return };
    let mut inbox = Inbox::new(MAX_REPLY_BYTES);
    for mut arrived in bytes.chunks(usize::from(step) + 1) {
        while inbox.fill(&mut arrived).is_ok() {}
        while let Ok(Some((_, mut body))) = inbox.take::<Reply>() {
            let (mut counts, mut handles) = (Vec::new(), Vec::new());
            for fanout in [Fanout(5), Fanout(u32::MAX)] {
                reads::take_drawn(body, fanout, count.into(), &mut counts, &mut handles).ok();
            }
            reads::take_changes(body).ok();
            Dtype::ALL.into_iter().for_each(|dtype| unpack(body, count.into(), dtype));
            exponents::take_rows(body, (count.into(), step.into()), |_, _| ()).ok();
            shoal_protocol::handles::take(&mut body, count.into(), &mut handles).ok();
        }
    }
});

/// A row that can be unpacked must come back the same when it is packed and unpacked again.
fn unpack(mut body: &[u8], dim: usize, dtype: Dtype) {
    let usual = vec![7; dim * dtype.bytes()];
    let (packer, mut packed) = (Packer::new(&usual, dtype), Vec::new());
    let (mut row, mut again) = (usual.clone(), vec![0; usual.len()]);
    if packer.unpack(&mut body, &mut row).is_ok() {
        packer.pack(&row, Default::default(), &mut packed);
        assert!(packer.unpack(&mut &packed[..], &mut again).is_ok() && row == again);
    }
}
