//! `watch` writes each frame in the sender's format, or counts it once.

use std::net::{Ipv4Addr, UdpSocket};
use std::time::Duration;

use blindrelay_mpegts::{AccessUnit, AudioCodec, CodecParameters, Demultiplexer, Multiplexer, Program};
use blindrelay_net::process::Signal;
use blindrelay_proto::Entropy;

use crate::support::{Cluster, Port, wait_until};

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
