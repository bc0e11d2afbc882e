//! Collects the broadcast bundles of one turn, so that one batch verifies their signatures.
//!
//! With many small streams, signatures are half of a worker's cost. A queued bundle has no effect until it is verified (I5).

use blindrelay_proto::Now;
use blindrelay_proto::identity::UnverifiedSignature;
use blindrelay_transport::LinkId;
use bytes::Bytes;

use super::{RelayNode, Service, StreamKey};

/// A longer batch saves no more for each signature.
const MAX_QUEUED_COUNT: usize = 16;
/// A shorter batch saves less than it costs to hash the bundles again if it fails.
const MIN_BATCH_COUNT: usize = 3;

pub(super) struct QueuedBundle {
    stream: StreamKey,
    link: LinkId,
    bytes: Bytes,
}

impl RelayNode {
    /// Queues the bundle `bytes` of the broadcast `stream`. The queue must be processed before any other event.
    pub(super) fn queue_bundle(&mut self, now: Now, stream: StreamKey, link: LinkId, bytes: Bytes) {
        self.queued_bundles.push(QueuedBundle { stream, link, bytes });
        if self.queued_bundles.len() == MAX_QUEUED_COUNT {
            self.process_queued_bundles(now);
        }
    }

    /// Passes the queued bundles to their broadcasts. If the batch fails, each broadcast verifies its own.
    pub(super) fn process_queued_bundles(&mut self, now: Now) {
        if self.queued_bundles.is_empty() {
            return;
        }
        let bundles = std::mem::take(&mut self.queued_bundles);
        let prepare_verification = |bundle: &QueuedBundle| match &self.streams.get(&bundle.stream)?.service {
            Service::Broadcast(broadcast) if bundles.len() >= MIN_BATCH_COUNT => {
                broadcast.prepare_verification(bundle.link, &bundle.bytes)
            }
            _ => None,
        };
        let signatures: Vec<_> = bundles.iter().map(prepare_verification).collect();
        let batch: Vec<_> = signatures.iter().flatten().copied().collect();
        let is_batch_valid = !batch.is_empty() && UnverifiedSignature::verify_batch(&batch);
        if !batch.is_empty() && !is_batch_valid {
            self.endpoint.counters_mut().increment("signature_batch_failed");
        }
        for (QueuedBundle { stream, link, bytes }, signature) in bundles.into_iter().zip(signatures) {
            self.update_stream(now, stream, |service, context| match service {
                Service::Broadcast(broadcast) if is_batch_valid && signature.is_some() => {
                    broadcast.handle_verified_bundle(context, link, &bytes)
                }
                Service::Broadcast(broadcast) => broadcast.handle_bundle(context, link, &bytes),
                Service::Line(_) => {}
            });
        }
    }
}
