//! The connection IDs that the client has issued (RFC 9000, section 5.1).

use quinn_proto::ConnectionId;

use super::error::ErrorCode;
use crate::frame::{NewConnectionId, RETIRE_CONNECTION_ID, write_varints};

/// The `active_connection_id_limit` that quinn-proto announces.
const MAX_ID_COUNT: usize = 5;

/// IDs are used in the order of their sequence numbers, so every number below the active one is retired.
pub struct PeerIds {
    /// A browser's is usually empty.
    active_id: ConnectionId,
    active_number: u64,
    /// Ascending by sequence number.
    spare_ids: Vec<(u64, ConnectionId)>,
}

impl Default for PeerIds {
    fn default() -> Self {
        Self { active_id: ConnectionId::new(&[]), active_number: 0, spare_ids: Vec::new() }
    }
}

impl PeerIds {
    pub fn active_id(&self) -> &[u8] {
        &self.active_id
    }

    /// Records that quinn-proto has sent a packet with `id`, and so has retired the earlier ones.
    pub fn record_use(&mut self, id: &[u8]) {
        if let Some(index) = self.spare_ids.iter().position(|(_, spare_id)| **spare_id == *id) {
            self.active_number = self.spare_ids[index].0;
            self.spare_ids.drain(..=index);
        }
        self.active_id = ConnectionId::new(id);
    }

    /// Keeps the ID of `frame` if it is new. The oldest spare one gives way to it, since the client must have retired that.
    pub fn record_offer(&mut self, frame: NewConnectionId<'_>) {
        let position = self.spare_ids.binary_search_by_key(&frame.sequence_number, |(number, _)| *number);
        if let (Err(index), true) = (position, frame.sequence_number > self.active_number) {
            self.spare_ids.insert(index, (frame.sequence_number, ConnectionId::new(frame.id)));
            self.spare_ids.drain(..self.spare_ids.len().saturating_sub(MAX_ID_COUNT));
        }
    }

    /// Applies `frame`, and appends the frames that retire IDs to `reliable_frames`.
    pub fn handle_offer(&mut self, frame: NewConnectionId<'_>, reliable_frames: &mut Vec<u8>) -> Result<(), ErrorCode> {
        if self.active_id.is_empty() {
            return Err(ErrorCode::ProtocolViolation);
        }
        self.record_offer(frame);
        if frame.retire_prior_to > self.active_number {
            self.spare_ids.retain(|(number, _)| *number >= frame.retire_prior_to);
            self.switch_id(reliable_frames)?;
        }
        if self.spare_ids.len() < MAX_ID_COUNT { Ok(()) } else { Err(ErrorCode::ConnectionIdLimit) }
    }

    /// Continues with the next ID, if there is one, and appends the frames that retire the earlier ones.
    pub fn switch_id(&mut self, reliable_frames: &mut Vec<u8>) -> Result<(), ErrorCode> {
        let Some(&(number, id)) = self.spare_ids.first() else { return Ok(()) };
        if number - self.active_number > 4 * MAX_ID_COUNT as u64 {
            return Err(ErrorCode::ConnectionIdLimit);
        }
        for retired_number in self.active_number..number {
            write_varints(reliable_frames, &[RETIRE_CONNECTION_ID.into(), retired_number]);
        }
        (self.active_number, self.active_id) = (number, id);
        self.spare_ids.remove(0);
        Ok(())
    }
}
