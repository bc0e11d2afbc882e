//! The work and memory that an authenticated peer can cause in a flow (I9).

use std::collections::BTreeSet;
use std::time::Duration;

use blindrelay_proto::{DecodeError, Instant};
use bytes::Bytes;

use super::RepairPolicy;
use super::block::{MAX_BATCH_MESSAGE_COUNT, split_messages};
use super::{Batch, BatchShape, Flow, FlowReceiver, FlowSender, ReceiveLimits, RequestTiming};
use crate::DropReason;
use crate::packet::{RepairRequest, SymbolHeader};

const TIMING: RequestTiming = RequestTiming { block: Instant::ZERO, gap: Instant::ZERO, is_paced: false };

#[test]
fn batch_of_empty_messages_delivers_a_bounded_number() {
    let mut message_count = 0;
    assert_eq!(split_messages(&vec![1; 1 << 20].into(), |_| message_count += 1), Err(DecodeError));
    assert_eq!(message_count, MAX_BATCH_MESSAGE_COUNT);
}

#[test]
fn distant_skip_takes_one_step_after_the_window() {
    let (mut receiver, now) = (FlowReceiver::default(), Instant::ZERO);
    let header = SymbolHeader { block: 2, source_count: 2, starts_batch: true, ends_batch: true, index: 0 };
    receiver.handle_symbol(now, header, &[0], TIMING, ReceiveLimits::LARGE).unwrap();
    let mut counts = Vec::new();
    while let Some(offset @ 1..) = receiver.get_offset(32_000) {
        counts.push(receiver.skip_blocks(offset));
    }
    assert_eq!(counts, [1, 1, 1, 31_997]);
}

#[test]
fn block_is_skipped_a_timeout_after_its_last_new_symbol() {
    let (mut receiver, deadline) = (FlowReceiver::default(), Duration::from_millis(400));
    let mut get_skip_time_after = |time_ms: u64, block, index, is_paced| {
        let now = Instant::from_micros(time_ms * 1000);
        let header = SymbolHeader { block, source_count: 5, starts_batch: true, ends_batch: true, index };
        receiver.handle_symbol(now, header, &[0], RequestTiming { is_paced, ..TIMING }, ReceiveLimits::LARGE).unwrap();
        receiver.get_skip_time(deadline, Duration::from_millis(1600)).unwrap().as_micros() / 1000
    };
    assert_eq!(get_skip_time_after(0, 0, 0, false), 2000);
    assert_eq!(get_skip_time_after(100, 0, 1, false), 2100);
    assert_eq!(get_skip_time_after(200, 0, 1, false), 2100, "after a duplicate");
    assert_eq!(get_skip_time_after(300, 1, 0, false), 500, "after a later block");
    assert_eq!(get_skip_time_after(400, 0, 2, false), 500, "after a repair");
    assert_eq!(get_skip_time_after(420, 0, 2, true), 500, "after a duplicate repair from a pacer");
    assert_eq!(get_skip_time_after(450, 0, 4, true), 850, "after a part of a repair from a pacer");
}

#[test]
fn symbol_of_an_unauthorized_peer_allocates_no_large_window() {
    let (mut receiver, now) = (FlowReceiver::default(), Instant::ZERO);
    let header = SymbolHeader { block: 255, source_count: 1, starts_batch: true, ends_batch: true, index: 0 };
    assert_eq!(
        receiver.handle_symbol(now, header, &[0], TIMING, ReceiveLimits::SMALL),
        Err(DropReason::ReceiveBufferFull)
    );
}

#[test]
fn repair_request_in_every_millisecond_gets_a_bounded_answer() {
    let mut sender = FlowSender::default();
    let batch = Batch::new([Bytes::from(vec![1; 1500])].iter(), BatchShape::default());
    sender.push_batch(&batch, 0, Instant::ZERO, |source_count| source_count);
    let mut indexes = Vec::new();
    for time_ms in 0..20_000 {
        let now = Instant::from_micros(time_ms * 1000);
        let request = RepairRequest { flow: Flow::Control, block: 0, missing_count: 0 };
        sender.handle_request(
            now,
            &request,
            now,
            &RepairPolicy { loss: 0.15, has_margin: true, spare_length: 0, extra_counts: 0..=usize::MAX },
            |_| true,
        );
        let (count, _) = sender.measure_symbols(usize::MAX);
        sender.send_symbols(now, count, |header, _, _| indexes.push(header.index));
    }
    assert!((100..400).contains(&indexes.len()), "{} symbols", indexes.len());
    assert_eq!(indexes.iter().collect::<BTreeSet<_>>().len(), 2 + 16);
}
