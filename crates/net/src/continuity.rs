//! Evidence from the kernel that a process was paused, and not restored from a snapshot.
//!
//! A snapshot of the process alone is detected by a counter that the kernel holds. A snapshot of the whole machine
//! restores that counter too, but the kernel's timers do not fire for the time that its clock skips. TCP keepalive is
//! the only such timer that needs no privilege and counts its real expirations; a timerfd computes them from the clock.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use blindrelay_proto::Instant;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::clock::get_instant;

/// The shortest interval that the kernel accepts.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The timer wheel rounds [`KEEPALIVE_INTERVAL`] up by at most 80 ms, and a tick takes at most 10 ms.
const MAX_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(1100);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(200);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
struct KeepaliveSample {
    time: Instant,
    /// The number of keepalive acknowledgements so far, plus a constant.
    segment_count: u32,
    /// The time since the latest of them.
    idle_duration: Duration,
}

impl KeepaliveSample {
    /// Returns whether the keepalive timer has fired regularly since the `earlier` sample.
    fn is_continuous_with(&self, earlier: &Self) -> bool {
        let elapsed = (self.time - earlier.time + earlier.idle_duration).saturating_sub(self.idle_duration);
        let count = self.segment_count.wrapping_sub(earlier.segment_count);
        self.idle_duration <= MAX_KEEPALIVE_INTERVAL && elapsed <= (MAX_KEEPALIVE_INTERVAL * count).max(SAMPLE_INTERVAL)
    }

    /// Returns whether the time since `step_time` may be a clock jump of 1 s that fits into one keepalive interval.
    fn may_hide_clock_jump(&self, step_time: Instant) -> bool {
        let gap = self.time - step_time;
        let duration_without_keepalive = self.idle_duration.max(gap.saturating_sub(self.idle_duration));
        gap <= MAX_KEEPALIVE_INTERVAL + SAMPLE_INTERVAL
            && duration_without_keepalive + SAMPLE_INTERVAL >= KEEPALIVE_INTERVAL
    }
}

/// Tells a pause of this process from the restore of a snapshot. A pause of the whole machine counts as a restore.
#[derive(Debug)]
pub struct ContinuityMonitor {
    /// An empty file in memory, whose offset equals `step_count`.
    counter_file: File,
    /// A checkpoint tool restores the offset, but in a new file.
    counter_inode: u64,
    step_count: u64,
    was_rolled_back: bool,
    /// When `detect_restore` noticed a restore, until its caller's clock reading follows that time.
    restore_time: Option<Instant>,
    /// The time of the previous call of `detect_restore`.
    step_time: Instant,
    /// Both ends of an idle loopback connection. The first sends keepalive probes.
    streams: [TcpStream; 2],
    next_connection_check: Instant,
    /// The older sample comes first. The newer one may be from after the pause that the owner has yet to notice.
    samples: [KeepaliveSample; 2],
}

fn connect_streams(timeout: Duration) -> io::Result<[TcpStream; 2]> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    connect_listener(&listener, listener.local_addr()?, timeout)
}

/// Connects to `address`, and waits for at most `timeout` until `listener` has that connection. A firewall may drop it,
/// or redirect it to a proxy.
fn connect_listener(listener: &TcpListener, address: SocketAddr, timeout: Duration) -> io::Result<[TcpStream; 2]> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    // The connection is in progress, or else `accept` fails.
    let _ = socket.connect(&address.into());
    let sender = TcpStream::from(socket);
    SockRef::from(listener).set_read_timeout(Some(timeout))?;
    let (receiver, peer_address) = listener.accept()?;
    if peer_address != sender.local_addr()? {
        return Err(io::Error::other(format!("unexpected loopback connection from {peer_address}")));
    }
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(&sender).set_tcp_keepalive(&keepalive)?;
    Ok([sender, receiver])
}

impl ContinuityMonitor {
    /// Fails outside Linux, and without a loopback interface that carries TCP.
    pub fn new() -> io::Result<Self> {
        let counter_file = kernel::create_memory_file()?;
        let streams = connect_streams(CONNECT_TIMEOUT)?;
        Ok(Self {
            counter_inode: counter_file.metadata()?.ino(),
            counter_file,
            step_count: 0,
            was_rolled_back: false,
            restore_time: None,
            step_time: Instant::ZERO,
            samples: [kernel::read_sample(&streams[0])?; 2],
            streams,
            next_connection_check: Instant::ZERO,
        })
    }

    /// Makes the restore of any earlier snapshot of the process detectable. The owner has ruled out a restore before
    /// `verified_time`.
    pub fn record_step(&mut self, verified_time: Instant) {
        self.increment_counter();
        if verified_time >= self.next_connection_check {
            self.next_connection_check = verified_time + KEEPALIVE_INTERVAL;
            // A firewall that drops the keepalive probes ends the connection.
            if self.streams[0].peer_addr().is_err()
                && let Ok(streams) = connect_streams(Duration::from_millis(1))
                && let Ok(sample) = kernel::read_sample(&streams[0])
                // A restore since `verified_time` must remain detectable.
                && sample.time < verified_time + SAMPLE_INTERVAL
            {
                (self.streams, self.samples) = (streams, [sample; 2]);
            }
        }
        if verified_time >= self.samples[1].time + SAMPLE_INTERVAL
            && let Ok(sample) = kernel::read_sample(&self.streams[0])
        {
            self.samples = [self.samples[1], sample];
        }
    }

    /// Records a step at `now`, and returns whether a restore may precede it. `has_clock_gap` states that the owner has not
    /// run for a while, which only the restore of a whole machine needs.
    pub fn detect_restore(&mut self, now: Instant, has_clock_gap: bool) -> bool {
        let step_time = std::mem::replace(&mut self.step_time, now);
        let is_discontinuous =
            has_clock_gap && (!self.verify_continuity() || self.samples[1].may_hide_clock_jump(step_time));
        self.record_step(now);
        if std::mem::take(&mut self.was_rolled_back) || is_discontinuous {
            self.restore_time = Some(get_instant());
        }
        // `now` may have been read before the snapshot, so the restore is reported again with a later reading.
        self.restore_time.take_if(|time| *time <= now).or(self.restore_time).is_some()
    }

    fn increment_counter(&mut self) {
        let offset = self.counter_file.seek(SeekFrom::Current(1)).ok();
        self.was_rolled_back |= offset != Some(self.step_count + 1);
        self.step_count = offset.unwrap_or(self.step_count);
    }

    /// Returns whether the memory includes every recorded step, and the kernel has run since the last `verified_time`.
    pub fn verify_continuity(&mut self) -> bool {
        self.increment_counter();
        let was_rolled_back = std::mem::take(&mut self.was_rolled_back);
        let (Ok(sample), Ok(metadata)) = (kernel::read_sample(&self.streams[0]), self.counter_file.metadata()) else {
            return false;
        };
        let [earlier, _] = std::mem::replace(&mut self.samples, [sample; 2]);
        let is_same_file = std::mem::replace(&mut self.counter_inode, metadata.ino()) == metadata.ino();
        !was_rolled_back && is_same_file && sample.is_continuous_with(&earlier)
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod kernel {
    use std::os::fd::{AsRawFd, FromRawFd};

    use super::{Duration, File, KeepaliveSample, TcpStream, io};
    use crate::clock::get_instant;
    use crate::system::check_result;

    pub fn create_memory_file() -> io::Result<File> {
        // SAFETY: the name is a valid C string.
        let descriptor = unsafe { libc::memfd_create(c"blindrelay-continuity".as_ptr(), libc::MFD_CLOEXEC) };
        check_result(descriptor)?;
        // SAFETY: the descriptor is open, and has no other owner.
        Ok(unsafe { File::from_raw_fd(descriptor) })
    }

    pub fn read_sample(stream: &TcpStream) -> io::Result<KeepaliveSample> {
        // SAFETY: `tcp_info` consists of integers, so all zeros is a valid value.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let (pointer, mut length) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as libc::socklen_t);
        loop {
            let time = get_instant();
            // SAFETY: `pointer` is valid for writes of `length` bytes.
            check_result(unsafe {
                libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length)
            })?;
            // A pause between the two readings would make them inconsistent.
            if get_instant() < time + Duration::from_millis(10) {
                let idle_duration = Duration::from_millis(info.tcpi_last_ack_recv.into());
                return Ok(KeepaliveSample { time, segment_count: info.tcpi_segs_in, idle_duration });
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod kernel {
    use super::{File, KeepaliveSample, TcpStream, io};

    pub fn create_memory_file() -> io::Result<File> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn read_sample(_stream: &TcpStream) -> io::Result<KeepaliveSample> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn create_sample(time_ms: u64, segment_count: u32, idle_ms: u64) -> KeepaliveSample {
        let time = Instant::ZERO + Duration::from_millis(time_ms);
        KeepaliveSample { time, segment_count, idle_duration: Duration::from_millis(idle_ms) }
    }

    #[test]
    fn pause_of_the_process_is_continuous() {
        let mut monitor = ContinuityMonitor::new().unwrap();
        monitor.record_step(get_instant());
        std::thread::sleep(Duration::from_millis(2500));
        assert!(monitor.verify_continuity());
    }

    #[test]
    fn restored_memory_is_detected_even_after_a_further_step() {
        let mut monitor = ContinuityMonitor::new().unwrap();
        let saved_count = monitor.step_count;
        monitor.record_step(get_instant());
        monitor.step_count = saved_count;
        monitor.record_step(get_instant());
        assert!(!monitor.verify_continuity());
        assert!(monitor.verify_continuity());
    }

    #[test]
    fn restore_is_reported_without_a_clock_gap_until_the_clock_reading_follows_it() {
        let (mut monitor, snapshot_time) = (ContinuityMonitor::new().unwrap(), get_instant());
        let saved_count = monitor.step_count;
        assert!(!monitor.detect_restore(snapshot_time, false));
        std::thread::sleep(Duration::from_millis(1));
        monitor.step_count = saved_count;
        assert!((0..2).all(|_| monitor.detect_restore(snapshot_time, false)));
        assert!(monitor.detect_restore(get_instant(), false));
        assert!(!monitor.detect_restore(get_instant(), false));
    }

    #[test]
    fn lost_connection_is_replaced() {
        let mut monitor = ContinuityMonitor::new().unwrap();
        monitor.streams.iter().for_each(|stream| stream.shutdown(std::net::Shutdown::Both).unwrap());
        std::thread::sleep(2 * KEEPALIVE_INTERVAL);
        monitor.record_step(get_instant());
        std::thread::sleep(2 * KEEPALIVE_INTERVAL);
        assert!(monitor.verify_continuity());
    }

    #[test]
    fn connection_that_reaches_a_proxy_fails_without_blocking() {
        let [listener, proxy] = [(); 2].map(|()| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
        let (sender, receiver) = std::sync::mpsc::channel();
        let address = proxy.local_addr().unwrap();
        std::thread::spawn(move || sender.send(connect_listener(&listener, address, CONNECT_TIMEOUT).is_err()));
        assert_eq!(receiver.recv_timeout(Duration::from_secs(30)), Ok(true));
    }

    #[test]
    fn recreated_descriptor_is_detected() {
        let mut monitor = ContinuityMonitor::new().unwrap();
        monitor.counter_file = kernel::create_memory_file().unwrap();
        assert!(!monitor.verify_continuity());
    }

    /// An overdue timer fires once. A suspended kernel does not count the idle time either.
    #[test]
    fn clock_jump_without_keepalives_is_detected() {
        for (time_ms, count, idle_ms, expected) in [
            (2_500, 2, 452, true),
            (1_010, 0, 1_010, true),
            (1_200, 1, 0, false),
            (1_200, 0, 1_200, false),
            (1_200, 0, 0, false),
            (60_000, 3, 100, false),
        ] {
            let sample = create_sample(time_ms, count, idle_ms);
            assert_eq!(sample.is_continuous_with(&create_sample(0, 0, 0)), expected, "{sample:?}");
        }
    }

    /// The snapshot is taken `phase_ms` after a keepalive, whose timer has a period of 1,024 ms.
    #[test]
    fn every_clock_jump_of_a_second_is_detected() {
        for (phase_ms, jump_ms) in (0..1024).flat_map(|phase_ms| (1000..1300).map(move |jump_ms| (phase_ms, jump_ms))) {
            let earlier = create_sample(0, 0, phase_ms);
            for sample in [create_sample(jump_ms, 0, phase_ms + jump_ms), create_sample(jump_ms + 20, 1, 20)] {
                let is_detected = !sample.is_continuous_with(&earlier) || sample.may_hide_clock_jump(earlier.time);
                assert!(is_detected, "{earlier:?} {sample:?}");
            }
        }
        assert!(!create_sample(1050, 1, 500).may_hide_clock_jump(Instant::ZERO));
        assert!(!create_sample(1200, 1, 100).may_hide_clock_jump(Instant::ZERO));
    }
}
