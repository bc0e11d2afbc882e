//! Compiles the SDK's examples, and names the types of its signatures, with only `blindrelay-client` and Tokio.
//!
//! The client crate's own tests and examples cannot show that, because they see all of its dependencies.

#![cfg(test)]
#![allow(dead_code, reason = "compilation is the check")]

#[path = "../../client/examples/admin.rs"]
mod admin;
#[path = "../../client/examples/call.rs"]
mod call;
#[path = "../../client/examples/publish.rs"]
mod publish;
#[path = "../../client/examples/watch.rs"]
mod watch;

use blindrelay_client::admin::{
    AdminError, ChannelAdmin, ChannelError, ClusterStatus, IssueKind, RelayReport, RosterReport, Subscriber,
    SyncPolicy, TicketSink, apply_issue, apply_plan, apply_removal, list_subscribers, plan_import, plan_issue,
    plan_removal, plan_sync,
};
use blindrelay_client::low_level::e2ee::{HandshakeJob, HandshakeResult};
use blindrelay_client::node::PublisherNode;
use blindrelay_client::{
    Admin, Bytes, Counters, Error, Frame, FrameDescription, Now, OutgoingFrame, Position, Publisher, PublisherStatus,
    ReceivedFrame, Rendition, SenderStats, StreamId, Track, Trust, UnixTime, Viewer, ViewerEvent,
};

async fn name_publisher_types(publisher: &Publisher) -> Result<(SenderStats, PublisherStatus, Trust), Error> {
    let mut frame = OutgoingFrame::from(Frame { track: Track::Video, is_keyframe: true, payload: Bytes::new() });
    frame.description = FrameDescription { presentation_time_us: Some(0), codec_parameters: Bytes::new() };
    publisher.send_renditions(vec![frame], None).await?;
    Ok((publisher.get_stats().await?, publisher.get_status().await?, publisher.get_trust()))
}

async fn name_viewer_types(viewer: &Viewer) -> Result<(Option<Position>, Vec<Rendition>, Counters), Error> {
    let position = match viewer.next_event().await {
        Some(ViewerEvent::Frame(ReceivedFrame { position, .. })) => Some(position),
        _ => None,
    };
    Ok((position, viewer.get_renditions().await?, viewer.get_counters().await?))
}

async fn name_admin_types(admin: &Admin) -> Result<(Vec<RelayReport>, Vec<RosterReport>), AdminError> {
    let channel: StreamId = admin.get_channel("briefing");
    let ClusterStatus { relays, roster } = admin.get_status(Some(channel)).await?;
    Ok((relays, roster))
}

/// A server runs these operations on any of its threads.
fn create_channel_future(
    channel: &ChannelAdmin<'_>,
    member: &Subscriber,
    expiry: UnixTime,
    sink: impl TicketSink + Clone,
) -> impl Future<Output = Result<(), ChannelError>> + Send {
    let members = [member];
    async move {
        let plan = plan_sync(channel, &members, SyncPolicy::default()).await?;
        apply_plan(channel, &plan, expiry, sink.clone()).await?;
        plan_import(channel, &members, false).await?;
        apply_issue(channel, &plan_issue(channel, member, IssueKind::Reissue).await?, expiry, sink).await?;
        apply_removal(channel, &plan_removal(channel, vec![member.name.clone()], false).await?).await?;
        list_subscribers(channel).await.map(drop)
    }
}

fn name_driver_types(node: &mut PublisherNode, now: Now) -> Option<()> {
    let job: HandshakeJob = node.poll_job()?;
    let result: HandshakeResult = job.run();
    node.handle_job_result(now, result);
    Some(())
}
