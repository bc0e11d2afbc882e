//! Titles, captions, questions and the audience's totals, through real relays and distributors.

mod network;
mod offers;
mod questions;

use std::time::Duration;

use blindrelay_client::node::audience::{BroadcastInfo, Caption};
use blindrelay_client::node::{PublisherEvent, UplinkHealth, ViewerEvent, ViewerState};
use blindrelay_proto::{Track, UnixTime};

use self::network::{Network, Viewer};

fn list_captions(viewer: &Viewer) -> Vec<Caption> {
    viewer.filter_events(|event| if let ViewerEvent::Caption(caption) = event { Some(caption.clone()) } else { None })
}

fn list_states(viewer: &Viewer) -> Vec<ViewerState> {
    viewer.filter_events(|event| if let ViewerEvent::State(state) = event { Some(*state) } else { None })
}

#[test]
fn waiting_viewer_gets_the_title_and_no_frame() {
    for distributor_count in [0, 1] {
        let mut network = Network::start(distributor_count);
        network.edit_info(|info| (info.title, info.start_time) = ("Budget\nbriefing".into(), Some(UnixTime(900))));
        network.run_for(20);
        network.add_viewer(0);
        network.run_for(15);
        let viewer = &network.viewers[0];
        let infos = viewer.filter_events(|it| if let ViewerEvent::Info(info) = it { Some(info.clone()) } else { None });
        assert_eq!(infos, [network.publisher.info().clone()]);
        assert_eq!((&*infos[0].title, infos[0].start_time), ("Budget briefing", Some(UnixTime(900))));
        assert_eq!(list_states(viewer), [ViewerState::Connecting, ViewerState::Paused]);
        assert!(
            !viewer
                .events
                .iter()
                .any(|it| matches!(it, ViewerEvent::Frame(_) | ViewerEvent::Gap { .. } | ViewerEvent::Failover { .. }))
        );
        assert_eq!(network.publisher.get_input_stats(), Default::default());
    }
}

#[test]
fn info_is_cleared_when_the_next_publisher_has_none() {
    let mut network = Network::start_with_questions(0, 1);
    network.restart_publisher(network.deployment.issue_publisher(0));
    network.run_for(8);
    assert_eq!(*network.viewers[0].node.info(), BroadcastInfo::default());
}

#[test]
fn info_of_an_earlier_broadcast_is_cleared_before_the_first_frame_of_the_next() {
    for (has_ended, timeout_s) in [(true, 2), (false, 10)] {
        let mut network = Network::start_with_questions(0, 1);
        network.tracks.clear();
        if has_ended {
            network.publisher.stop(network.now);
        }
        network.run_for(6);
        assert!(network.viewers[0].node.info().accepts_questions);
        network.restart_publisher(network.deployment.issue_publisher(0));
        network.run_for(timeout_s);
        assert_eq!(*network.viewers[0].node.info(), BroadcastInfo::default(), "has_ended = {has_ended}");
    }
}

#[test]
fn start_time_is_withdrawn_when_a_broadcast_that_has_started_pauses() {
    let mut network = Network::start_with_questions(0, 1);
    for expected in [Some(UnixTime(900)), None, None] {
        network.edit_info(|info| info.start_time = Some(UnixTime(900)));
        network.run_for(3);
        assert_eq!(network.viewers[0].node.info().start_time, expected);
        network.tracks.clear();
    }
}

#[test]
fn outage_does_not_change_the_info() {
    let mut network = Network::start_with_questions(0, 1);
    for duration_ms in [6300, 6500, 6700] {
        network.run_outage(Some(0), duration_ms);
        network.run_for(8);
    }
    let infos =
        network.viewers[0].filter_events(|it| if let ViewerEvent::Info(info) = it { Some(info.clone()) } else { None });
    assert_eq!(infos, [network.publisher.info().clone()]);
}

#[test]
fn long_caption_arrives_once_beside_many_short_ones() {
    let mut network = Network::start_with_questions(0, 1);
    for duration_s in [300].into_iter().chain([1; 120]) {
        network.publisher.send_caption(network.now, Caption::new("Text", Duration::from_secs(duration_s))).unwrap();
        network.run_for(1);
    }
    assert_eq!(list_captions(&network.viewers[0]).len(), 121);
}

#[test]
fn caption_counts_as_sent_only_if_a_relay_confirms_it() {
    for (duration_s, outage_ms, is_sent) in [(3, 0, true), (3, 15_000, false), (60, 15_000, true)] {
        let mut network = Network::start_with_questions(0, 1);
        let id =
            network.publisher.send_caption(network.now, Caption::new("Text", Duration::from_secs(duration_s))).unwrap();
        network.run_outage(None, outage_ms);
        network.run_for(15);
        let is_outcome =
            |event: &_| matches!(event, PublisherEvent::CaptionSent { .. } | PublisherEvent::CaptionExpired { .. });
        let outcomes = Vec::from_iter(std::iter::from_fn(|| network.publisher.poll_event()).filter(is_outcome));
        assert_eq!(
            outcomes,
            [if is_sent { PublisherEvent::CaptionSent { id } } else { PublisherEvent::CaptionExpired { id } }]
        );
        assert_eq!(list_captions(&network.viewers[0]).len(), usize::from(is_sent));
    }
}

#[test]
fn captions_arrive_once_and_change_no_frame_or_total() {
    for tracks in [vec![Track::Audio, Track::Video], vec![Track::Video]] {
        let mut network = Network::start(0);
        network.run_for(3);
        network.add_viewer(0);
        // The first picture is a keyframe.
        network.run_for_ms(1990);
        network.tracks = tracks.clone();
        network.run_for_ms(3010);
        let start_time_us = network.now.instant.as_micros();
        let texts = ["1", "2", "3", "4", "5", "lasting"];
        for (text, duration_s) in texts.into_iter().zip([1, 1, 1, 1, 1, 8]) {
            network.publisher.send_caption(network.now, Caption::new(text, Duration::from_secs(duration_s))).unwrap();
        }
        network.run_for(3);
        network.add_viewer(1);
        network.run_for(8);
        network.tracks.clear();
        network.run_for(2);

        let [first, joiner] = [0, 1].map(|index| list_captions(&network.viewers[index]));
        assert_eq!(Vec::from_iter(first.iter().map(|caption| &caption.text)), texts);
        assert_eq!((first[5].start_time_us, first[5].duration), (Some(start_time_us), Duration::from_secs(8)));
        assert_eq!(joiner.last(), first.last());
        let viewer = &network.viewers[0];
        let frames =
            viewer.filter_events(|it| if let ViewerEvent::Frame(it) = it { Some(it.frame.clone()) } else { None });
        assert!(frames.iter().all(|frame| tracks.contains(&frame.track) && frame.payload.len() % 100 == 0));
        assert!(!viewer.events.iter().any(|it| matches!(it, ViewerEvent::Gap { .. })), "tracks = {tracks:?}");
        assert_eq!(list_states(viewer)[2..], [ViewerState::Playing, ViewerState::Paused]);
        let stats = network.publisher.get_input_stats();
        let expected_count = (14 * 25 + 1) * (tracks.len() as u64 + 1);
        assert_eq!([stats.frame_count, stats.delivered_frame_count], [expected_count; 2]);
    }
}

#[test]
fn relays_add_up_the_viewers_by_rendition() {
    let mut network = Network::start(0);
    network.tracks = vec![Track::Audio, Track::Video];
    network.publisher.enable_audience_summary();
    network.run_for(3);
    (0..12).for_each(|subscriber| network.add_viewer(subscriber));
    for (index, rendition) in [(0, 0), (1, 1), (2, 1)] {
        network.viewers[index].node.set_max_rendition(Some(rendition));
    }
    network.run_for(12);
    let relays = std::collections::BTreeSet::from_iter(network.viewers.iter().map(|viewer| viewer.node.get_relay()));
    assert!(relays.len() > 1, "no relay adds up another");
    let get_counts = |network: &Network| {
        let summary = network.publisher.get_status(network.now).audience_summary.unwrap();
        (summary.viewer_count, summary.stalled_count, summary.rendition_counts[..3].to_vec())
    };
    assert_eq!(get_counts(&network), (12, 0, vec![1, 2, 9]));
    assert_eq!(network.publisher.get_status(network.now).uplink.unwrap().health, UplinkHealth::Good);
    network.stopped_viewer = Some(3);
    network.viewers[4].node.leave(network.now);
    network.run_for(6);
    assert_eq!(get_counts(&network), (11, 1, vec![1, 2, 7]));
}

#[test]
fn successor_repeats_no_caption_that_is_still_shown() {
    let mut network = Network::start_with_questions(0, 1);
    let send_captions = |network: &mut Network, cues: &[(&str, u64, u64)]| {
        for &(text, start_s, duration_s) in cues {
            let mut caption = Caption::new(text, Duration::from_secs(duration_s));
            caption.start_time_us = Some(start_s * 1_000_000);
            network.publisher.send_caption(network.now, caption).unwrap();
        }
        network.run_for(4);
    };
    send_captions(&mut network, &[("Ended", 1, 1), ("Shown", 2, 20), ("Yes", 3, 20)]);
    network.restart_publisher(network.deployment.issue_publisher(0));
    send_captions(&mut network, &[("Ended", 1, 1), ("Shown", 2, 20), ("Shown", 2, 20), ("Yes", 7, 20)]);
    let texts = Vec::from_iter(list_captions(&network.viewers[0]).into_iter().map(|caption| caption.text));
    assert_eq!(texts, ["Ended", "Shown", "Yes", "Ended", "Shown", "Yes"]);
}

/// The first cue has ended over 1 s ago, so a standby would no longer send it.
#[test]
fn successor_may_send_a_new_undated_cue_with_the_text_of_an_ended_one() {
    let mut network = Network::start_with_questions(0, 1);
    network.tracks.clear();
    network.run_for(2);
    let caption = Caption::new("Yes", Duration::from_secs(2));
    network.publisher.send_caption(network.now, caption.clone()).unwrap();
    network.run_for_ms(3100);
    network.restart_publisher(network.deployment.issue_publisher(0));
    network.publisher.send_caption(network.now, caption.clone()).unwrap();
    network.run_for(3);
    assert_eq!(list_captions(&network.viewers[0]), [caption.clone(), caption]);
}

#[test]
fn successor_repeats_none_of_a_full_queue_of_captions() {
    let mut network = Network::start_with_questions(0, 1);
    for _ in 0..2 {
        for index in 0..64 {
            let mut caption = Caption::new(index.to_string(), Duration::from_secs(60));
            caption.start_time_us = Some(0);
            network.publisher.send_caption(network.now, caption).unwrap();
        }
        network.run_for(4);
        network.restart_publisher(network.deployment.issue_publisher(0));
    }
    assert_eq!(list_captions(&network.viewers[0]).len(), 64);
}

#[test]
fn captions_after_the_last_frame_arrive_or_expire_at_the_end() {
    for is_paused in [false, true] {
        let mut network = Network::start_with_questions(0, 1);
        if is_paused {
            network.cut_publisher_from_roster();
            network.run_for(3);
        }
        for _ in 0..10 {
            network.publisher.send_caption(network.now, Caption::new("Text", Duration::from_secs(60))).unwrap();
        }
        network.tracks.clear();
        network.run_for_ms(50);
        network.publisher.stop(network.now);
        network.run_for(3);
        let events = std::iter::from_fn(|| network.publisher.poll_event());
        let expired_count = events.filter(|it| matches!(it, PublisherEvent::CaptionExpired { .. })).count();
        let expected_counts = if is_paused { (0, 10) } else { (10, 0) };
        assert_eq!((list_captions(&network.viewers[0]).len(), expired_count), expected_counts);
    }
}
