//! `watch` writes each frame in the sender's format, or counts it once.

use std::fs::File;
use std::io::Read;
use std::net::{Ipv4Addr, UdpSocket};
use std::time::Duration;

use blindrelay_mpegts::{AccessUnit, AudioCodec, CodecParameters, Demultiplexer, Multiplexer, Program};
use blindrelay_net::process::Signal;
use blindrelay_proto::Entropy;

use crate::support::{BINARY, Cluster, Port, Process, wait_until};

#[test]
fn summary_counts_the_video_that_a_relay_is_still_omitting() {
    const PICTURE: &[u8] = b"\x02\0\0\x01p";
    let cluster = Cluster::start(1, 1);
    let mut publisher = cluster.start_publisher("--input -");
    let mut entropy = Entropy::from_seed(1);
    for name in ["ada", "bob", "eve"] {
        let mut viewer = cluster.start_viewer(name, "--output -");
        let has_joined = || {
            publisher.write_stdin(&[0; 4]);
            !viewer.get_stdout().is_empty()
        };
        wait_until(has_joined, || viewer.get_stderr());
        // A relay sends no picture before a keyframe.
        let picture_count = 1 + entropy.generate_u64() % 100;
        publisher.write_stdin(&[&PICTURE.repeat(picture_count as usize)[..], b"\0\0\0\x03", name.as_bytes()].concat());
        wait_until(|| viewer.get_stdout().ends_with(name.as_bytes()), || viewer.get_stderr());
        viewer.terminate();
        assert_eq!(viewer.get_events("summary")[0]["missing_frame_count"], picture_count);
    }
}

#[test]
fn transport_stream_keeps_its_format_after_a_stray_datagram() {
    let (cluster, port) = (Cluster::start(1, 1), Port::reserve());
    let _publisher = cluster.start_publisher(&format!("--input udp://127.0.0.1:{}", port.number));
    let viewer = cluster.start_viewer("ada", "--output -");
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let send_datagram = |payload: &[u8]| drop(socket.send_to(payload, (Ipv4Addr::LOCALHOST, port.number)));
    let has_joined = || {
        send_datagram(b"stray");
        !viewer.get_stdout().is_empty()
    };
    wait_until(has_joined, || viewer.get_stderr());
    let program = Program { video: None, audio: Some(AudioCodec::Opus), opus_channel_code: 2 };
    let parameters = CodecParameters { program, picture: None };
    let payload = vec![0xfc; 80].into();
    let mut unit = AccessUnit { rendition: 0, is_keyframe: false, presentation_time_us: 0, parameters, payload };
    let mut multiplexer = Multiplexer::default();
    let has_transport_stream = || {
        let (mut datagram, mut demultiplexer) = (Vec::new(), Demultiplexer::default());
        unit.presentation_time_us += 20_000;
        multiplexer.write_unit(&unit, &mut datagram);
        send_datagram(&datagram);
        demultiplexer.push_bytes(&viewer.get_stdout());
        demultiplexer.poll_units().is_some()
    };
    wait_until(has_transport_stream, || viewer.get_stderr());
}

#[cfg(target_os = "linux")]
#[test]
fn stopped_process_writes_the_frames_of_its_pause() {
    let cluster = Cluster::start(1, 1);
    let mut publisher = cluster.start_publisher("--input -");
    let mut viewer = cluster.start_viewer("ada", "--output -");
    let has_joined = || {
        publisher.write_stdin(&[0; 4]);
        !viewer.get_stdout().is_empty()
    };
    wait_until(has_joined, || viewer.get_stderr());
    viewer.send_signal(Signal::Stop);
    std::thread::sleep(Duration::from_millis(800));
    publisher.write_stdin(b"\0\0\0\x06paused");
    std::thread::sleep(Duration::from_millis(800));
    viewer.send_signal(Signal::Continue);
    wait_until(|| viewer.get_stdout().ends_with(b"paused"), || viewer.get_stderr());
}

/// The viewer is stopped for a while, and its reader resumes either before or after the signal that ends it.
fn check_output_sum(seed: u64) {
    let (cluster, mut entropy) = (Cluster::start(1, 1), Entropy::from_seed(seed));
    let (frame_length, stall_ms) =
        (2000 + entropy.generate_u64() as usize % 6000, seed * 1500 + entropy.generate_u64() % 1500);
    let mut publisher = cluster.start_publisher("--input -");
    cluster.run_command("subscriber add ada@example.org --channel news --output ada.ticket");
    nix::unistd::mkfifo(&cluster.get_path("output"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    let script = "exec \"$0\" --json watch ada.ticket --output - > output";
    let mut viewer = Process::spawn(cluster.create_command("sh", "-c").args([script, BINARY]));
    let mut reader = File::open(cluster.get_path("output")).unwrap();
    let mut input_count = 0u32;
    let mut write_frames = |count: u64| {
        for _ in 0..count {
            let mut frame = [frame_length as u32 - 4, input_count].map(u32::to_be_bytes).concat();
            frame.resize(frame_length, 0);
            publisher.write_stdin(&frame);
            input_count += 1;
            std::thread::sleep(Duration::from_millis(20));
        }
    };
    let has_joined = || {
        write_frames(1);
        viewer.get_progress("received_frame_count") > 0
    };
    wait_until(has_joined, || viewer.get_stderr());
    // This exceeds what the pipe holds.
    write_frames(50);
    viewer.send_signal(Signal::Stop);
    write_frames(stall_ms / 20);
    viewer.send_signal(Signal::Continue);
    write_frames(entropy.generate_u64() % 50);
    publisher.assert_exit(0);

    let (mut output, is_reader_blocked) = (Vec::new(), seed.is_multiple_of(2));
    if is_reader_blocked {
        // The end is reported only after the frames before it.
        std::thread::sleep(Duration::from_secs(5));
        viewer.send_signal(Signal::Terminate);
        viewer.wait_for_exit();
    }
    let reader_thread = std::thread::spawn(move || reader.read_to_end(&mut output).map(|_| output));
    if !is_reader_blocked {
        viewer.wait_for_state("broadcast-ended");
        viewer.send_signal(Signal::Terminate);
    }
    let output = reader_thread.join().unwrap().unwrap();
    let (exit_code, logs) = (viewer.wait_for_exit(), format!("seed {seed}:\n{}", viewer.get_stderr()));
    let [missing_count, unwritten_count] = ["missing_frame_count", "unwritten_frame_count"]
        .map(|field| viewer.get_events("summary")[0][field].as_u64().unwrap() as u32);
    let indices = Vec::from_iter(
        output.chunks_exact(frame_length).map(|frame| u32::from_be_bytes(*frame[4..].first_chunk().unwrap())),
    );
    assert!(indices.is_sorted_by(|first, second| first < second), "{logs}");
    assert_eq!(indices.len() as u32 + missing_count + unwritten_count, input_count - indices[0], "{logs}");
    assert_eq!((exit_code, unwritten_count > 0), (is_reader_blocked.into(), is_reader_blocked), "{logs}");
}

#[test]
fn each_frame_is_written_whole_or_is_in_one_counter() {
    std::thread::scope(|scope| {
        for seed in 0..6 {
            scope.spawn(move || check_output_sum(seed));
        }
    });
}
