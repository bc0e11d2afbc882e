//! A viewer's requests for a clock proof. Unlike challenges, relays can combine them.

use std::collections::VecDeque;

use blindrelay_proto::clock_proof::{ClockNonce, ClockProof};
use blindrelay_proto::id::hash_parts;
use blindrelay_proto::{Entropy, Instant, StreamHeader};
use zeroize::Zeroizing;

use super::hello_schedule::{CONSTANT_RETRY_COUNT, Retry};

/// After this many unanswered requests, which take 3 s, a viewer that receives bundles sends a challenge.
const MAX_REQUEST_COUNT: u32 = CONSTANT_RETRY_COUNT + 1;
/// The most nonces whose proofs are awaited.
const MAX_NONCE_COUNT: usize = 8;

/// What a viewer sends to learn the publisher's time.
pub enum ClockQuery {
    Request,
    Challenge,
}

#[derive(Default)]
pub struct ClockRequests {
    /// The unanswered nonces with the times of their creation, oldest first.
    nonces: VecDeque<(ClockNonce, Instant)>,
    retry: Option<Retry>,
    /// Whether an authentic bundle has arrived since the last request.
    has_new_bundle: bool,
    /// Whether a proof has arrived since requests last went unanswered.
    has_proof: bool,
}

impl ClockRequests {
    /// Returns the requests of the next incarnation, whose publisher may answer the unanswered nonces of this one.
    pub fn create_successor(&self) -> Self {
        Self { nonces: self.nonces.clone(), ..Self::default() }
    }

    /// Returns whether the publisher is known to answer requests.
    pub fn has_proof(&self) -> bool {
        self.has_proof
    }

    /// Makes a request due, unless one is being repeated.
    pub fn start_requests(&mut self) {
        self.retry.get_or_insert_default();
    }

    /// Makes a request that is being repeated due at once.
    pub fn restart_requests(&mut self) {
        self.retry = self.retry.map(|_| Retry::default());
    }

    pub fn stop_requests(&mut self) {
        self.retry = None;
    }

    pub fn record_bundle(&mut self) {
        self.has_new_bundle = true;
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.retry.map(|retry| retry.deadline)
    }

    /// Returns the query that is due. After a challenge, no request is scheduled.
    pub fn poll_query(&mut self, now: Instant) -> Option<ClockQuery> {
        let retry = self.retry.as_mut()?;
        if !retry.poll_send(now) {
            return None;
        }
        // A challenge would not pass an interruption of the stream either.
        if !std::mem::take(&mut self.has_new_bundle) {
            retry.send_count = 1;
        }
        if retry.send_count <= MAX_REQUEST_COUNT {
            return Some(ClockQuery::Request);
        }
        (self.retry, self.has_proof) = (None, false);
        Some(ClockQuery::Challenge)
    }

    /// Returns a new nonce. It depends on `now`, because a restored memory snapshot repeats the output of `entropy`.
    pub fn create_nonce(&mut self, now: Instant, entropy: &mut Entropy) -> ClockNonce {
        let secret = Zeroizing::new(entropy.generate_array::<32>());
        let nonce = hash_parts("blindrelay clock nonce", &[&*secret, &now.as_micros().to_be_bytes()]);
        if self.nonces.len() == MAX_NONCE_COUNT {
            self.nonces.pop_front();
        }
        self.nonces.push_back((nonce, now));
        nonce
    }

    /// Returns when the nonce of `proof` was created, if it is unanswered and the incarnation of `header` signed `proof`.
    pub fn accept_proof(&mut self, proof: &ClockProof, header: &StreamHeader) -> Option<Instant> {
        let index = self.nonces.iter().position(|(nonce, _)| *nonce == proof.nonce).filter(|_| proof.verify(header))?;
        self.has_proof = true;
        self.nonces.drain(..=index).next_back().map(|(_, created_at)| created_at)
    }
}
