//! A client's resumption tokens, and when it asks its relay for new ones.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::{ExchangeKey, Instant};
use blindrelay_transport::{LinkId, MAX_RESUMPTION_TARGET_COUNT, ResumptionGrant, ResumptionTarget, ResumptionToken};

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

    /// Returns the request for the first of `relays`, if one is due on `link`.
    pub fn poll_request(
        &mut self,
        now: Instant,
        link: LinkId,
        relays: impl Iterator<Item = ExchangeKey>,
    ) -> Option<Message> {
        if now < *self.next_request.get_or_insert(now + REQUEST_DELAY) || self.request.is_some() {
            return None;
        }
        let mut targets = Vec::from_iter(relays.map(ResumptionTarget::from));
        targets.dedup();
        targets.truncate(MAX_RESUMPTION_TARGET_COUNT);
        self.request = Some((link, targets.clone()));
        self.next_request = Some(now + REFRESH_INTERVAL);
        Some(Message::ResumptionRequest(targets))
    }

    pub fn handle_grant(&mut self, link: LinkId, grant: ResumptionGrant) {
        if let Some((_, targets)) = self.request.take_if(|(request_link, _)| *request_link == link) {
            self.tokens = grant.into_tokens(&targets);
        }
    }
}
