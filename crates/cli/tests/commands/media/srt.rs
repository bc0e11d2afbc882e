//! The recipe of `docs/media.md` for an encoder on another machine. ffmpeg stands in for OBS.

use crate::support::{BINARY, Cluster, Port, Process, is_tool_missing, wait_until};

const PASSPHRASE: &str = "0123456789abcdef0123456789abcdef";

#[test]
fn srt_recipe_refuses_a_wrong_passphrase_and_outlasts_a_reconnection() {
    if is_tool_missing("ffmpeg") {
        return;
    }
    let (_, section) = include_str!("../../../../../docs/media.md").split_once("## OBS on another machine").unwrap();
    let script = section.split_once("--input-command '").unwrap().1.split_once('\'').unwrap().0;
    let (cluster, port) = (Cluster::start(1, 1), Port::reserve());
    let address = format!("127.0.0.1:{}", port.number);
    assert!(script.contains("0.0.0.0:9000"), "{script}");
    cluster.write_file("srt-passphrase", format!("{PASSPHRASE}\n"));
    let arguments = ["--json", "--input-command", &script.replace("0.0.0.0:9000", &address)];
    let mut publisher = Process::spawn(cluster.create_command(BINARY, "publish").args(arguments));
    let viewer = cluster.start_viewer("ada", "--output -");

    let spawn_encoder = |passphrase: &str| {
        cluster.spawn_ffmpeg(&format!(
            "-re -f lavfi -i testsrc2=160x90 -re -f lavfi -i sine -c:v libx264 -preset ultrafast -g 25 -c:a aac \
             -f mpegts srt://{address}?passphrase={passphrase}&pbkeylen=32"
        ))
    };
    // Like OBS, an encoder connects again after each failure.
    let run_encoder_until = |passphrase: &str, is_done: &dyn Fn() -> bool| {
        let mut encoder = spawn_encoder(passphrase);
        let poll_encoder = || {
            if encoder.get_stderr().contains("srt://") {
                encoder = spawn_encoder(passphrase);
            }
            is_done()
        };
        wait_until(poll_encoder, || publisher.get_stderr());
    };
    run_encoder_until("another-passphrase", &|| publisher.get_stderr().contains("BADSECRET"));
    assert_eq!(publisher.get_progress("input_byte_count"), 0);
    for _ in 0..2 {
        let log_count = publisher.get_events("input_command_log").len();
        let expected_length = viewer.get_stdout().len() + 100_000;
        run_encoder_until(PASSPHRASE, &|| viewer.get_stdout().len() > expected_length);
        wait_until(|| publisher.get_events("input_command_log").len() > log_count, || publisher.get_stderr());
    }
    assert!(!viewer.get_stderr().contains("broadcast-ended") && !publisher.get_stderr().contains(PASSPHRASE));
    publisher.terminate();
    cluster.write_file("received.ts", viewer.get_stdout());
    cluster.spawn_ffmpeg("-i received.ts -map 0:v -map 0:a -frames:v 10 -f null -").assert_exit(0);
}
