//! Subscribers' questions. They are sealed to the publisher's credential, so a distributor queues them without reading them.

use std::time::Duration;

use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::{Entropy, ExchangeKey, Identity, StreamId, SubscriberId, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The least time from the receipt of a subscriber's question to its next one.
pub const QUESTION_INTERVAL: Duration = Duration::from_secs(10);
/// Holds 300 characters of 4 bytes with their padding, the ephemeral key and the tag.
pub const MAX_SEALED_LENGTH: usize = 1328;
/// The plaintext is padded to a multiple of this length. Relays tell a question from other signals by that.
const PADDING_STEP: usize = 128;

/// What has become of a question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
#[non_exhaustive]
pub enum QuestionState {
    /// No distributor has it yet. The viewer repeats it.
    Sending,
    /// It waits at a distributor, even if the viewer leaves.
    Queued,
    /// The publisher has it.
    Received,
    /// It was refused, because another question of the subscriber is queued, or was received less than 10 s ago.
    TooFrequent,
    /// It was refused, because the publisher has muted the subscriber.
    Muted,
    /// It was not sent, because the publisher has stopped accepting questions.
    Closed,
}

impl QuestionState {
    /// Returns whether no other state follows.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Sending | Self::Queued)
    }
}

/// Identifies a question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QuestionId {
    /// The subscriber of the session that sent it.
    pub asker: SubscriberId,
    /// Drawn at random by the viewer.
    pub nonce: u64,
}

/// A question that only its publisher can read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedQuestion {
    /// The ciphertext is bound to it, so a distributor cannot attribute a question to another subscriber.
    pub id: QuestionId,
    /// The first message of Noise `NK`.
    pub ciphertext: Bytes,
}

fn encode_prologue(channel: &StreamId, id: QuestionId) -> Vec<u8> {
    [b"blindrelay question 1", &codec::encode(&(channel, id))[..]].concat()
}

impl SealedQuestion {
    /// Encrypts `text` for the holder of `recipient`. Returns `None` if that key has low order.
    pub fn seal(
        channel: &StreamId,
        id: QuestionId,
        text: &str,
        recipient: &ExchangeKey,
        entropy: &mut Entropy,
    ) -> Option<Self> {
        let mut plaintext = codec::encode(text);
        plaintext.resize(plaintext.len().next_multiple_of(PADDING_STEP), 0);
        let pattern = Pattern::NkInitiator { responder: recipient, psk: None };
        let ciphertext = Handshake::new(pattern, &encode_prologue(channel, id), entropy).write_message(&plaintext);
        Some(Self { id, ciphertext: ciphertext.ok()?.into() })
    }

    /// Returns the text, if it was sealed for `identity` on `channel`.
    pub fn open(&self, channel: &StreamId, identity: &Identity, entropy: &mut Entropy) -> Option<String> {
        let pattern = Pattern::NkResponder { identity, psk: None };
        let mut handshake = Handshake::new(pattern, &encode_prologue(channel, self.id), entropy);
        let plaintext = handshake.read_message(&self.ciphertext).ok()?;
        codec::decode_prefix(&plaintext).ok().map(|(text, _padding)| text)
    }
}

/// A distributor's answer to a pull.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuestionBatch {
    /// The oldest questions. They stay queued until their receipts arrive.
    pub questions: Vec<SealedQuestion>,
    /// How many others are queued.
    pub remaining_count: u32,
}

/// What a publisher asks of a distributor's queue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuestionRequest {
    /// Asks for a [`QuestionBatch`].
    Pull {
        /// The most questions in it.
        max_count: u8,
    },
    /// Removes these questions, and tells their askers the state. [`QuestionState::Sending`] states instead that a question
    /// was not sealed for this publisher, so it stays queued for another credential.
    Receipts(Vec<(QuestionId, QuestionState)>),
}

#[test]
fn question_opens_only_for_its_recipient_channel_and_asker() {
    let mut entropy = Entropy::from_seed(1);
    let [publisher, other] = [(); 2].map(|()| Identity::generate(&mut entropy));
    let (channel, id) = (StreamId([1; 16]), QuestionId { asker: SubscriberId([2; 16]), nonce: 3 });
    let mut seal = |text: &str| SealedQuestion::seal(&channel, id, text, &publisher.public().exchange, &mut entropy);
    let [short, sealed, longest] = ["?", "Who signed it?", &"😀".repeat(300)].map(|text| seal(text).unwrap());
    assert_eq!([short.ciphertext.len(), longest.ciphertext.len()], [sealed.ciphertext.len(), MAX_SEALED_LENGTH]);
    assert!(!sealed.ciphertext.windows(6).any(|window| window == b"signed"));
    assert_eq!(sealed.open(&channel, &publisher, &mut entropy).as_deref(), Some("Who signed it?"));
    assert_eq!(sealed.open(&channel, &other, &mut entropy), None);
    assert_eq!(sealed.open(&StreamId([9; 16]), &publisher, &mut entropy), None);
    let misattributed = SealedQuestion { id: QuestionId { asker: SubscriberId([9; 16]), ..id }, ..sealed };
    assert_eq!(misattributed.open(&channel, &publisher, &mut entropy), None);
}
