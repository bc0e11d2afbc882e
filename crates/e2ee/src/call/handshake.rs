//! The hybrid handshake: Noise `NKpsk0`, whose payloads carry an ML-KEM-768 exchange.

use blindrelay_crypto::{DecapsulationKey, encapsulate, is_equal_in_constant_time};
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::noise::{Handshake, Pattern, SessionSecrets};
use blindrelay_proto::{Entropy, ExchangeKey, Identity, InviteId, codec};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::signal::HelloId;
use crate::output::SignalError;

/// A secret that a caller draws when it dials and repeats in each handshake. Other holders of the invite lack it, so
/// only the connected party resumes a call.
#[derive(Clone, Serialize, Deserialize)]
pub struct CallerToken(Zeroizing<[u8; 16]>);

impl CallerToken {
    pub fn generate(entropy: &mut Entropy) -> Self {
        Self(Zeroizing::new(entropy.generate_array()))
    }
}

impl PartialEq for CallerToken {
    fn eq(&self, other: &Self) -> bool {
        is_equal_in_constant_time(&*self.0, &*other.0)
    }
}

/// What a caller states in its first message.
#[derive(Serialize, Deserialize)]
pub struct CallRequest {
    pub token: CallerToken,
    /// How long the listener of the caller's call has been silent, or `None` without a call.
    pub silence_ms: Option<u32>,
}

/// A caller's unanswered handshake.
pub struct Initiation {
    noise: Handshake,
    decapsulation_key: DecapsulationKey,
}

impl Initiation {
    /// Returns the handshake and its first message, or `None` if `listener` is not a valid key.
    pub fn new(
        invite: &InviteId,
        listener: &ExchangeKey,
        psk: &[u8; 32],
        request: &CallRequest,
        entropy: &mut Entropy,
    ) -> Option<(Self, Vec<u8>)> {
        let pattern = Pattern::NkInitiator { responder: listener, psk: Some(psk) };
        let mut noise = Handshake::new(pattern, &encode_prologue(invite), entropy);
        let decapsulation_key = DecapsulationKey::from_seed(&Zeroizing::new(entropy.generate_array()));
        let encoded_request = Zeroizing::new(codec::encode(request));
        let payload = Zeroizing::new([&encoded_request[..], &decapsulation_key.encode_encapsulation_key()].concat());
        let message = noise.write_message(&payload).ok()?;
        Some((Self { noise, decapsulation_key }, message))
    }

    /// Returns the secrets that the listener's `reply` completes, and the first hello of the call that it resumes.
    pub fn finish(&mut self, reply: &[u8]) -> Result<(SessionSecrets, Option<HelloId>), SignalError> {
        let payload = self.noise.read_message(reply).map_err(|_| SignalError::Unauthentic)?;
        let (resumed_call, ciphertext) = codec::decode_prefix(&payload).map_err(|_| SignalError::Malformed)?;
        let kem_secret = self.decapsulation_key.decapsulate(ciphertext).map_err(|_| SignalError::Malformed)?;
        Ok((combine_secrets(&self.noise.split(), &kem_secret), resumed_call))
    }
}

/// A listener's finished handshake.
pub struct Response {
    pub request: CallRequest,
    /// The first hello of the call that the reply resumes.
    pub resumed_call: Option<HelloId>,
    pub reply: Vec<u8>,
    pub secrets: SessionSecrets,
}

impl Response {
    /// Answers the caller's first `message`. `find_call` returns the first hello of the current call if a token is its caller's.
    pub fn new(
        invite: &InviteId,
        identity: &Identity,
        psk: &[u8; 32],
        message: &[u8],
        find_call: impl FnOnce(&CallerToken) -> Option<HelloId>,
        entropy: &mut Entropy,
    ) -> Result<Self, SignalError> {
        let pattern = Pattern::NkResponder { identity, psk: Some(psk) };
        let mut noise = Handshake::new(pattern, &encode_prologue(invite), entropy);
        let payload = noise.read_message(message).map_err(|_| SignalError::Unauthentic)?;
        let (request, encapsulation_key) =
            codec::decode_prefix::<CallRequest>(&payload).map_err(|_| SignalError::Malformed)?;
        let randomness = Zeroizing::new(entropy.generate_array());
        let (ciphertext, kem_secret) =
            encapsulate(encapsulation_key, &randomness).map_err(|_| SignalError::Malformed)?;
        let resumed_call = find_call(&request.token);
        let payload = [&codec::encode(&resumed_call)[..], &ciphertext].concat();
        let reply = noise.write_message(&payload).map_err(|_| SignalError::Unauthentic)?;
        Ok(Self { request, resumed_call, reply, secrets: combine_secrets(&noise.split(), &kem_secret) })
    }
}

/// Returns the Noise prologue, which binds a handshake to the protocol version and to `invite`.
fn encode_prologue(invite: &InviteId) -> Vec<u8> {
    [&b"blindrelay call 2"[..], &invite.0].concat()
}

/// Derives secrets that stay hidden unless both exchanges are broken. The transcript hash binds both public keys
/// and the ciphertext.
fn combine_secrets(noise: &SessionSecrets, kem_secret: &[u8; 32]) -> SessionSecrets {
    let combine = |noise_secret: &[u8; 32]| {
        let input = Zeroizing::new([*noise_secret, *kem_secret, noise.transcript_hash]);
        derive_secret(input.as_flattened(), "blindrelay call hybrid")
    };
    SessionSecrets {
        sending: combine(&noise.sending),
        receiving: combine(&noise.receiving),
        transcript_hash: noise.transcript_hash,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn noise_secrets_alone_do_not_determine_the_session_secrets() {
        let mut entropy = Entropy::from_seed(1);
        let listener = Identity::generate(&mut entropy);
        let invite = InviteId([1; 16]);
        let request = CallRequest { token: CallerToken::generate(&mut entropy), silence_ms: None };
        let run_handshake = |has_kem_key: bool| {
            let mut entropy = Entropy::from_seed(2);
            let (mut initiation, message) =
                Initiation::new(&invite, &listener.public().exchange, &[7; 32], &request, &mut entropy).unwrap();
            let response = Response::new(&invite, &listener, &[7; 32], &message, |_| None, &mut entropy).unwrap();
            if !has_kem_key {
                initiation.decapsulation_key = DecapsulationKey::from_seed(&[0; 64]);
            }
            let (secrets, _) = initiation.finish(&response.reply).unwrap();
            [secrets.sending == response.secrets.receiving, secrets.receiving == response.secrets.sending]
        };
        assert_eq!(run_handshake(true), [true; 2]);
        assert_eq!(run_handshake(false), [false; 2]);
    }
}
