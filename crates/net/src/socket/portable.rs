//! One system call for each datagram, for systems other than Linux. Linux compiles it too, so that it is checked.

use std::io;

use blindrelay_proto::Transmit;

use super::receive_buffer::Message;
use super::{MAX_DATAGRAM_LENGTH, RECEIVE_BATCH_SIZE, ReceiveBuffer, SendWait, Socket};

impl Socket {
    /// Sends the datagrams of `transmit` one by one.
    fn send_individually(&mut self, transmit: Transmit<'_>, wait: &mut SendWait) {
        let destination = self.map_destination(transmit.destination);
        for datagram in transmit.datagrams() {
            loop {
                match self.socket.send_to(datagram, destination) {
                    Ok(_) => {}
                    Err(error) if wait.prepare_retry(&self.socket, &error) => continue,
                    Err(error) => self.count_send_error(&error, 1),
                }
                break;
            }
        }
    }

    fn receive_individually(&mut self, buffer: &mut ReceiveBuffer) -> io::Result<usize> {
        // The extra byte reveals an oversized datagram.
        const SLOT_LENGTH: usize = MAX_DATAGRAM_LENGTH + 1;
        for start in (0..RECEIVE_BATCH_SIZE).map(|index| index * SLOT_LENGTH) {
            let (length, source) = self.socket.recv_from(&mut buffer.storage[start..][..SLOT_LENGTH])?;
            let message = Message { timestamp: None, source, range: start..start + length, segment_length: length };
            self.accept_message(buffer, message);
        }
        Ok(RECEIVE_BATCH_SIZE)
    }
}

#[cfg(not(target_os = "linux"))]
impl Socket {
    /// Has no effect: receive offload needs Linux.
    pub fn set_receive_offload(&mut self, _is_enabled: bool) {}

    /// Has no effect: segmentation offload needs Linux.
    pub fn disable_segmentation_offload(&mut self) {}

    pub(super) fn get_kernel_drop_count(&self) -> Option<u32> {
        None
    }

    pub(super) fn send_batches(&mut self, outbox: &blindrelay_proto::Outbox, wait: &mut SendWait) {
        for transmit in outbox.iter() {
            self.send_individually(transmit, wait);
        }
    }

    pub(super) fn receive_batch(&mut self, buffer: &mut ReceiveBuffer) -> io::Result<usize> {
        self.receive_individually(buffer)
    }
}
