//! Titles, captions, questions and the audience's totals between `publish` and `watch`.

use std::io::Write;

use blindrelay_net::process::Signal;
use serde_json::json;

use crate::support::{Cluster, Process, wait_until};

fn create_pipe(cluster: &Cluster, name: &str) {
    nix::unistd::mkfifo(&cluster.get_path(name), nix::sys::stat::Mode::S_IRWXU).unwrap();
}

fn write_pipe(cluster: &Cluster, name: &str, text: &str) {
    std::fs::File::options().write(true).open(cluster.get_path(name)).unwrap().write_all(text.as_bytes()).unwrap();
}

#[track_caller]
fn wait_for_question_state(viewer: &Process, state: &str) {
    viewer.wait_for_stderr(&format!("\"question_state\":\"{state}\""));
}

#[test]
fn editor_receives_shows_and_mutes_through_a_distributor() {
    let mut cluster = Cluster::create(2, 1);
    cluster.start_nodes("--threads 2");
    cluster.add_distributor();
    ["commands", "captions"].iter().for_each(|name| create_pipe(&cluster, name));
    let flags = "--title Budget --start-time 2100-01-01T18:00:00Z --moderation-input commands --captions captions";
    let publisher = cluster.start_publisher(flags);
    let mut asker = cluster.start_viewer("ada", "--ask <b>Why?\u{1b}[2J --captions");
    let other = cluster.start_viewer("bob", "");
    other.wait_for_stderr("\"title\":\"Budget\"");
    assert_eq!(other.get_events("info")[0]["start_time"], "2100-01-01T18:00:00Z");
    publisher.wait_for_stderr("\"viewer_count\":2");

    write_pipe(&cluster, "commands", "OPEN\r\nshow 1\n");
    publisher.wait_for_stderr("is not the number of one of the last");
    wait_for_question_state(&asker, "received");
    publisher.wait_for_stderr("\"event\":\"question\"");
    let questions = publisher.get_events("question");
    assert_eq!(
        (&questions[0]["number"], &questions[0]["text"], questions.len()),
        (&json!(1), &json!("<b>Why? [2J"), 1)
    );
    write_pipe(&cluster, "commands", "show 1\nmute 1\n");
    other.wait_for_stderr("\"shown_question\":\"<b>Why? [2J\"");

    write_pipe(
        &cluster,
        "captions",
        "WEBVTT\n\n00:00 --> 00:01\nBad\n\n00:00.000 --> 10:00.000\n<v Ada>Good &amp; live",
    );
    asker.wait_for_stderr("\"text\":\"Good & live\"");
    publisher.wait_for_stderr("dropped a caption: line 3");
    other.wait_for_frames();
    assert!(other.get_events("caption").is_empty());
    asker.terminate();

    // The ticket's rate limit may refuse the first attempts.
    let is_muted = || {
        let mut viewer = cluster.spawn_process("watch ada.ticket --ask Again");
        let is_refused = || ["muted", "too-frequent"].iter().any(|state| viewer.get_stderr().contains(state));
        wait_until(is_refused, || viewer.get_stderr());
        viewer.send_signal(Signal::Terminate);
        viewer.assert_exit(3);
        viewer.get_stderr().contains("muted")
    };
    wait_until(is_muted, || publisher.get_stderr());
    assert_eq!(publisher.get_events("question").len(), 1);
}

#[test]
fn captions_of_a_file_leave_the_output_unchanged() {
    let cluster = Cluster::start(1, 1);
    cluster.write_file("captions.vtt", "\u{feff}WEBVTT\r\n\r\n00:00.000 --> 59:00.000\r\nGrüße\r\n");
    let mut publisher = cluster.start_publisher("--input - --captions captions.vtt");
    let viewer = cluster.start_viewer("ada", "--captions --output -");
    // The pauses between these video frames make the caption's repeats travel in frames of their own.
    let has_caption_and_frames = || {
        publisher.write_stdin(&[3, 0, 0, 1, b'K']);
        viewer.get_stdout().len() >= 15 && !viewer.get_events("caption").is_empty()
    };
    wait_until(has_caption_and_frames, || viewer.get_stderr());
    publisher.assert_exit(0);
    viewer.wait_for_state("broadcast-ended");
    assert!(viewer.get_stdout().chunks(5).all(|frame| frame == [3, 0, 0, 1, b'K']));
    assert_eq!(Vec::from_iter(viewer.get_events("caption").iter().map(|event| &event["text"])), ["Grüße"]);
}

#[test]
fn every_cue_of_consecutive_writers_and_of_a_burst_arrives() {
    let cluster = Cluster::start(1, 1);
    create_pipe(&cluster, "captions");
    let publisher = cluster.start_publisher("--video-kbps 0 --captions captions");
    let viewer = cluster.start_viewer("ada", "--captions");
    viewer.wait_for_state("playing");
    write_pipe(&cluster, "captions", "00:00.000 --> 10:00.000\n");
    write_pipe(&cluster, "captions", "The motion has\n \npassed by < 1%\n\n");
    let texts = Vec::from_iter((0..200).map(|index| index.to_string()));
    texts.iter().for_each(|text| write_pipe(&cluster, "captions", &format!("00:00.000 --> 10:00.000\n{text}\n\n")));
    viewer.wait_for_stderr("\"text\":\"199\"");
    let events = viewer.get_events("caption");
    let received = Vec::from_iter(events.iter().map(|event| event["text"].as_str().unwrap()));
    assert_eq!(received[0], "The motion has\npassed by < 1%");
    assert_eq!(received[1..], texts, "{}", publisher.get_stderr());
}

#[test]
fn cue_between_two_slides_arrives() {
    let cluster = Cluster::start(1, 1);
    cluster.write_file("captions.vtt", "WEBVTT\n\n00:01.000 --> 59:00.000\nFirst slide\n");
    let mut publisher = cluster.start_publisher("--input - --captions captions.vtt");
    let viewer = cluster.start_viewer("ada", "--captions");
    publisher.write_stdin(&[3, 0, 0, 1, b'K']);
    viewer.wait_for_stderr("First slide");
}

#[test]
fn question_before_the_first_frame_is_a_success() {
    let cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("--input - --questions");
    let mut asker = cluster.start_viewer("ada", "--ask Why? --duration 10s");
    wait_for_question_state(&asker, "queued");
    asker.assert_exit(0);
}

#[test]
fn unusable_flags_fail_before_any_traffic() {
    let cluster = Cluster::create(1, 1);
    cluster.write_file("subrip.srt", "1\n00:00:01,000 --> 00:00:02,000\nText\n");
    cluster.write_file("empty.vtt", "WEBVTT\n");
    create_pipe(&cluster, "pipe");
    for (flags, cause) in [
        ("--captions subrip.srt", "line 2: expected WebVTT times"),
        ("--captions empty.vtt", "has no cue"),
        ("--captions missing.vtt", "missing.vtt"),
        ("--moderation-input empty.vtt", "not a pipe"),
        ("--captions pipe --moderation-input pipe", "a pipe or a terminal each"),
        ("--start-time 18:00", "expected a time in UTC"),
        (&format!("--title {}", "a".repeat(201)), "the limit is 200"),
    ] {
        cluster.assert_failure(&format!("publish {flags}"), 2, cause);
    }
}

#[test]
fn channel_with_only_a_title_is_idle() {
    let cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("--input - --title Budget");
    cluster.start_viewer("ada", "").wait_for_stderr("\"title\":\"Budget\"");
    cluster.wait_for_status(|status| {
        assert_ne!(status["channel"]["state"], "live");
        status["channel"]["state"] == "idle"
    });
}

#[test]
fn cue_whose_writer_ends_with_the_input_arrives() {
    let cluster = Cluster::start(1, 1);
    create_pipe(&cluster, "captions");
    let mut publisher = cluster.start_publisher("--input - --input-mode live --captions captions");
    let viewer = cluster.start_viewer("ada", "--captions");
    // A younger broadcast outlasts its input.
    let end_time = std::time::Instant::now() + std::time::Duration::from_secs(3);
    let is_playing = || {
        publisher.write_stdin(&[1, 0, 0, 1, b'A']);
        viewer.get_stderr().contains("playing") && std::time::Instant::now() > end_time
    };
    wait_until(is_playing, || viewer.get_stderr());
    write_pipe(&cluster, "captions", "00:00.000 --> 10:00.000\nGood night\n");
    publisher.close_stdin();
    publisher.assert_exit(0);
    viewer.wait_for_state("broadcast-ended");
    assert_eq!(viewer.get_events("caption").len(), 1);
}
