//! Makes the kernel drop most of the short QUIC packets that arrive at a socket. See `journal/browser-capacity.md`.

use std::io;

use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD, BPF_LEN};
use libc::{BPF_MOD, BPF_RET, BPF_SUB, SK_MEMINFO_RCVBUF, SK_MEMINFO_RMEM_ALLOC, SKF_AD_OFF, SKF_AD_RANDOM};
use socket2::{SockFilter, SockRef};

use super::linux::read_memory_info;
use super::{ShortPacketFilter, Socket};

/// A filter sees the UDP header before the payload.
const UDP_HEADER_LENGTH: u32 = 8;

/// The kernel has one count for the filter's drops and those of a full buffer, which this tells apart.
#[derive(Debug, Default)]
pub(super) struct FilterState {
    is_attached: bool,
    /// The kernel's count when the socket's own counters last followed it.
    known_drop_count: u32,
    /// Whether the buffer has been nearly full since then.
    may_have_overflowed: bool,
}

impl FilterState {
    /// Returns how many of the kernel's `drop_count` are new and known to be overflows.
    pub(super) fn count_new_overflows(&self, drop_count: u32) -> u32 {
        if self.is_attached { 0 } else { drop_count.wrapping_sub(self.known_drop_count) }
    }
}

fn compile_filter(filter: &ShortPacketFilter) -> Vec<SockFilter> {
    let ShortPacketFilter { min_length, sample_interval, first_exempt_tag, exempt_tag_count, ref listed_tags } =
        *filter;
    assert!(listed_tags.len() <= ShortPacketFilter::MAX_LISTED_COUNT, "listed_tags has {} tags", listed_tags.len());
    // A jump that is taken accepts the packet.
    let mut instructions = vec![
        (BPF_LD | BPF_LEN, 0),
        (BPF_JMP | BPF_JGE, UDP_HEADER_LENGTH + min_length as u32),
        (BPF_LD | BPF_B | BPF_ABS, UDP_HEADER_LENGTH),
        (BPF_JMP | BPF_JSET, 0x80),
        (BPF_LD | BPF_ABS, (SKF_AD_OFF + SKF_AD_RANDOM).cast_unsigned()),
        (BPF_ALU | BPF_MOD, sample_interval),
        (BPF_JMP | BPF_JEQ, 0),
        (BPF_LD | BPF_H | BPF_ABS, UDP_HEADER_LENGTH + ShortPacketFilter::TAG_INDEX as u32),
    ];
    instructions.extend(listed_tags.iter().map(|tag| (BPF_JMP | BPF_JEQ, u32::from(*tag))));
    instructions.extend([
        // The subtraction wraps, and moves the exempt tags to the end of the range.
        (BPF_ALU | BPF_SUB, u32::from(first_exempt_tag) + u32::from(exempt_tag_count)),
        (BPF_ALU | BPF_AND, u16::MAX.into()),
        (BPF_JMP | BPF_JGE, (1 << 16) - u32::from(exempt_tag_count)),
        (BPF_RET, 0),
        (BPF_RET, u32::MAX),
    ]);
    let create_instruction = |(index, (code, operand)): (usize, (u32, u32))| {
        let distance = if code & 7 == BPF_JMP { instructions.len() - index - 2 } else { 0 };
        SockFilter::new(code as u16, distance as u8, 0, operand)
    };
    instructions.iter().copied().enumerate().map(create_instruction).collect()
}

impl Socket {
    /// Replaces or removes the filter. Its drops are counted at the next call, so repeat that every few seconds.
    ///
    /// If the receive buffer was full in between, all of them count as its overflow.
    pub fn set_short_packet_filter(&mut self, filter: Option<&ShortPacketFilter>) -> io::Result<()> {
        let socket = SockRef::from(&self.socket);
        match filter {
            Some(filter) => socket.attach_filter(&compile_filter(filter))?,
            None if self.filter_state.is_attached => socket.detach_filter()?,
            None => return Ok(()),
        }
        self.check_receive_buffer();
        let FilterState { is_attached, known_drop_count, may_have_overflowed } = self.filter_state;
        let drop_count = self.get_kernel_drop_count().unwrap_or(known_drop_count);
        if let new_count @ 1.. = drop_count.wrapping_sub(known_drop_count) {
            let is_filtered = is_attached && !may_have_overflowed;
            let reason = if is_filtered { "quic_short_packet_filtered" } else { "socket_receive_buffer_full" };
            self.counters.add(reason, new_count.into());
        }
        self.filter_state =
            FilterState { is_attached: filter.is_some(), known_drop_count: drop_count, may_have_overflowed: false };
        Ok(())
    }

    /// Must precede each read, which is the only time that the buffer empties.
    pub(super) fn check_receive_buffer(&mut self) {
        if self.filter_state.is_attached
            && let Some(info) = read_memory_info(&self.socket)
        {
            let [length, capacity] = [SK_MEMINFO_RMEM_ALLOC, SK_MEMINFO_RCVBUF].map(|index| info[index as usize]);
            self.filter_state.may_have_overflowed |= length >= capacity - capacity / 16;
        }
    }
}
