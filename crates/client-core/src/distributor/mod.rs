//! An external key distributor: takes shares from publishers, and admits the viewers of their channels.

mod channel;
mod config;
mod monitors;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_e2ee::{AcceptedSender, DistributorMessage, HandshakeJob, HandshakeResult, SenderMessage};
use blindrelay_proto::manifest_fetch::ManifestResponder;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Counters, Entropy, Instant, ManifestId, Node, Now, Outbox, StreamId, Trust};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::Message;
use blindrelay_transport::{Endpoint, EndpointConfig, Event, Flow, LinkId, RateLimit, get_steering};

use self::channel::Channel;
pub use self::config::{ChannelFault, ChannelStatus, DistributorConfig};

/// A channel's sessions are erased once no publisher has had a link for this long, and no question is queued.
const CHANNEL_TIMEOUT: Duration = Duration::from_secs(600);
/// The links of publishers and standbys, and of peers that have not authenticated yet.
const MAX_LINK_COUNT: usize = 4096;
/// The messages per second on one link. A publisher makes two offers, after up to 24 at once on a new link, and four
/// requests about questions.
const MAX_OFFER_RATE: f64 = 30.0;

struct Sender {
    accepted: AcceptedSender,
    /// The key of its channel in `DistributorNode::channels`.
    steering: u8,
    offer_limit: RateLimit,
}

/// The state machine of a key distributor. It stores nothing, and serves up to 255 channels on one socket.
pub struct DistributorNode {
    config: DistributorConfig,
    entropy: Entropy,
    /// Accepts the links of publishers. Its steering byte is 0.
    listener: Endpoint,
    /// Answers the probes by which clients and `status` check the path through a gateway.
    manifest_responder: ManifestResponder,
    senders: BTreeMap<LinkId, Sender>,
    /// The links of administrators and monitors, each with the channel that it asks about.
    monitors: BTreeMap<LinkId, StreamId>,
    /// By the steering byte of their own links.
    channels: BTreeMap<u8, Channel>,
    stored_manifest: ManifestId,
    /// Applies while there is no channel.
    idle_fault: Option<ChannelFault>,
    /// The admissions of the channels that were erased.
    past_admission_count: u64,
}

impl DistributorNode {
    /// Returns a distributor without channels. A publisher's link adds its channel.
    pub fn new(config: DistributorConfig, mut entropy: Entropy) -> Self {
        let identity = Some(config.signer.identity.clone());
        let endpoint_config = EndpointConfig { identity, max_link_count: MAX_LINK_COUNT, ..EndpointConfig::default() };
        let listener = Endpoint::new(endpoint_config, entropy.fork());
        Self {
            manifest_responder: ManifestResponder::new(config.trust.organization()),
            config,
            entropy,
            listener,
            senders: BTreeMap::new(),
            monitors: BTreeMap::new(),
            channels: BTreeMap::new(),
            stored_manifest: ManifestId::default(),
            idle_fault: None,
            past_admission_count: 0,
        }
    }

    /// Returns a viewer's handshake, for the driver to run on another thread.
    pub fn poll_job(&mut self) -> Option<HandshakeJob> {
        self.channels.values_mut().find_map(Channel::poll_job)
    }

    /// Applies the result of a job.
    pub fn handle_job_result(&mut self, now: Now, result: HandshakeResult) {
        if let Some(channel) = self.channels.values_mut().find(|channel| channel.get_key_stream() == result.stream()) {
            channel.handle_job_result(now, result);
        }
    }

    /// Returns the gauges and totals of each channel.
    pub fn list_channels(&self, now: Now) -> Vec<ChannelStatus> {
        self.channels.values().map(|channel| channel.get_status(now)).collect()
    }

    /// Returns the number of publishers and standbys that have a link.
    pub fn get_publisher_count(&self) -> usize {
        self.senders.len()
    }

    /// Returns the number of admissions since the start, on all channels.
    pub fn count_admissions(&self) -> u64 {
        self.past_admission_count + self.channels.values().map(Channel::count_admissions).sum::<u64>()
    }

    /// Records that the next start would load the manifests `id`. A push is confirmed only after that.
    pub fn set_stored_manifest(&mut self, id: ManifestId) {
        self.stored_manifest = id;
    }

    /// Returns the counts of dropped input by reason.
    pub fn counters(&self) -> Counters {
        let mut counters = self.listener.counters().clone();
        self.channels.values().for_each(|channel| channel.add_counters(&mut counters));
        counters
    }

    fn process_events(&mut self, now: Now) {
        while let Some(event) = self.listener.poll_event() {
            match event {
                Event::Message { link, payload, .. } => {
                    if let Err(reason) = self.handle_message(now, link, &payload) {
                        self.close_link(link, reason);
                    }
                }
                Event::Closed { link } => self.remove_link(link),
                Event::Accepted { .. } | Event::Connected { .. } | Event::Datagram { .. } => {}
            }
        }
    }

    fn close_link(&mut self, link: LinkId, reason: &'static str) {
        tracing::debug!(reason, "closed a link");
        self.listener.counters_mut().increment(reason);
        self.listener.close(link);
        self.remove_link(link);
    }

    fn remove_link(&mut self, link: LinkId) {
        self.senders.remove(&link);
        self.monitors.remove(&link);
    }

    fn handle_message(&mut self, now: Now, link: LinkId, payload: &[u8]) -> Result<(), &'static str> {
        let Some(sender) = self.senders.get_mut(&link) else {
            return match self.listener.decode_message(payload).ok_or("unexpected_message")? {
                Message::OfferHello(hello) => self.handle_hello(now, link, &hello),
                message => self.handle_monitor_message(now, link, message),
            };
        };
        let message = sender.accepted.session.open_sender_message(payload).ok_or("invalid_offer")?;
        self.config.trust.verify_credential(&sender.accepted.credential, now.wall).map_err(|_| "refused_untrusted")?;
        if !sender.offer_limit.consume_token(now.instant, MAX_OFFER_RATE) {
            return Err("offer_rate_exceeded");
        }
        // Claims under different keys would not meet.
        let channel = self.channels.get_mut(&sender.steering).filter(|it| it.claim_key == sender.accepted.claim_key);
        let channel = channel.ok_or("channel_secret_mismatch")?;
        match message {
            SenderMessage::Offer(offer) => channel.handle_offer(now, offer),
            SenderMessage::Questions(request) => {
                let reader = sender.accepted.credential.get_unverified().identity.exchange;
                if let Some(message) =
                    channel.handle_question_request(now, reader, request).map(DistributorMessage::Questions)
                {
                    let sealed = sender.accepted.session.seal_distributor_message(now.instant, &message);
                    self.listener.send_message(link, Flow::Control, sealed);
                }
            }
        }
        Ok(())
    }

    fn handle_hello(&mut self, now: Now, link: LinkId, hello: &[u8]) -> Result<(), &'static str> {
        let DistributorConfig { signer, trust, .. } = &self.config;
        let (accepted, reply) = (self.listener.get_channel_binding(link))
            .and_then(|binding| {
                AcceptedSender::accept(now, hello, &signer.identity, trust, &binding, &mut self.entropy)
            })
            .ok_or("refused_untrusted")?;
        let known = self.channels.iter().find(|(_, channel)| channel.id == accepted.channel);
        let steering = (known.map(|(steering, _)| *steering))
            .or_else(|| (1..=u8::MAX).find(|steering| !self.channels.contains_key(steering)))
            .ok_or("refused_full")?;
        let is_linked = self.senders.values().any(|sender| sender.steering == steering);
        if known.is_none_or(|(_, channel)| channel.claim_key != accepted.claim_key && !is_linked) {
            let (config, claim_key) = (self.config.clone(), accepted.claim_key.clone());
            let channel = Channel::new(now, config, accepted.channel, claim_key, steering, self.entropy.fork());
            if let Some(replaced) = self.channels.insert(steering, channel) {
                self.retire_channel(&replaced);
            }
        }
        tracing::info!(channel = %accepted.channel, "a publisher has linked");
        self.listener.set_authorized_for_small_messages(link);
        self.listener.send_message(link, Flow::Control, reply);
        self.senders.insert(link, Sender { accepted, steering, offer_limit: RateLimit::default() });
        Ok(())
    }

    /// Sends the reports of the channel with `steering` to its publishers, and shares the manifests that it has learned.
    fn collect_output(&mut self, now: Instant, steering: u8) {
        let Some(channel) = self.channels.get_mut(&steering) else { return };
        while let Some(report) = channel.poll_report() {
            for (link, sender) in self.senders.iter_mut().filter(|(_, sender)| sender.steering == steering) {
                let sealed = sender.accepted.session.seal_distributor_message(now, &DistributorMessage::Report(report));
                self.listener.send_message(*link, Flow::Control, sealed);
            }
        }
        if self.config.trust.merge(channel.trust()) {
            self.share_trust();
        }
    }

    fn share_trust(&mut self) {
        self.channels.values_mut().for_each(|channel| channel.merge_trust(&self.config.trust));
    }

    /// Closes the links of publishers that are no longer trusted, and erases the channels that have long had none.
    fn expire_channels(&mut self, now: Now) {
        let is_untrusted = |sender: &Sender| {
            let credential = sender.accepted.credential.get_unverified();
            credential.expiry <= now.wall || self.config.trust.is_revoked(&credential.identity.signing)
        };
        let untrusted_links = self.senders.iter().filter(|(_, sender)| is_untrusted(sender)).map(|(link, _)| *link);
        for link in Vec::from_iter(untrusted_links) {
            self.close_link(link, "refused_untrusted");
        }
        for sender in self.senders.values() {
            self.channels.entry(sender.steering).and_modify(|channel| channel.last_linked_at = now.instant);
        }
        let expired = self
            .channels
            .extract_if(.., |_, it| now.instant >= it.last_linked_at + CHANNEL_TIMEOUT && !it.has_queued_question());
        for (_, channel) in Vec::from_iter(expired) {
            tracing::info!(channel = %channel.id, "erased the sessions of a channel without a publisher");
            self.retire_channel(&channel);
        }
    }

    /// Keeps the totals of `channel`, which has been removed.
    fn retire_channel(&mut self, channel: &Channel) {
        channel.add_counters(self.listener.counters_mut());
        self.past_admission_count += channel.count_admissions();
    }
}

impl crate::TrustHolder for DistributorNode {
    fn trust(&self) -> &Trust {
        &self.config.trust
    }

    fn merge_trust(&mut self, trust: &Trust) {
        if self.config.trust.merge(trust) {
            self.share_trust();
        }
    }
}

impl Node for DistributorNode {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        if ManifestResponder::is_request(datagram) {
            self.manifest_responder.handle_request(&self.config.trust, source, datagram, self.listener.counters_mut());
            return;
        }
        let steering = get_steering(datagram).unwrap_or(0);
        if let Some(channel) = self.channels.get_mut(&steering) {
            channel.handle_datagram(now, source, datagram);
            self.collect_output(now.instant, steering);
        } else {
            self.listener.handle_datagram(now, source, datagram);
            self.process_events(now);
        }
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.expire_channels(now);
        let is_due = |channel: &Channel| channel.poll_timeout().is_some_and(|time| time <= now.instant);
        for steering in Vec::from_iter(self.channels.iter().filter(|(_, it)| is_due(it)).map(|(steering, _)| *steering))
        {
            self.channels.entry(steering).and_modify(|channel| channel.advance(now, outbox));
            self.collect_output(now.instant, steering);
        }
        self.manifest_responder.flush_responses(outbox);
        self.listener.advance(now, outbox);
        self.process_events(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let response_time = self.manifest_responder.has_responses().then_some(Instant::ZERO);
        let own_times = [self.listener.poll_timeout(), response_time];
        find_earliest(self.channels.values().map(Channel::poll_timeout).chain(own_times))
    }
}
