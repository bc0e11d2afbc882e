//! Evidence from the kernel that a process was paused, and not restored from a snapshot.
//!
//! A snapshot of the process alone is detected by a counter that the kernel holds. A snapshot of the whole machine
//! restores that counter too, but the kernel's timers do not fire for the time that its clock skips. TCP keepalive is
//! the only such timer that needs no privilege and counts its real expirations; a timerfd computes them from the clock.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use blindrelay_proto::Instant;
use socket2::{SockRef, TcpKeepalive};

/// The shortest interval that the kernel accepts.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The timer wheel rounds [`KEEPALIVE_INTERVAL`] up by at most 80 ms, and a tick takes at most 10 ms.
const MAX_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(1100);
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
    /// Both ends of an idle loopback connection. The first sends keepalive probes.
    streams: [TcpStream; 2],
    next_connection_check: Instant,
    /// The older sample comes first. The newer one may be from after the pause that the owner has yet to notice.
    samples: [KeepaliveSample; 2],
}

fn connect_streams(timeout: Duration) -> io::Result<[TcpStream; 2]> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let sender = TcpStream::connect_timeout(&listener.local_addr()?, timeout)?;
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
        let streams = connect_streams(KEEPALIVE_INTERVAL)?;
        Ok(Self {
            counter_inode: counter_file.metadata()?.ino(),
            counter_file,
            step_count: 0,
            was_rolled_back: false,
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
    use crate::clock::get_instant;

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
    fn lost_connection_is_replaced() {
        let mut monitor = ContinuityMonitor::new().unwrap();
        monitor.streams.iter().for_each(|stream| stream.shutdown(std::net::Shutdown::Both).unwrap());
        std::thread::sleep(2 * KEEPALIVE_INTERVAL);
        monitor.record_step(get_instant());
        std::thread::sleep(2 * KEEPALIVE_INTERVAL);
        assert!(monitor.verify_continuity());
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
        let create_sample = |time_ms, segment_count, idle_ms| KeepaliveSample {
            time: Instant::ZERO + Duration::from_millis(time_ms),
            segment_count,
            idle_duration: Duration::from_millis(idle_ms),
        };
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
}
