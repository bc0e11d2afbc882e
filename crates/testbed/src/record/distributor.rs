//! Records what an external key distributor held (P1), sealed (P2) and published (P3).

use std::sync::{Arc, Mutex};

use blindrelay_e2ee::KeyLog;
use blindrelay_e2ee::audit::{Fingerprint, Scope, SecretName};
use blindrelay_proto::{KeyUpdate, StreamHeader};

use super::keys::{KeyRecord, NonceRun, lock};
use super::{Recorder, RunTime};

/// What the distributor has reported since its last step.
#[derive(Default)]
struct DistributorLog(Mutex<KeyRecord>);

impl KeyLog for DistributorLog {
    fn log_secret(&self, _scope: Scope, _name: SecretName, secret: &[u8]) {
        let keys = &mut *lock(&self.0);
        keys.secrets.extend(secret.first_chunk());
        keys.distributor_secrets.extend(secret.first_chunk());
    }

    fn log_signal_seal(&self, key_fingerprint: Fingerprint, nonce: [u8; 12]) {
        lock(&self.0).nonce_runs.push(NonceRun::for_signal(key_fingerprint, nonce));
    }

    fn log_key_update(&self, header: &StreamHeader, update: &KeyUpdate) {
        lock(&self.0).distributor_updates.push((RunTime::ZERO, header.clone(), update.bytes().clone()));
    }
}

/// The recorder of one instance of a distributor.
#[derive(Default)]
pub struct DistributorRecorder(Arc<DistributorLog>);

impl DistributorRecorder {
    /// Returns the audit hook to install in the distributor.
    pub fn create_log(&self) -> Arc<dyn KeyLog> {
        self.0.clone()
    }

    /// Records what the distributor has done since the last call, and returns whether there was anything.
    pub fn record_output(&self, recorder: &mut Recorder, now: RunTime) -> bool {
        let mut keys = std::mem::take(&mut *lock(&self.0.0));
        keys.distributor_updates.iter_mut().for_each(|(time, ..)| *time = now);
        let has_output = keys != KeyRecord::default();
        recorder.record.keys.merge(keys);
        has_output
    }
}
