//! The client's address, and the validation of a new one (RFC 9000, sections 8 and 9).
//!
//! An unproven address gets at most three times the bytes that it has sent, and a viewer sends few. So the challenges
//! that prove it are short, and a second, padded one then checks the path's MTU, as section 8.2.1 provides.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::{Entropy, Instant};

use crate::frame::AMPLIFICATION_FACTOR;

/// The interval between the challenges of an unproven address, while its credit lasts.
const ADDRESS_CHALLENGE_INTERVAL: Duration = Duration::from_millis(25);
const MTU_CHALLENGE_INTERVAL: Duration = Duration::from_millis(500);
/// After this time the server returns from an unproven address to the last proven one.
const VALIDATION_TIMEOUT: Duration = Duration::from_secs(3);

pub type ChallengeData = [u8; 8];

struct Validation {
    data: ChallengeData,
    /// `None` while the challenge waits for credit.
    challenge_time: Option<Instant>,
    deadline: Instant,
}

pub struct Path {
    /// Where packets go.
    address: SocketAddr,
    is_proven: bool,
    last_proven_address: SocketAddr,
    /// The bytes that an unproven `address` may still get.
    credit: usize,
    validation: Option<Validation>,
}

impl Path {
    /// Starts with an `address` that the handshake has proven.
    pub fn new(address: SocketAddr) -> Self {
        Self { address, is_proven: true, last_proven_address: address, credit: 0, validation: None }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn is_proven(&self) -> bool {
        self.is_proven
    }

    pub fn has_proven(&self, address: SocketAddr) -> bool {
        address == self.last_proven_address
    }

    /// Continues at `address`, which is the source of the client's newest packet.
    pub fn change_address(&mut self, now: Instant, address: SocketAddr, entropy: &mut Entropy) {
        let is_proven = self.has_proven(address);
        *self = Self { address, is_proven, ..Self::new(self.last_proven_address) };
        if !is_proven {
            self.start_validation(now, entropy);
        }
    }

    fn start_validation(&mut self, now: Instant, entropy: &mut Entropy) {
        let (data, deadline) = (entropy.generate_array(), now + VALIDATION_TIMEOUT);
        self.validation = Some(Validation { data, challenge_time: Some(now), deadline });
    }

    /// Records that an authentic packet of `length` bytes has arrived from `source`.
    pub fn add_credit(&mut self, now: Instant, source: SocketAddr, length: usize) {
        if let Some(validation) = self.validation.as_mut().filter(|_| !self.is_proven && source == self.address) {
            self.credit += AMPLIFICATION_FACTOR * length;
            validation.challenge_time.get_or_insert(now);
        }
    }

    /// Returns whether a packet of `length` bytes may go to the current address, and counts it if so.
    pub fn take_credit(&mut self, length: usize) -> bool {
        self.is_proven || self.credit.checked_sub(length).map(|credit| self.credit = credit).is_some()
    }

    pub fn handle_response(&mut self, now: Instant, data: ChallengeData, entropy: &mut Entropy) {
        if self.validation.take_if(|validation| validation.data == data).is_some() && !self.is_proven {
            *self = Self::new(self.address);
            self.start_validation(now, entropy);
        }
    }

    /// Returns the data and the packet length of a challenge that is due: `padded_length` if the credit allows that,
    /// and otherwise `min_length`.
    pub fn take_challenge(
        &mut self,
        now: Instant,
        [min_length, padded_length]: [usize; 2],
    ) -> Option<(ChallengeData, usize)> {
        if self.validation.as_ref()?.deadline <= now {
            *self = Self::new(self.last_proven_address);
        }
        self.validation.as_mut()?.challenge_time.take_if(|time| *time <= now)?;
        let length = [padded_length, min_length].into_iter().find(|length| self.take_credit(*length))?;
        let validation = self.validation.as_mut()?;
        let interval = if self.is_proven { MTU_CHALLENGE_INTERVAL } else { ADDRESS_CHALLENGE_INTERVAL };
        validation.challenge_time = Some(now + interval);
        Some((validation.data, length))
    }

    /// Returns when [`take_challenge`](Self::take_challenge) is due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let validation = self.validation.as_ref()?;
        Some(validation.challenge_time.unwrap_or(Instant::MAX).min(validation.deadline))
    }
}
