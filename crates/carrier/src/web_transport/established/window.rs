//! The numbers of the client's recent packets.

use std::time::Duration;

use crate::frame::{ACK, ACK_DELAY_UNIT_US, write_varints};

/// The ranges of an ACK frame. They cover about 50 packets at 20% loss, and so repeat several earlier frames.
const MAX_RANGE_COUNT: usize = 8;

/// Which of the 128 newest packet numbers have arrived. Older packets count as duplicates (RFC 9000, section 12.3).
#[derive(Default)]
pub struct ReceiveWindow {
    /// One more than the largest number.
    next_number: u64,
    /// Bit `n` stands for the number that is `n` below the largest.
    bitmap: u128,
}

impl ReceiveWindow {
    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    /// Returns false if `number` is a duplicate.
    pub fn insert_number(&mut self, number: u64) -> bool {
        let get_shift = |distance: u64| u32::try_from(distance).unwrap_or(u32::MAX);
        if number >= self.next_number {
            self.bitmap = self.bitmap.unbounded_shl(get_shift(number + 1 - self.next_number));
            self.next_number = number + 1;
        }
        let bit = 1_u128.unbounded_shl(get_shift(self.next_number - 1 - number));
        let is_new = bit & !self.bitmap != 0;
        self.bitmap |= bit;
        is_new
    }

    /// Appends an ACK frame to `output`, if any packet has arrived. The largest one arrived `delay` ago.
    pub fn write_ack(&self, delay: Duration, output: &mut Vec<u8>) {
        let Some(largest) = self.next_number.checked_sub(1) else { return };
        let range_count = ((self.bitmap & !(self.bitmap << 1)).count_ones() as usize).min(MAX_RANGE_COUNT);
        let delay = delay.as_micros() as u64 / ACK_DELAY_UNIT_US;
        write_varints(output, &[ACK.into(), largest, delay, range_count as u64 - 1]);
        let mut bitmap = self.bitmap;
        for index in 0..range_count {
            let gap_length = bitmap.trailing_zeros();
            let range_length = (bitmap >> gap_length).trailing_ones();
            bitmap = bitmap.unbounded_shr(gap_length + range_length);
            let lengths = [gap_length.saturating_sub(1).into(), (range_length - 1).into()];
            write_varints(output, &lengths[usize::from(index == 0)..]);
        }
    }
}

#[test]
fn acknowledgement_lists_the_newest_ranges_of_reordered_packets() {
    use std::collections::BTreeSet;

    use crate::frame::{Frame, read_frame};

    let mut entropy = blindrelay_proto::Entropy::from_seed(0);
    let (mut window, mut numbers) = (ReceiveWindow::default(), BTreeSet::new());
    for step in 0..20_000 {
        let number = step + step / 1000 * 300 + entropy.generate_u64() % [2, 20, 200][step as usize / 1000 % 3];
        let is_new = number + 128 >= window.next_number() && numbers.insert(number);
        assert_eq!(window.insert_number(number), is_new, "packet {number}");
        let mut frame = Vec::new();
        window.write_ack(Duration::from_millis(8), &mut frame);
        let Some(Frame::Ack(ack)) = read_frame(&mut &frame[..]) else { panic!("{frame:?} is malformed") };
        let listed: Vec<_> = ack.iterate_ranges().flat_map(Iterator::rev).collect();
        assert!(listed.iter().eq(numbers.iter().rev().take(listed.len())), "{listed:?}");
        let expected_count = numbers.range(window.next_number().saturating_sub(128)..).count();
        assert!(listed.len() == expected_count || ack.iterate_ranges().count() == MAX_RANGE_COUNT);
        assert_eq!(ack.delay, Duration::from_millis(8));
    }
}
