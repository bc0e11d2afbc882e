//! Records the 1-RTT state of a quinn-proto connection, so that [`Established`](super::established::Established) can continue it.
//!
//! quinn-proto has no interface for this, so the types here wrap its public `crypto` traits and watch each packet, and
//! rustls's key log supplies the secrets. That depends on how the library calls them, which is why its version is pinned.
//! See `journal/quic-sender.md`.

use std::any::Any;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::BytesMut;
use quinn_proto::crypto::rustls::QuicServerConfig;
use quinn_proto::crypto::{self, CryptoError, HeaderKey, KeyPair, Keys, PacketKey, Session};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{Connection, ConnectionId, Side, TransportError};

use super::established::{Handoff, KeyHandoff, PeerIds, ReceiveWindow, TrafficSecret};
use crate::frame::{Frame, read_frame};

/// The labels of the server's and the client's first 1-RTT secret.
const SECRET_LABELS: [&str; 2] = ["SERVER_TRAFFIC_SECRET_0", "CLIENT_TRAFFIC_SECRET_0"];
/// The handoff derives every generation of keys up to the current one, so a client must not make that long.
const MAX_GENERATION: usize = 64;

/// In the order of `SECRET_LABELS`.
type Secrets = [Option<TrafficSecret>; 2];

/// Holds the secrets that a session derives until the same call returns. An endpoint runs one session at a time.
#[derive(Default)]
struct SecretSlot(Mutex<Secrets>);

impl std::fmt::Debug for SecretSlot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SecretSlot")
    }
}

impl rustls::KeyLog for SecretSlot {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        if let Some(index) = SECRET_LABELS.iter().position(|other| *other == label) {
            self.0.lock().unwrap_or_else(PoisonError::into_inner)[index] = TrafficSecret::from_bytes(secret);
        }
    }

    fn will_log(&self, label: &str) -> bool {
        SECRET_LABELS.contains(&label)
    }
}

struct State {
    tls: Box<dyn Session>,
    secret_slot: Arc<SecretSlot>,
    secrets: Secrets,
    has_handshake_keys: bool,
    /// How many generations of 1-RTT keys quinn-proto has been given.
    generation_count: usize,
    /// The newest generation that has protected a packet, and the least number of the client's packets in it.
    generation: usize,
    first_received_number: Option<u64>,
    first_sent_number: u64,
    next_number: u64,
    window: ReceiveWindow,
    peer_ids: PeerIds,
}

impl State {
    fn record_generation(&mut self, generation: usize) {
        if generation > self.generation {
            (self.generation, self.first_received_number) = (generation, None);
            self.first_sent_number = self.next_number;
        }
    }
}

/// The recorded state of one connection.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<State>>);

impl Recorder {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Ends `connection` without a packet, and returns its state.
    ///
    /// Each of quinn-proto's 1-RTT keys holds a clone of the recorder. This succeeds only without any clone, so no
    /// packet number can be used by two senders.
    pub fn take_handoff(self, connection: Connection) -> Option<Handoff> {
        drop(connection);
        let state = Arc::into_inner(self.0)?.into_inner().ok()?;
        let [local_secret, remote_secret] = state.secrets;
        let keys = KeyHandoff {
            local_secret: local_secret?,
            remote_secret: remote_secret?,
            generation: state.generation,
            first_received_number: state.first_received_number,
            first_sent_number: state.first_sent_number,
            next_number: state.next_number,
        };
        let mut parameters = Vec::new();
        state.tls.transport_parameters().ok()??.write(&mut parameters);
        let is_recent = keys.generation <= MAX_GENERATION;
        is_recent.then_some(Handoff { keys, window: state.window, peer_ids: state.peer_ids, parameters })
    }

    fn wrap_packet_keys(&self, keys: KeyPair<Box<dyn PacketKey>>) -> KeyPair<Box<dyn PacketKey>> {
        let mut state = self.lock_state();
        state.generation_count += 1;
        let generation = state.generation_count - 1;
        let wrap_key = |key| Box::new(RecordingPacketKey { key, generation, recorder: self.clone() });
        KeyPair { local: wrap_key(keys.local), remote: wrap_key(keys.remote) }
    }
}

/// Gives each TLS session of one endpoint a [`Recorder`].
pub struct RecordingConfig {
    inner: Arc<QuicServerConfig>,
    secret_slot: Arc<SecretSlot>,
    latest_recorder: Mutex<Option<Recorder>>,
}

impl RecordingConfig {
    /// The only cipher suite of `tls` is TLS_AES_128_GCM_SHA256.
    pub fn new(mut tls: rustls::ServerConfig) -> Self {
        let secret_slot = Arc::new(SecretSlot::default());
        tls.key_log = secret_slot.clone();
        let inner = Arc::new(QuicServerConfig::try_from(tls).expect("the provider has QUIC's initial cipher suite"));
        Self { inner, secret_slot, latest_recorder: Mutex::new(None) }
    }

    /// Returns the recorder of the latest call of `Endpoint::accept`, if that has started a session.
    pub fn take_recorder(&self) -> Option<Recorder> {
        self.latest_recorder.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

impl crypto::ServerConfig for RecordingConfig {
    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, crypto::UnsupportedVersion> {
        self.inner.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.inner.retry_tag(version, id, packet)
    }

    fn start_session(self: Arc<Self>, version: u32, parameters: &TransportParameters) -> Box<dyn Session> {
        let recorder = Recorder(Arc::new(Mutex::new(State {
            tls: self.inner.clone().start_session(version, parameters),
            secret_slot: self.secret_slot.clone(),
            secrets: Secrets::default(),
            has_handshake_keys: false,
            generation_count: 0,
            generation: 0,
            first_received_number: None,
            first_sent_number: 0,
            next_number: 0,
            window: ReceiveWindow::default(),
            peer_ids: PeerIds::default(),
        })));
        *self.latest_recorder.lock().unwrap_or_else(PoisonError::into_inner) = Some(recorder.clone());
        Box::new(recorder)
    }
}

impl Session for Recorder {
    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.lock_state().tls.initial_keys(id, side)
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.lock_state().tls.handshake_data()
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.lock_state().tls.peer_identity()
    }

    /// 0-RTT packets would share the numbers of 1-RTT packets without being recorded.
    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn early_data_accepted(&self) -> Option<bool> {
        None
    }

    fn is_handshaking(&self) -> bool {
        self.lock_state().tls.is_handshaking()
    }

    fn read_handshake(&mut self, input: &[u8]) -> Result<bool, TransportError> {
        let mut state = self.lock_state();
        let result = state.tls.read_handshake(input);
        let secrets = std::mem::take(&mut *state.secret_slot.0.lock().unwrap_or_else(PoisonError::into_inner));
        if secrets.iter().any(Option::is_some) {
            state.secrets = secrets;
        }
        result
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.lock_state().tls.transport_parameters()
    }

    fn write_handshake(&mut self, output: &mut Vec<u8>) -> Option<Keys> {
        let keys = self.lock_state().tls.write_handshake(output)?;
        let is_one_rtt = std::mem::replace(&mut self.lock_state().has_handshake_keys, true);
        Some(if is_one_rtt { Keys { packet: self.wrap_packet_keys(keys.packet), ..keys } } else { keys })
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        let keys = self.lock_state().tls.next_1rtt_keys()?;
        Some(self.wrap_packet_keys(keys))
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.lock_state().tls.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), crypto::ExportKeyingMaterialError> {
        self.lock_state().tls.export_keying_material(output, label, context)
    }
}

struct RecordingPacketKey {
    key: Box<dyn PacketKey>,
    generation: usize,
    recorder: Recorder,
}

impl PacketKey for RecordingPacketKey {
    fn encrypt(&self, number: u64, packet: &mut [u8], header_length: usize) {
        let mut state = self.recorder.lock_state();
        state.record_generation(self.generation);
        state.next_number = state.next_number.max(number + 1);
        let number_length = 1 + usize::from(packet[0] & 3);
        state.peer_ids.record_use(&packet[1..header_length - number_length]);
        self.key.encrypt(number, packet, header_length);
    }

    fn decrypt(&self, number: u64, header: &[u8], payload: &mut BytesMut) -> Result<(), CryptoError> {
        self.key.decrypt(number, header, payload)?;
        let mut state = self.recorder.lock_state();
        // quinn-proto discards 1-RTT packets until the handshake is complete.
        if state.tls.is_handshaking() || !state.window.insert_number(number) {
            return Ok(());
        }
        state.record_generation(self.generation);
        if self.generation == state.generation {
            state.first_received_number = Some(state.first_received_number.unwrap_or(number).min(number));
        }
        let mut frames = &payload[..];
        while let Some(frame) = read_frame(&mut frames) {
            if let Frame::NewConnectionId(frame) = frame {
                state.peer_ids.record_offer(frame);
            }
        }
        Ok(())
    }

    fn tag_len(&self) -> usize {
        self.key.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.key.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        self.key.integrity_limit()
    }
}
