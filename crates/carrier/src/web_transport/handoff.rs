//! Records the 1-RTT state of a quinn-proto connection, so that [`Established`](super::established::Established) can continue it.
//!
//! quinn-proto has no interface for this, so the types here wrap its public `crypto` traits and watch each packet.
//! That depends on how the library calls them, which is why its version is pinned. See `journal/quic-sender.md`.

use std::any::Any;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::BytesMut;
use quinn_proto::crypto::{self, CryptoError, HeaderKey, KeyPair, Keys, PacketKey, Session};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{Connection, ConnectionId, Side, TransportError};

use super::established::{Handoff, KeyHandoff, PeerIds, ReceiveWindow};
use crate::frame::{Frame, read_frame};

type SharedKeys<K> = KeyPair<Arc<Box<K>>>;

fn share_keys<K: ?Sized>(keys: KeyPair<Box<K>>) -> (SharedKeys<K>, SharedKeys<K>) {
    let (local, remote) = (Arc::new(keys.local), Arc::new(keys.remote));
    (KeyPair { local: local.clone(), remote: remote.clone() }, KeyPair { local, remote })
}

/// Returns `None` if quinn-proto still holds one of `keys`.
fn take_keys<K: ?Sized>(keys: SharedKeys<K>) -> Option<KeyPair<Box<K>>> {
    Some(KeyPair { local: Arc::into_inner(keys.local)?, remote: Arc::into_inner(keys.remote)? })
}

struct State {
    tls: Box<dyn Session>,
    /// Those of the Handshake space, and then those of 1-RTT.
    header_keys: Option<SharedKeys<dyn HeaderKey>>,
    /// The newest generations of 1-RTT keys, and how many there have been.
    packet_keys: Vec<SharedKeys<dyn PacketKey>>,
    generation_count: usize,
    /// The newest generation that has protected a packet, and the least number of the client's packets in it.
    generation: usize,
    first_received_number: Option<u64>,
    next_number: u64,
    window: ReceiveWindow,
    peer_ids: PeerIds,
}

impl State {
    fn record_generation(&mut self, generation: usize) {
        if generation > self.generation {
            (self.generation, self.first_received_number) = (generation, None);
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
    /// This succeeds only as the sole owner of every key, so no packet number can be used by two senders.
    pub fn take_handoff(self, connection: Connection) -> Option<Handoff> {
        drop(connection);
        let mut state = Arc::into_inner(self.0)?.into_inner().ok()?;
        let index = (state.packet_keys.len() + state.generation).checked_sub(state.generation_count)?;
        let mut newer_keys = state.packet_keys.split_off(index).into_iter().map(take_keys);
        let keys = KeyHandoff {
            header_keys: take_keys(state.header_keys?)?,
            previous_key: state.packet_keys.pop().and_then(take_keys).map(|keys| keys.remote),
            keys: newer_keys.next()??,
            next_keys: newer_keys.collect::<Option<_>>()?,
            tls: state.tls,
            key_phase: state.generation % 2 == 1,
            first_received_number: state.first_received_number,
            next_number: state.next_number,
        };
        Some(Handoff { keys, window: state.window, peer_ids: state.peer_ids })
    }

    fn wrap_packet_keys(&self, keys: KeyPair<Box<dyn PacketKey>>) -> KeyPair<Box<dyn PacketKey>> {
        /// The previous and the current generation, one that quinn-proto may have started without a packet, and the next.
        const MAX_GENERATION_COUNT: usize = 4;
        let (recorded_keys, keys) = share_keys(keys);
        let mut state = self.lock_state();
        if state.packet_keys.len() == MAX_GENERATION_COUNT {
            state.packet_keys.remove(0);
        }
        state.packet_keys.push(recorded_keys);
        state.generation_count += 1;
        let generation = state.generation_count - 1;
        let wrap_key = |key| Box::new(RecordingPacketKey { key, generation, recorder: self.clone() });
        KeyPair { local: wrap_key(keys.local), remote: wrap_key(keys.remote) }
    }
}

/// Gives each TLS session of one endpoint a [`Recorder`].
pub struct RecordingConfig {
    inner: Arc<dyn crypto::ServerConfig>,
    latest_recorder: Mutex<Option<Recorder>>,
}

impl RecordingConfig {
    pub fn new(inner: Arc<dyn crypto::ServerConfig>) -> Self {
        Self { inner, latest_recorder: Mutex::new(None) }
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
            header_keys: None,
            packet_keys: Vec::new(),
            generation_count: 0,
            generation: 0,
            first_received_number: None,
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
        self.lock_state().tls.read_handshake(input)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.lock_state().tls.transport_parameters()
    }

    fn write_handshake(&mut self, output: &mut Vec<u8>) -> Option<Keys> {
        let keys = self.lock_state().tls.write_handshake(output)?;
        let (recorded_keys, KeyPair { local, remote }) = share_keys(keys.header);
        let is_one_rtt = self.lock_state().header_keys.replace(recorded_keys).is_some();
        Some(Keys {
            header: KeyPair { local: Box::new(SharedHeaderKey(local)), remote: Box::new(SharedHeaderKey(remote)) },
            packet: if is_one_rtt { self.wrap_packet_keys(keys.packet) } else { keys.packet },
        })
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

struct SharedHeaderKey(Arc<Box<dyn HeaderKey>>);

impl HeaderKey for SharedHeaderKey {
    fn decrypt(&self, number_offset: usize, packet: &mut [u8]) {
        self.0.decrypt(number_offset, packet)
    }

    fn encrypt(&self, number_offset: usize, packet: &mut [u8]) {
        self.0.encrypt(number_offset, packet)
    }

    fn sample_size(&self) -> usize {
        self.0.sample_size()
    }
}

struct RecordingPacketKey {
    key: Arc<Box<dyn PacketKey>>,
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
