//! A key log that keeps every secret and fails on a repeated key and nonce.

use std::collections::{BTreeSet, HashSet};
use std::sync::Mutex;

use blindrelay_e2ee::KeyLog;
use blindrelay_e2ee::audit::{Fingerprint, Scope, SealRecord, SecretName};

#[derive(Default)]
pub struct Recorder {
    pub secrets: Mutex<BTreeSet<(SecretName, Vec<u8>)>>,
    pub seals: Mutex<Vec<SealRecord>>,
    pub nonces: Mutex<HashSet<(Fingerprint, [u8; 12])>>,
}

impl KeyLog for Recorder {
    fn log_secret(&self, _: Scope, name: SecretName, secret: &[u8]) {
        self.secrets.lock().unwrap().insert((name, secret.to_vec()));
    }

    fn log_seal(&self, _: Scope, record: &SealRecord) {
        self.log_signal_seal(record.key_fingerprint, record.nonce);
        self.seals.lock().unwrap().push(*record);
    }

    fn log_signal_seal(&self, key_fingerprint: Fingerprint, nonce: [u8; 12]) {
        assert!(self.nonces.lock().unwrap().insert((key_fingerprint, nonce)), "a key and nonce were used twice");
    }
}
