//! A client's resumption tokens, and when it asks its relay for new ones.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::{ExchangeKey, Instant};
use blindrelay_transport::{
    Endpoint, LinkId, MAX_RESUMPTION_TARGET_COUNT, ResumptionGrant, ResumptionProof, ResumptionTarget, ResumptionToken,
};

use super::RelaySelector;
use super::candidates::Entry;
use crate::message::Message;

/// The first request waits for the end of the join, which needs the link and brings the manifest.
const REQUEST_DELAY: Duration = Duration::from_secs(1);
/// Half of a token's least lifetime.
const REFRESH_INTERVAL: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct ResumptionTokens {
    tokens: BTreeMap<ResumptionTarget, ResumptionToken>,
    /// The link and the targets of the unanswered request.
    request: Option<(LinkId, Vec<ResumptionTarget>)>,
    /// `None` until a relay serves the client, and again when the tokens must be replaced early.
    next_request: Option<Instant>,
}

impl ResumptionTokens {
    pub fn get_token(&self, relay: ExchangeKey) -> Option<&ResumptionToken> {
        self.tokens.get(&relay.into())
    }

    /// Replaces the tokens after `REQUEST_DELAY`.
    pub fn schedule_refresh(&mut self) {
        self.next_request = None;
    }

    pub fn remove_link(&mut self, link: LinkId) {
        if self.request.take_if(|(request_link, _)| *request_link == link).is_some() {
            self.schedule_refresh();
        }
    }
}

impl RelaySelector {
    /// Asks the relay at `link`, which has accepted the owner's hello, for resumption tokens if that is due.
    pub fn refresh_resumption_tokens(&mut self, now: Instant, link: LinkId, endpoint: &mut Endpoint) {
        let tokens = &mut self.resumption_tokens;
        if now < *tokens.next_request.get_or_insert(now + REQUEST_DELAY) || tokens.request.is_some() {
            return;
        }
        // The relays of the best rank leave half of the targets to the others.
        let (mut preferred, others): (Vec<Entry>, _) =
            self.candidates.entries.iter().partition(|entry| entry.rank == 0);
        preferred.dedup_by_key(|entry| entry.candidate.contact.key);
        let (first, last) = preferred.split_at(preferred.len().min(MAX_RESUMPTION_TARGET_COUNT / 2));
        let entries = first.iter().chain(&others).chain(last);
        let mut targets = Vec::from_iter(entries.map(|entry| ResumptionTarget::from(entry.candidate.contact.key)));
        targets.dedup();
        targets.truncate(MAX_RESUMPTION_TARGET_COUNT);
        (tokens.request, tokens.next_request) = (Some((link, targets.clone())), Some(now + REFRESH_INTERVAL));
        endpoint.send_deferred_message(link, Message::ResumptionRequest(targets).encode());
    }

    /// Stores the tokens of `grant`, if it answers the request on `link`. Later initiations carry their proofs.
    pub fn handle_resumption_grant(&mut self, link: LinkId, grant: ResumptionGrant) {
        let tokens = &mut self.resumption_tokens;
        if let Some((_, targets)) = tokens.request.take_if(|(request_link, _)| *request_link == link) {
            tokens.tokens = grant.into_tokens(&targets);
        }
    }

    /// Makes the owner a joiner again.
    pub fn discard_resumption_tokens(&mut self) {
        self.resumption_tokens = ResumptionTokens::default();
    }

    /// Returns the proof for the hello on the activated `link`, if there is a token for its relay.
    pub fn create_resumption_proof(&self, link: LinkId, endpoint: &Endpoint) -> Option<ResumptionProof> {
        let token = self.resumption_tokens.get_token(self.get_contact(link)?.key)?;
        Some(token.create_proof(&endpoint.get_channel_binding(link)?))
    }
}
