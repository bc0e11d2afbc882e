//! Answers the status requests and manifest pushes of administrators and monitors, with the messages of a relay.

use blindrelay_proto::{Now, Role, StreamId, TrustError};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Admission, Hello, Message, PROOF_CONTEXT, RelayStatus};
use blindrelay_transport::LinkId;

use super::{ChannelFault, ChannelStatus, DistributorNode};

impl DistributorNode {
    /// Records which nodes the driver's own probes do not reach. A distributor without a channel has no link to them.
    pub fn set_idle_fault(&mut self, fault: Option<ChannelFault>) {
        self.idle_fault = fault;
    }

    /// Returns the worst fault of any channel, or that of [`set_idle_fault`](Self::set_idle_fault) without a channel.
    pub fn get_fault(&self, now: Now) -> Option<ChannelFault> {
        self.list_channels(now).iter().map(|status| status.fault).max().unwrap_or(self.idle_fault)
    }

    /// Processes a `message` on a `link` that is not a publisher's. An error names the reason to close it.
    pub(super) fn handle_monitor_message(
        &mut self,
        now: Now,
        link: LinkId,
        message: Message,
    ) -> Result<(), &'static str> {
        match (message, self.monitors.get(&link)) {
            (Message::Hello(hello), None) => {
                if let Err(error) = self.verify_monitor(now, link, &hello) {
                    self.listener.send(link, &Message::create_refusal(error.into()));
                    return Err("refused_untrusted");
                }
                self.monitors.insert(link, hello.stream);
                self.listener.set_authorized(link);
                self.listener.send(link, &Message::Welcome { manifest: self.config.trust.manifest_id() });
                self.listener.send_missing_manifests(link, &self.config.trust, hello.manifest);
            }
            (Message::StatusRequest { .. }, Some(&channel)) => {
                let status = Box::new(self.get_status(now, channel));
                self.listener.send(link, &Message::Status { status, viewers: Default::default() });
            }
            (Message::Manifest(manifest), Some(_)) => {
                if self.config.trust.update_manifest(manifest, now.wall).map_err(|_| "invalid_manifest")? {
                    self.share_trust();
                }
            }
            _ => return Err("unexpected_message"),
        }
        Ok(())
    }

    fn verify_monitor(&self, now: Now, link: LinkId, hello: &Hello) -> Result<(), TrustError> {
        let Admission::Credential(signed) = &hello.admission else { return Err(TrustError::Unauthorized) };
        let credential = self.config.trust.verify_credential(signed, now.wall)?;
        let binding = self.listener.get_channel_binding(link).ok_or(TrustError::Unauthorized)?;
        if !matches!(credential.role, Role::Administrator | Role::Monitor) {
            return Err(TrustError::Unauthorized);
        }
        let is_proven = credential.identity.signing.verify(PROOF_CONTEXT, &[&binding], &hello.proof);
        is_proven.then_some(()).ok_or(TrustError::InvalidSignature)
    }

    fn get_status(&self, now: Now, channel: StreamId) -> RelayStatus {
        let channels = self.list_channels(now);
        let count_sessions = |status: &ChannelStatus| status.audience.session_count as u64;
        RelayStatus {
            manifest: self.config.trust.manifest_id(),
            stored_manifest: self.stored_manifest,
            worker_count: 1,
            viewer_count: channels.iter().map(count_sessions).sum(),
            stream_viewer_count: channels.iter().filter(|status| status.channel == channel).map(count_sessions).sum(),
            is_stalled: self.get_fault(now).is_some(),
            ..RelayStatus::default()
        }
    }
}
