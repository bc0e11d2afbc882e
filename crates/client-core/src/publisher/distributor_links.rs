//! A publisher's links to the external key distributors. They outlast an incarnation, so a standby has them ready.

use std::time::Duration;

use blindrelay_e2ee::{
    BroadcastSender, DistributorMessage, OfferHandshake, OfferSession, QuestionRequest, SenderMessage,
};
use blindrelay_proto::distribution::ShareLabel;
use blindrelay_proto::{DistributorEntry, DistributorId, Entropy, Instant, Now, Reachable, Signer, Trust};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::Message;
use blindrelay_transport::{Endpoint, Event, Flow, LinkId};

/// A restarted distributor is silent on its old link, which is replaced after this much silence plus a round trip.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The least interval between two attempts to connect.
const CONNECT_INTERVAL: Duration = Duration::from_secs(1);

enum State {
    Connecting,
    Handshaking(OfferHandshake),
    /// With the newest share that was offered on this link.
    Open(OfferSession, Option<ShareLabel>),
}

struct Peer {
    id: DistributorId,
    entry: DistributorEntry,
    /// One for each address while connecting, and then the one that was first.
    links: Vec<LinkId>,
    state: State,
    next_connect: Instant,
}

impl Peer {
    fn close(&mut self, endpoint: &mut Endpoint) {
        if let State::Open(..) = std::mem::replace(&mut self.state, State::Connecting) {
            tracing::info!(distributor = %self.entry.contact.address, "the link to a key distributor ended");
        }
        self.links.drain(..).for_each(|link| endpoint.close(link));
    }
}

#[derive(Default)]
pub struct DistributorLinks(Vec<Peer>);

impl DistributorLinks {
    /// Keeps links to exactly the distributors that `trust` lists and does not revoke. Returns whether it dropped one.
    pub fn set_trust(&mut self, endpoint: &mut Endpoint, trust: &Trust) -> bool {
        let is_unlisted = |peer: &mut Peer| trust.list_distributors().all(|entry| *entry != peer.entry);
        let dropped_count = self.0.extract_if(.., is_unlisted).map(|mut peer| peer.close(endpoint)).count();
        for entry in trust.list_distributors() {
            let (id, entry) = (DistributorId::for_key(&entry.signing_key), entry.clone());
            if self.0.iter().all(|peer| peer.id != id) {
                self.0.push(Peer {
                    id,
                    entry,
                    links: Vec::new(),
                    state: State::Connecting,
                    next_connect: Instant::ZERO,
                });
            }
        }
        dropped_count > 0
    }

    pub fn list_distributors(&self) -> Vec<DistributorId> {
        self.0.iter().map(|peer| peer.id).collect()
    }

    /// Processes `event` if it concerns one of these links, and returns the message that it carries.
    pub fn handle_event(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        event: &Event,
        signer: &Signer,
        entropy: &mut Entropy,
    ) -> Option<(DistributorId, DistributorMessage)> {
        let peer = self.0.iter_mut().find(|peer| peer.links.contains(&event.link()))?;
        let next_state = match (event, &mut peer.state) {
            (&Event::Connected { link }, _) => {
                peer.links.extract_if(.., |other| *other != link).for_each(|other| endpoint.close(other));
                let binding = endpoint.get_channel_binding(link)?;
                let (handshake, hello) =
                    OfferHandshake::start(now, signer, &peer.entry.contact.key, &binding, entropy)?;
                endpoint.send(link, &Message::OfferHello(hello));
                Some(State::Handshaking(handshake))
            }
            (Event::Message { payload, .. }, State::Open(session, _)) => {
                match session.open_distributor_message(payload) {
                    Some(message) => return Some((peer.id, message)),
                    None => None,
                }
            }
            (Event::Message { payload, .. }, state) => match std::mem::replace(state, State::Connecting) {
                State::Handshaking(handshake) => handshake.finish(payload).map(|session| {
                    tracing::info!(distributor = %peer.entry.contact.address, "linked to a key distributor");
                    State::Open(session, None)
                }),
                _ => None,
            },
            (Event::Closed { .. }, _) => None,
            (Event::Accepted { .. } | Event::Datagram { .. }, _) => return None,
        };
        match next_state {
            Some(state) => peer.state = state,
            None => {
                endpoint.counters_mut().increment("distributor_link_failed");
                peer.close(endpoint);
            }
        }
        None
    }

    /// Sends `request` to the distributor `id`, if it has a link.
    pub fn send_question_request(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        id: DistributorId,
        request: QuestionRequest,
    ) {
        if let Some(Peer { links, state: State::Open(session, _), .. }) = self.0.iter_mut().find(|peer| peer.id == id) {
            let sealed = session.seal_sender_message(now, &SenderMessage::Questions(request));
            endpoint.send_message(links[0], Flow::Control, sealed);
        }
    }

    /// Replaces missing and silent links, and sends the offers of `sender` that a link has not carried.
    pub fn advance(&mut self, now: Now, endpoint: &mut Endpoint, mut sender: Option<&mut BroadcastSender>) {
        for peer in &mut self.0 {
            let status = peer.links.first().and_then(|link| endpoint.get_status(*link));
            if status.is_some_and(|status| now.instant >= status.last_received + SILENCE_TIMEOUT + status.rtt) {
                endpoint.counters_mut().increment("distributor_link_failed");
                peer.close(endpoint);
            }
            if peer.links.is_empty() && now.instant >= peer.next_connect {
                peer.next_connect = now.instant + CONNECT_INTERVAL;
                peer.links =
                    peer.entry.list_contacts().map(|contact| endpoint.connect(now.instant, contact, 0)).collect();
            }
            let (State::Open(session, newest), Some(sender)) = (&mut peer.state, &mut sender) else { continue };
            if newest.is_none() {
                sender.handle_new_distributor_link(peer.id);
            }
            newest.take_if(|label| label.incarnation != sender.distributor.header().incarnation.number);
            while let Some(offer) = sender.find_offer(now, newest.map_or(0, |label| label.generation + 1)) {
                *newest = Some(offer.label);
                let sealed = session.seal_sender_message(now.instant, &SenderMessage::Offer(offer));
                endpoint.send_message(peer.links[0], Flow::Control, sealed);
            }
        }
    }
}
