//! Sends a viewer's question in the session that supplies its keys.

use blindrelay_proto::{DistributorId, ExchangeKey, Now};

use super::BroadcastReceiver;
use crate::broadcast::question::{QuestionId, SealedQuestion};
use crate::broadcast::signal::ViewerMessage;

/// Where a question goes. After a change, the queue that has it may be gone, or its publisher unable to read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QuestionPath {
    recipient: ExchangeKey,
    /// `None` for the embedded one.
    distributor: Option<DistributorId>,
    /// The distributor's incarnation, and the session's leaf.
    session: (u64, u32),
}

impl BroadcastReceiver {
    /// Returns the path that a question would take now, if the viewer is admitted.
    pub fn get_question_path(&self) -> Option<QuestionPath> {
        let adopted = self.adopted.as_ref()?;
        let distributor = self.sources.get_current();
        let external_cursor = self.sources.iterate_streams().find(|(id, _)| Some(*id) == distributor);
        let cursor = external_cursor.map_or(adopted.get_cursor(), |(_, cursor)| cursor)?;
        let recipient = adopted.signed_header.credential.get_unverified().identity.exchange;
        Some(QuestionPath { recipient, distributor, session: (cursor.incarnation, cursor.leaf) })
    }

    /// Seals `text`, and sends it once as the question with `nonce`. It does nothing without a path.
    pub fn send_question(&mut self, now: Now, nonce: u64, text: &str) {
        let Some(path) = self.get_question_path() else { return };
        let ticket = self.context.ticket.get_unverified();
        let id = QuestionId { asker: ticket.subscriber, nonce };
        let sealed = SealedQuestion::seal(&ticket.channel, id, text, &path.recipient, &mut self.context.entropy);
        let session = match path.distributor {
            Some(_) => self.sources.get_current_session(),
            None => self.adopted.as_mut().and_then(|adopted| adopted.get_session()),
        };
        if let Some((session, SealedQuestion { ciphertext, .. })) = session.zip(sealed) {
            session.send_message(now.instant, &ViewerMessage::Question { nonce, ciphertext }, &mut self.context);
        }
    }
}
