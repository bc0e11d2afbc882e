//! An administrator who reads the subscriber at any time, and takes a reported removal as confirmed.

use super::{CHANNEL, Defect, RosterModel, SUBSCRIBER};
use crate::message::{BootId, PeerBoots, Update};
use crate::protocol::operation::{BatchOperation, Kind, Stage, Transition};
use crate::protocol::replica::Replica;
use crate::protocol::write::Round;
use crate::register::{Register, SubscriberState};

/// Is added to the nonce of the reader's write, to tell its token from those of the removal.
pub const READER_TOKEN_OFFSET: u64 = 1 << 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reader {
    operation: BatchOperation,
    stage: Stage,
    /// The request in flight to each node.
    pub requests: Vec<Option<(Round, u64)>>,
    /// Whether the subscriber is removed, once the read has ended.
    pub result: Option<bool>,
}

impl Reader {
    pub fn new(model: &RosterModel) -> Self {
        let (operation, stage) =
            BatchOperation::new(Kind::Read, vec![(SUBSCRIBER, Register::default())], model.node_count);
        let mut reader = Self { operation, stage, requests: vec![None; model.node_count], result: None };
        reader.apply_transition(model, None);
        reader
    }

    pub fn deliver_request(
        &mut self,
        model: &RosterModel,
        slot: usize,
        replica: &mut Replica<u64>,
        peer_boots: PeerBoots,
    ) {
        let (round, nonce) = self.requests[slot].take().expect("a request is in flight");
        let mut values = replica.read_registers(&CHANNEL, &[SUBSCRIBER]).expect("the node is serving");
        match &self.stage {
            _ if round == Round::Confirm => self.handle_acknowledgement(model, slot, nonce, values.boot, Vec::new()),
            Stage::Write(entries) => {
                let update = Update::Subscribers(entries.clone());
                assert_eq!(replica.start_write(READER_TOKEN_OFFSET + nonce, CHANNEL, &update), Some(Ok(())));
            }
            _ => {
                values.peer_boots = peer_boots;
                values.is_stored |= model.defect == Some(Defect::UnstoredRead);
                let transition = self.operation.handle_registers(slot, nonce, values);
                let is_finished = model.defect == Some(Defect::OneRoundRead) && self.operation.quorum.has_first_round();
                self.apply_transition(model, transition.or(is_finished.then_some(Transition::Finish)));
            }
        }
    }

    pub fn handle_acknowledgement(
        &mut self,
        model: &RosterModel,
        slot: usize,
        nonce: u64,
        boot: BootId,
        peer_boots: PeerBoots,
    ) {
        self.operation.quorum.record_peer_boots(slot, boot, peer_boots);
        let transition = self.operation.handle_acknowledgement(slot, nonce, Ok(boot));
        self.apply_transition(model, transition);
    }

    fn apply_transition(&mut self, model: &RosterModel, transition: Option<Transition>) {
        match transition {
            Some(Transition::Start(stage)) if model.defect != Some(Defect::NoWriteBack) => self.stage = stage,
            Some(_) => {
                self.result =
                    Some(self.operation.iterate_results().all(|register| register.state == SubscriberState::Removed))
            }
            None => {}
        }
        while let Some((slot, round, nonce)) = self.operation.quorum.poll_round() {
            self.requests[slot] = Some((round, nonce));
        }
    }
}
