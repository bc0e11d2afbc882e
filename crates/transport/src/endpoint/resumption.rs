//! An endpoint as the holder, the issuer and the target of resumption tokens.

use blindrelay_proto::{ExchangeKey, Instant, Now, VerifyingKey};

use super::{Endpoint, LinkId, Slot, State};
use crate::{ResumptionGrant, ResumptionProof, ResumptionTarget, ResumptionToken};

impl Endpoint {
    /// Adds a proof of `token` to the initiation of `link`, if that is a viewer's and unfinished.
    pub fn set_resumption_token(&mut self, link: LinkId, token: &ResumptionToken) {
        if let Some(Slot { id, state: State::Connecting(initiator), .. }) = self.slots.get_mut(link.index())
            && *id == link
        {
            initiator.set_resumption_token(token);
        }
    }

    /// Sets the `relays`, this one included, for which the endpoint issues tokens and whose tokens it accepts.
    pub fn set_resumption_relays(&mut self, now: Now, relays: impl IntoIterator<Item = ExchangeKey>) {
        if let Some(responder) = &mut self.responder {
            responder.resumption_keys.set_relays(relays.into_iter().collect());
        }
        self.update_resumption_keys(now);
    }

    /// Follows the wall clock, and derives the keys for up to 64 further relays. Call it about once a second.
    pub fn update_resumption_keys(&mut self, now: Now) {
        if let Some(responder) = &mut self.responder {
            responder.resumption_keys.update(now);
        }
    }

    /// Sets whether viewers without a proof of resumption are refused, without any public-key operation.
    pub fn set_resumption_required(&mut self, is_required: bool) {
        if let Some(responder) = &mut self.responder {
            responder.requires_resumption = is_required;
        }
    }

    /// Returns the tokens of `holder` for `targets`, or `None` if this endpoint is not one of the relays.
    pub fn issue_resumption_grant(
        &self,
        holder: &VerifyingKey,
        targets: &[ResumptionTarget],
    ) -> Option<ResumptionGrant> {
        self.responder.as_ref()?.resumption_keys.issue_grant(holder, targets)
    }

    /// Returns whether `proof` is valid for `holder` and the channel binding of `link`, and counts that as a use of its token.
    pub fn accept_resumption_proof(
        &mut self,
        now: Instant,
        link: LinkId,
        proof: &ResumptionProof,
        holder: &VerifyingKey,
    ) -> bool {
        let Some((binding, responder)) = self.get_channel_binding(link).zip(self.responder.as_mut()) else {
            return false;
        };
        responder.resumption_keys.accept_proof(now, proof, &binding, Some(holder))
    }
}
