use blindrelay_proto::{Entropy, Identity, Incarnation, Serial, StreamId, SubscriberId, UnixTime, VerifyingKey};
use tempfile::{TempDir, tempdir};

use super::*;

const START: Instant = Instant::from_micros(100_000_000);

fn create_ticket(serial: u32) -> Ticket {
    Ticket {
        channel: StreamId([1; 16]),
        subscriber: SubscriberId([2; 16]),
        serial: Serial(serial),
        expiry: UnixTime(serial.into()),
        identity: *Identity::generate(&mut Entropy::from_seed(serial.into())).public(),
    }
}

fn create_position(counter: u64) -> Position {
    Position::new(Incarnation { number: 1, signing_key: VerifyingKey([3; 32]) }, counter)
}

/// Starts a run that has output the frame with `counter` at `START`.
async fn start_run(directory: &TempDir, counter: u64) -> PositionFile {
    let (mut file, _) = PositionFile::open(directory.path(), &create_ticket(1), || START).await.unwrap();
    file.save(create_position(counter), START).unwrap();
    file
}

async fn find_previous_run(directory: &TempDir, ticket: Ticket, now: Instant) -> PreviousRun {
    PositionFile::open(directory.path(), &ticket, || now).await.unwrap().1
}

#[tokio::test]
async fn next_run_gets_the_highest_fresh_position_of_the_exited_runs_of_its_channel_and_subscriber() {
    let directory = tempdir().unwrap();
    let find = async |ticket, now| find_previous_run(&directory, ticket, now).await;
    fs::write(directory.path().join("damaged"), [0xff; 200]).unwrap();
    let runs = [start_run(&directory, 700).await, start_run(&directory, 5).await];
    assert_eq!(find(create_ticket(1), START).await, PreviousRun::Unknown);
    for (run, counter) in runs.into_iter().rev().zip([5, 700]) {
        drop(run);
        assert_eq!(find(create_ticket(1), START).await, PreviousRun::EndedAt(create_position(counter)));
    }
    let expiry = START + FRESHNESS_WINDOW.mul_f64(MAX_CLOCK_RATE);
    assert_eq!(find(create_ticket(2), expiry).await, PreviousRun::EndedAt(create_position(700)));
    assert_eq!(find(Ticket { channel: StreamId([9; 16]), ..create_ticket(1) }, START).await, PreviousRun::Unknown);
    let other_ticket = Ticket { subscriber: SubscriberId([9; 16]), ..create_ticket(1) };
    assert_eq!(find(other_ticket, START).await, PreviousRun::Unknown);
    assert_eq!(find(create_ticket(1), expiry + Duration::from_millis(1)).await, PreviousRun::Stale);
    // The monotonic clock starts again at a reboot.
    assert_eq!(find(create_ticket(1), START - Duration::from_secs(1)).await, PreviousRun::Unknown);
}

#[tokio::test]
async fn next_run_waits_for_the_final_position_of_an_exiting_run() {
    let directory = tempdir().unwrap();
    let mut exiting_run = start_run(&directory, 5).await;
    let exit = async move {
        exiting_run.save(create_position(6), START).unwrap();
        drop(exiting_run);
    };
    let (previous_run, ()) = tokio::join!(biased; find_previous_run(&directory, create_ticket(1), START), exit);
    assert_eq!(previous_run, PreviousRun::EndedAt(create_position(6)));
}

#[tokio::test]
async fn no_position_is_used_while_another_run_is_closing() {
    let directory = tempdir().unwrap();
    let mut closing_run = start_run(&directory, 700).await;
    drop(start_run(&directory, 5).await);
    closing_run.mark_closing().unwrap();
    assert_eq!(find_previous_run(&directory, create_ticket(1), START).await, PreviousRun::Unknown);
}

#[tokio::test]
async fn failed_write_leaves_no_outdated_position() {
    let directory = tempdir().unwrap();
    drop(start_run(&directory, 5).await);
    let mut run = start_run(&directory, 6).await;
    run.file = File::open(&run.path).unwrap();
    run.save(create_position(7), START).unwrap_err();
    drop(run);
    assert_eq!(find_previous_run(&directory, create_ticket(1), START).await, PreviousRun::Unknown);
}

#[tokio::test]
async fn position_names_the_device_that_output_it() {
    let (directory, ticket) = (tempdir().unwrap(), create_ticket(1));
    // Run 2 outputs no frame.
    for (device_id, expected) in [(1, None), (2, Some(1)), (u64::MAX, Some(1)), (4, Some(u64::MAX))] {
        let (mut file, _) = PositionFile::open(directory.path(), &ticket, || START).await.unwrap();
        file.device_id = device_id;
        assert_eq!(file.get_saved_device_id(), expected);
        if device_id != 2 {
            file.save(create_position(u64::MAX), START).unwrap();
        }
        file.mark_closing().unwrap();
    }
}

#[tokio::test]
async fn longest_record_keeps_its_frame_counts() {
    let directory = tempdir().unwrap();
    let mut position = Position { frame_counts: Some([u64::MAX; _]), ..create_position(u64::MAX) };
    position.incarnation.number = u64::MAX;
    let mut run = start_run(&directory, 0).await;
    run.device_id = u64::MAX;
    run.save(position, Instant::MAX).unwrap();
    drop(run);
    let (file, previous_run) = PositionFile::open(directory.path(), &create_ticket(1), || Instant::MAX).await.unwrap();
    assert!(matches!(previous_run, PreviousRun::EndedAt(saved) if saved.frame_counts == position.frame_counts));
    assert_eq!(file.get_saved_device_id(), Some(u64::MAX));
}

/// `watch` wrote the samples, during a broadcast with two renditions.
#[test]
fn sample_of_each_version_opens() {
    let get_path = |version: u32| format!("{}/tests/samples/version-{version}/position", env!("CARGO_MANIFEST_DIR"));
    let [first, second] = [1, 2].map(|version| read_record(&File::open(get_path(version)).unwrap()).unwrap());
    assert_eq!(first.position.map(|position| (position.counter, position.frame_counts)), Some((330, None)));
    assert!(first.is_closing && first.device_id != 0);
    let Position { counter, frame_counts, .. } = second.position.unwrap();
    let frame_counts = frame_counts.unwrap();
    assert!(frame_counts[..3].iter().all(|count| (1..counter).contains(count)), "{frame_counts:?}");
    assert_eq!(encode_record(&second), fs::read(get_path(2)).unwrap());
}
