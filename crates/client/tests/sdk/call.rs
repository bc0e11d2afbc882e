use std::time::Duration;

use blindrelay_client::store::{InviteEntry, create_invite};
use blindrelay_client::{Call, CallEnd, CallEvent, CallState, Error, Invite, SafetyCode, SealError};
use blindrelay_proto::{Entropy, Role};

use crate::cluster::{Cluster, get_expiry, get_loopback_options};
use crate::{build_frame, get_lossy_options, run_while_sending, verify_frame, wait_for_event};

/// Returns a reporter that accepts no invite yet, and an invite of that reporter.
pub fn start_reporter(cluster: &Cluster) -> (Call, Invite, InviteEntry) {
    let signer = cluster.issue_signer(Role::Reporter);
    let (invite, entry) = create_invite(&signer, &cluster.trust, get_expiry(), &mut Entropy::from_system());
    (Call::listen(signer, cluster.trust.clone(), [], &get_loopback_options()).unwrap(), invite, entry)
}

pub async fn wait_for_safety_code(party: &Call) -> SafetyCode {
    wait_for_event!(party, CallEvent::State(CallState::Connected { safety_code, .. }) => safety_code)
}

async fn transfer_frames(sender: &Call, receiver: &Call) {
    let body = async {
        let mut last_index = None;
        for _ in 0..50 {
            let index = wait_for_event!(receiver, CallEvent::Frame(received) => verify_frame(&received.frame));
            assert!(last_index.replace(index) < Some(index));
        }
    };
    run_while_sending(async |frame| sender.send_frame(frame).await, Duration::from_millis(10), body).await;
}

#[tokio::test]
async fn reporter_takes_consecutive_calls_with_media_in_both_directions() {
    let cluster = Cluster::start();
    let (reporter, invite, entry) = start_reporter(&cluster);
    assert!(matches!(reporter.send_frame(build_frame(0)).await, Err(Error::Seal(SealError::Paused))));
    reporter.set_invites([entry]).await.unwrap();
    for options in [get_loopback_options(), get_lossy_options()] {
        let source = Call::dial(invite.clone(), &options).unwrap();
        assert_eq!(wait_for_safety_code(&source).await, wait_for_safety_code(&reporter).await);
        tokio::join!(transfer_frames(&source, &reporter), transfer_frames(&reporter, &source));
        source.request_keyframe().await.unwrap();
        wait_for_event!(reporter, CallEvent::KeyframeRequested);
        drop(source);
        wait_for_event!(reporter, CallEvent::State(CallState::Ended(CallEnd::Session(_))));
        wait_for_event!(reporter, CallEvent::State(CallState::Waiting));
    }
}

#[tokio::test]
async fn revoking_the_invite_ends_the_call() {
    let cluster = Cluster::start();
    let (reporter, invite, entry) = start_reporter(&cluster);
    reporter.set_invites([entry]).await.unwrap();
    let source = Call::dial(invite, &get_loopback_options()).unwrap();
    tokio::join!(wait_for_safety_code(&source), wait_for_safety_code(&reporter));
    reporter.set_invites([]).await.unwrap();
    wait_for_event!(source, CallEvent::State(CallState::Ended(CallEnd::Session(_))));
    assert!(source.next_event().await.is_none());
}
