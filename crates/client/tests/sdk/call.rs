use std::time::Duration;

use blindrelay_client::store::{InviteEntry, create_invite};
use blindrelay_client::{
    AnswerMode, Call, CallChat, CallEnd, CallEvent, CallOptions, CallState, Error, Invite, SafetyCode, SealError,
    SessionEnd,
};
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
async fn pending_text_fails_when_its_call_is_dropped() {
    let cluster = Cluster::start();
    let (reporter, invite, entry) = start_reporter(&cluster);
    reporter.set_invites([entry]).await.unwrap();
    let source = Call::dial(invite, &get_loopback_options()).unwrap();
    tokio::join!(wait_for_safety_code(&source), wait_for_safety_code(&reporter));
    let chat = CallChat::start(source.get_connected_handle(), None, drop).unwrap();
    let delivery = chat.queue_text("Nobody confirms this".to_owned()).await;
    drop(source);
    assert!(tokio::time::timeout(Duration::from_secs(30), delivery).await.unwrap().is_err());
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

#[tokio::test]
async fn reply_to_a_source_that_hung_up_does_not_reach_the_next_one() {
    let cluster = Cluster::start();
    let (reporter, invite, entry) = start_reporter(&cluster);
    reporter.set_invites([entry]).await.unwrap();
    let first_source = Call::dial(invite.clone(), &get_loopback_options()).unwrap();
    let first_handle = reporter.get_handle(wait_for_event!(reporter, CallEvent::Incoming { call, .. } => call));
    tokio::join!(wait_for_safety_code(&first_source), wait_for_safety_code(&reporter));
    first_source.close().await;
    let second_source = Call::dial(invite, &get_loopback_options()).unwrap();
    wait_for_safety_code(&second_source).await;

    assert!(matches!(reporter.send_frame(build_frame(0)).await, Err(Error::Seal(SealError::Paused))));
    reporter.hang_up().await.unwrap();
    wait_for_safety_code(&reporter).await;
    assert!(matches!(first_handle.send_frame(build_frame(1)).await, Err(Error::Seal(SealError::Paused))));
    first_handle.hang_up().await.unwrap();
    reporter.send_frame(build_frame(2)).await.unwrap();
    assert_eq!(wait_for_event!(second_source, CallEvent::Frame(received) => verify_frame(&received.frame)), 2);
}

#[tokio::test]
async fn reporter_declines_one_ringing_call_and_accepts_the_next() {
    let cluster = Cluster::start();
    let signer = cluster.issue_signer(Role::Reporter);
    let (invite, entry) = create_invite(&signer, &cluster.trust, get_expiry(), &mut Entropy::from_system());
    let mut options = CallOptions::from(&get_loopback_options());
    options.answer_mode = AnswerMode::Manual;
    let reporter = Call::listen_with_options(signer, cluster.trust.clone(), [entry.clone()], &options).unwrap();
    for is_accepted in [false, true] {
        let source = Call::dial(invite.clone(), &get_loopback_options()).unwrap();
        let (call, invite_id) = wait_for_event!(reporter, CallEvent::Incoming { call, invite } => (call, invite));
        assert_eq!(invite_id, entry.id);
        wait_for_event!(source, CallEvent::State(CallState::Ringing { .. }));
        let handle = reporter.get_handle(call);
        assert!(source.send_frame(build_frame(0)).await.is_err() && handle.send_frame(build_frame(0)).await.is_err());
        if is_accepted {
            handle.accept().await.unwrap();
            assert_eq!(wait_for_safety_code(&source).await, wait_for_safety_code(&reporter).await);
            transfer_frames(&source, &reporter).await;
        } else {
            handle.hang_up().await.unwrap();
            wait_for_event!(source, CallEvent::State(CallState::Ended(CallEnd::Session(SessionEnd::Declined))));
        }
    }
}

#[tokio::test]
async fn frame_that_directly_precedes_the_close_arrives() {
    let cluster = Cluster::start();
    let (reporter, invite, entry) = start_reporter(&cluster);
    reporter.set_invites([entry]).await.unwrap();
    let source = Call::dial(invite, &get_lossy_options()).unwrap();
    wait_for_safety_code(&source).await;
    source.send_frame(build_frame(7)).await.unwrap();
    source.close().await;
    assert_eq!(wait_for_event!(reporter, CallEvent::Frame(received) => verify_frame(&received.frame)), 7);
}

/// Returns how many frames `party` has received, missed and left unconfirmed at the end of its call.
async fn count_frames_until_end(party: &Call) -> [u64; 3] {
    let mut counts = [0; 3];
    loop {
        match party.next_event().await.unwrap() {
            CallEvent::Frame(_) => counts[0] += 1,
            CallEvent::Gap { frame_count } => counts[1] += frame_count,
            CallEvent::Unconfirmed { frame_count } => counts[2] += frame_count,
            CallEvent::State(CallState::Ended(_)) => return counts,
            _ => {}
        }
    }
}

/// The source's link is too narrow for the reporter's video, so the relay leaves pictures out.
#[tokio::test]
async fn both_parties_count_the_lost_frames_however_the_call_ends() {
    use blindrelay_client::{Frame, Track};

    let cluster = Cluster::start();
    for seed in 0..4 {
        let mut entropy = Entropy::from_seed(seed);
        let (reporter, invite, entry) = start_reporter(&cluster);
        reporter.set_invites([entry]).await.unwrap();
        let mut options = get_loopback_options();
        options.link.bandwidth_kbps = (400 + entropy.generate_u64() % 600) as f64;
        let source = Call::dial(invite, &options).unwrap();
        tokio::join!(wait_for_safety_code(&source), wait_for_safety_code(&reporter));
        let sent_count = 400 + entropy.generate_u64() % 50;
        for index in 0..sent_count {
            let (track, length) = if index < 150 && index % 2 == 0 { (Track::Video, 8000) } else { (Track::Audio, 80) };
            let frame = Frame { track, is_keyframe: index == 0, payload: vec![0; length].into() };
            reporter.send_frame(frame).await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let party = [&source, &reporter][seed as usize % 2];
        if seed < 2 {
            party.hang_up().await.unwrap()
        } else {
            party.close().await
        }
        let [received_count, missing_count, _] = count_frames_until_end(&source).await;
        let [.., unconfirmed_count] = count_frames_until_end(&reporter).await;
        assert!(missing_count > 0, "seed {seed}");
        assert_eq!([missing_count, unconfirmed_count], [sent_count - received_count; 2], "seed {seed}");
    }
}

#[tokio::test]
async fn frames_that_a_slow_reader_loses_are_unconfirmed() {
    let cluster = Cluster::start();
    let (reporter, invite, entry) = start_reporter(&cluster);
    reporter.set_invites([entry]).await.unwrap();
    let source = Call::dial(invite, &get_loopback_options()).unwrap();
    tokio::join!(wait_for_safety_code(&source), wait_for_safety_code(&reporter));
    let mut sent_count = 0;
    while reporter.get_counters().await.unwrap().get("slow_consumer_frame_dropped") < 100 {
        source.send_frame(build_frame(sent_count)).await.unwrap();
        sent_count += 1;
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    source.close().await;
    reporter.close().await;
    let (mut received_count, mut missing_count, mut unconfirmed_count) = (0, 0, 0);
    while let Some(event) = reporter.next_event().await {
        match event {
            CallEvent::Frame(_) => received_count += 1,
            CallEvent::Gap { frame_count } => missing_count += frame_count,
            _ => {}
        }
    }
    while let Some(event) = source.next_event().await {
        if let CallEvent::Unconfirmed { frame_count } = event {
            unconfirmed_count += frame_count;
        }
    }
    assert_eq!(received_count + missing_count, sent_count);
    assert!(missing_count >= 100);
    assert_eq!(unconfirmed_count, missing_count);
}

#[tokio::test]
async fn receipts_follow_the_reader_and_fail_when_it_hangs_up() {
    use blindrelay_client::{Error, TransferId};

    let cluster = Cluster::start();
    let (reporter, invite, entry) = start_reporter(&cluster);
    reporter.set_invites([entry]).await.unwrap();
    let source = Call::dial(invite, &get_lossy_options()).unwrap();
    tokio::join!(wait_for_safety_code(&source), wait_for_safety_code(&reporter));
    let send_frames = async {
        for index in 0..300 {
            source.send_reliable_frame(TransferId(7), build_frame(index)).await.unwrap();
        }
        source.wait_for_receipts().await.unwrap();
    };
    let read_frames = async {
        for index in 0..300 {
            let frame = wait_for_event!(reporter, CallEvent::TransferFrame { transfer: TransferId(7), frame } => frame);
            assert!(source.get_transfer_progress().confirmed_count <= index + 1);
            assert_eq!(verify_frame(&frame.frame), index);
        }
    };
    tokio::join!(send_frames, read_frames);
    assert_eq!(source.get_transfer_progress().confirmed_count, 300);

    source.send_reliable_frame(TransferId(7), build_frame(300)).await.unwrap();
    let (result, ()) = tokio::join!(source.wait_for_receipts(), reporter.close());
    assert!(matches!(result, Err(Error::Undelivered { frame_count: 1 })), "{result:?}");
    source.close().await;
    assert!(matches!(source.wait_for_receipts().await, Err(Error::Undelivered { frame_count: 1 })));
}
