//! An enrolled relay's registrations at the listed relays.
//!
//! Each listed relay counts the relays of a credential by itself. So that all count the same ones, a relay asks them in
//! the order of their keys, and goes beyond the first that answers only once that has accepted it.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::{Contact, Delegated, Enrollment, ExchangeKey, Instant, ManifestId, Reachable, StreamId};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Admission, Message, Refusal};
use blindrelay_transport::{Endpoint, Event, LinkId};

use super::{SILENCE_TIMEOUT, WAITING_STREAM};
use crate::RelayConfig;

/// The next relay is asked too if one has not answered within this time.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const PING_DELAY: Duration = Duration::from_millis(500);
/// The interval at which the relay asks for the other enrolled relays.
const REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// The most handshakes of one update.
const MAX_ATTEMPT_COUNT: usize = 64;

/// What the listed relays have answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EnrollmentState {
    /// Those that list this relay.
    pub acceptance_count: usize,
    /// Those at which the credential's count is used up, or another relay has this one's address.
    pub refusal_count: usize,
}

/// The result of the latest attempt.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Outcome {
    #[default]
    Untried,
    Accepted,
    Full,
    /// The relay is silent, or does not accept the credential.
    Failed,
}

/// Whether the relay has one of its credential's slots.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SlotState {
    Undecided,
    /// More listed relays have accepted than refused it. That lasts while they are silent, as during their restarts.
    Held,
    Waiting,
}

#[derive(Default)]
struct Registration {
    /// Its attempts take the relay's addresses in turn.
    contacts: Vec<Contact>,
    /// The link, and when it was started.
    link: Option<(LinkId, Instant)>,
    outcome: Outcome,
    next_attempt: Instant,
}

impl Registration {
    fn close_link(&mut self, outcome: Outcome, next_attempt: Instant, endpoint: &mut Endpoint) {
        self.link.take().into_iter().for_each(|(link, _)| endpoint.close(link));
        (self.outcome, self.next_attempt) = (outcome, next_attempt);
    }

    fn has_timed_out(&self, now: Instant, endpoint: &Endpoint) -> bool {
        self.link.is_some_and(|(link, start)| match endpoint.get_status(link) {
            Some(status) if self.outcome == Outcome::Accepted => now >= status.last_received + SILENCE_TIMEOUT,
            Some(_) => now >= start + ANSWER_TIMEOUT + SILENCE_TIMEOUT,
            None => now >= start + ANSWER_TIMEOUT,
        })
    }
}

pub(super) struct Registrant {
    record: Delegated<Enrollment>,
    slot_state: SlotState,
    manifest_id: ManifestId,
    registrations: BTreeMap<ExchangeKey, Registration>,
    /// The link of the unanswered request for the other enrolled relays.
    request_link: Option<LinkId>,
    next_request: Instant,
}

impl Registrant {
    pub fn new(record: Delegated<Enrollment>) -> Self {
        let (manifest_id, registrations) = Default::default();
        Self {
            record,
            slot_state: SlotState::Undecided,
            manifest_id,
            registrations,
            request_link: None,
            next_request: Instant::ZERO,
        }
    }

    pub fn get_state(&self) -> EnrollmentState {
        let count_outcomes = |outcome| self.registrations.values().filter(|it| it.outcome == outcome).count();
        EnrollmentState {
            acceptance_count: count_outcomes(Outcome::Accepted),
            refusal_count: count_outcomes(Outcome::Full),
        }
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.registrations.values().any(|it| it.link.is_some_and(|(own_link, _)| own_link == link))
    }

    /// Follows `event`, and returns the message in it if that is for the owner.
    pub fn handle_event(
        &mut self,
        now: Instant,
        event: &Event,
        config: &RelayConfig,
        endpoint: &mut Endpoint,
    ) -> Option<Message> {
        let link = event.link();
        let registration = self.registrations.values_mut().find(|it| it.link.is_some_and(|(own, _)| own == link))?;
        match event {
            Event::Connected { .. } => {
                let admission = Admission::Enrollment(Box::new(self.record.clone()));
                let stream = if self.slot_state == SlotState::Waiting { WAITING_STREAM } else { StreamId([0; 16]) };
                endpoint.send_hello(link, stream, &config.trust, admission, &config.identity);
                endpoint.set_authorized(link);
                endpoint.set_ping_delay(link, PING_DELAY);
            }
            Event::Closed { .. } => registration.close_link(Outcome::Failed, now + RETRY_DELAY, endpoint),
            Event::Message { payload, .. } => match endpoint.decode_message(payload)? {
                Message::Welcome { .. } => registration.outcome = Outcome::Accepted,
                // Its viewers need the enrolled relays until it has stopped.
                Message::Refusal { refusal: Refusal::Draining, .. } => {}
                Message::Refusal { refusal, .. } => {
                    tracing::debug!(relay = %registration.contacts[0].address, ?refusal, "the registration was refused");
                    let outcome = if refusal == Refusal::Full { Outcome::Full } else { Outcome::Failed };
                    registration.close_link(outcome, now + RETRY_DELAY, endpoint);
                }
                Message::EnrolledRelays { .. } if self.request_link.take_if(|own| *own == link).is_none() => {}
                message => return Some(message),
            },
            _ => {}
        }
        None
    }

    /// Withdraws every registration, and forgets the refusals.
    pub fn close_links(&mut self, now: Instant, endpoint: &mut Endpoint) {
        for registration in self.registrations.values_mut() {
            registration.close_link(Outcome::Untried, now + RETRY_DELAY * 2, endpoint);
        }
    }

    pub fn advance(&mut self, now: Instant, config: &RelayConfig, endpoint: &mut Endpoint) {
        self.follow_manifest(now, config, endpoint);
        for registration in self.registrations.values_mut() {
            if registration.has_timed_out(now, endpoint) {
                registration.close_link(Outcome::Failed, now, endpoint);
            }
        }
        let EnrollmentState { mut acceptance_count, refusal_count } = self.get_state();
        // If one listed relay has lost the slot's holder, a waiting relay can take it there. The holder wins a tie.
        let has_all_outcomes = self.registrations.values().all(|it| it.outcome != Outcome::Untried);
        let loses_tie = has_all_outcomes && refusal_count > 0 && self.slot_state != SlotState::Held;
        if refusal_count + usize::from(loses_tie) > acceptance_count {
            self.slot_state = SlotState::Waiting;
            if acceptance_count > 0 {
                self.close_links(now, endpoint);
                acceptance_count = 0;
            }
        } else if acceptance_count > 0 && has_all_outcomes {
            self.slot_state = SlotState::Held;
        }
        let mut attempt_count = 0;
        for registration in self.registrations.values_mut() {
            if registration.link.is_none() && now >= registration.next_attempt && attempt_count < MAX_ATTEMPT_COUNT {
                registration.link = Some((endpoint.connect(now, registration.contacts[0], 0), now));
                registration.contacts.rotate_left(1);
                attempt_count += 1;
            }
            if acceptance_count == 0 && registration.outcome != Outcome::Failed {
                break;
            }
        }
        self.request_enrolled_relays(now, endpoint);
    }

    /// Asks the listed relay whose key follows this one's, which spreads the requests of all enrolled relays.
    fn request_enrolled_relays(&mut self, now: Instant, endpoint: &mut Endpoint) {
        let own_key = self.record.relay().contact.key;
        let mut registrations = self.registrations.range(own_key..).chain(self.registrations.range(..own_key));
        if now >= self.next_request
            && let Some((link, _)) =
                registrations.find_map(|(_, it)| it.link.filter(|_| it.outcome == Outcome::Accepted))
        {
            (self.request_link, self.next_request) = (Some(link), now + REQUEST_INTERVAL);
            endpoint.send(link, &Message::EnrolledRelayRequest);
        }
    }

    fn follow_manifest(&mut self, now: Instant, config: &RelayConfig, endpoint: &mut Endpoint) {
        let Some(manifest) = config.trust.manifest().filter(|_| config.trust.manifest_id() != self.manifest_id) else {
            return;
        };
        self.manifest_id = config.trust.manifest_id();
        let mut previous = std::mem::take(&mut self.registrations);
        for relay in &manifest.relays {
            let registration = previous.remove(&relay.contact.key).unwrap_or_default();
            let contacts = relay.list_contacts().collect();
            self.registrations.insert(relay.contact.key, Registration { contacts, ..registration });
        }
        previous.values_mut().for_each(|registration| registration.close_link(Outcome::Failed, now, endpoint));
    }
}
