//! Aligns the run time of all machines with that of shard 0, and measures the remaining error.
//!
//! Shard 0 answers UDP probes with the time until its origin. Half of the round trip bounds the error of one answer.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use blindrelay_net::clock::get_instant;
use blindrelay_proto::Instant;

use super::settings::Layout;
use crate::plan::WARM_UP;

/// An estimate uses the answer with the shortest round trip among this many probes.
const PROBE_COUNT: usize = 20;
const PROBE_TIMEOUT: Duration = Duration::from_millis(700);
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(5);

/// The origin of shard 0 on the local clock.
#[derive(Clone, Copy)]
struct Estimate {
    origin: Instant,
    uncertainty: Duration,
}

/// The common origin of a run on several machines.
pub struct SharedClock {
    /// Run time 0 on the local clock.
    pub origin: Instant,
    /// How far the local wall clock was ahead of that of shard 0.
    pub wall_offset_us: i64,
    /// The largest bound on the error that was measured so far. Its threads run while it has another owner.
    error_us: Arc<AtomicU64>,
}

fn get_difference_us(left: Instant, right: Instant) -> i64 {
    left.as_micros() as i64 - right.as_micros() as i64
}

/// Returns the local instant of the Unix time `start_at_s`, which must leave time for the warm-up.
pub fn convert_start_time(start_at_s: f64) -> anyhow::Result<Instant> {
    let (instant, wall) = (get_instant(), SystemTime::UNIX_EPOCH.elapsed()?);
    let (lead_s, min_lead_s) = (start_at_s - wall.as_secs_f64(), WARM_UP.as_secs_f64() + 1.0);
    ensure!(
        (min_lead_s..=3600.0).contains(&lead_s),
        "--start-at is {lead_s:.1} s from now, but must be between {min_lead_s} s and an hour ahead"
    );
    Ok(instant + Duration::from_secs_f64(lead_s))
}

/// A probe and its answer have the same length: the probe's send time, and the time until the origin.
fn answer_probe(socket: &UdpSocket, hosts: &[IpAddr], origin: Instant) -> io::Result<()> {
    let mut message = [0; 16];
    let (length, source) = socket.recv_from(&mut message)?;
    if length == message.len() && hosts.contains(&source.ip().to_canonical()) {
        message[8..].copy_from_slice(&get_difference_us(origin, get_instant()).to_le_bytes());
        socket.send_to(&message, source)?;
    }
    Ok(())
}

fn send_probe(socket: &UdpSocket) -> io::Result<Estimate> {
    let send_time = get_instant();
    let (token, mut message) = (send_time.as_micros().to_le_bytes(), [0; 16]);
    socket.send(&[token, [0; 8]].concat())?;
    while socket.recv(&mut message)? != message.len() || message[..8] != token {}
    let uncertainty = (get_instant() - send_time) / 2;
    let remaining_us = i64::from_le_bytes(message.as_chunks().0[1]);
    let origin = Instant::from_micros((send_time + uncertainty).as_micros().saturating_add_signed(remaining_us));
    Ok(Estimate { origin, uncertainty })
}

fn estimate_origin(socket: &UdpSocket, deadline: Instant) -> Option<Estimate> {
    let probes = (0..PROBE_COUNT).take_while(|_| get_instant() < deadline);
    probes.filter_map(|_| send_probe(socket).ok()).min_by_key(|estimate| estimate.uncertainty)
}

impl SharedClock {
    /// Starts from `wall_origin`, the origin according to the local wall clock. Other shards than 0 block until
    /// shard 0 has answered, and fail if it has not by the start of the warm-up.
    pub fn start(layout: &Layout, wall_origin: Instant) -> anyhow::Result<Self> {
        let error_us = Arc::new(AtomicU64::new(0));
        let weak_error_us = Arc::downgrade(&error_us);
        let is_reference = layout.shard_index == 0;
        let address = layout.get_bind_address(if is_reference { layout.base_port } else { 0 });
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot bind the clock socket to {address}"))?;
        socket.set_read_timeout(Some(PROBE_TIMEOUT))?;
        if is_reference {
            let hosts = layout.hosts.clone();
            thread::spawn(move || {
                while weak_error_us.strong_count() > 0 {
                    // A timeout or an unreachable prober does not end the service.
                    let _ = answer_probe(&socket, &hosts, wall_origin);
                }
            });
            return Ok(Self { origin: wall_origin, wall_offset_us: 0, error_us });
        }

        let reference = SocketAddr::new(layout.hosts[0], layout.base_port);
        socket.connect(reference).with_context(|| format!("cannot reach shard 0 at {reference}"))?;
        let deadline = wall_origin - WARM_UP;
        let Estimate { origin, uncertainty } = loop {
            if let Some(estimate) = estimate_origin(&socket, deadline) {
                break estimate;
            }
            ensure!(get_instant() < deadline, "shard 0 at {reference} answered no clock probe before the warm-up");
            thread::sleep(Duration::from_millis(100));
        };
        error_us.store(uncertainty.as_micros() as u64, Ordering::Relaxed);
        thread::spawn(move || {
            while weak_error_us.strong_count() > 0 {
                thread::sleep(MEASUREMENT_INTERVAL);
                let estimate = estimate_origin(&socket, get_instant() + MEASUREMENT_INTERVAL);
                if let Some((estimate, error_us)) = estimate.zip(weak_error_us.upgrade()) {
                    let drift_us = get_difference_us(estimate.origin, origin).unsigned_abs();
                    error_us.fetch_max(drift_us + estimate.uncertainty.as_micros() as u64, Ordering::Relaxed);
                }
            }
        });
        Ok(Self { origin, wall_offset_us: get_difference_us(origin, wall_origin), error_us })
    }

    /// Returns the largest measured bound on the difference between this machine's run time and that of shard 0.
    pub fn get_error_us(&self) -> u64 {
        self.error_us.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn a_shard_with_a_wrong_wall_clock_adopts_the_origin_of_shard_0() {
        let scenario = Scenario::parse(include_str!("../../../../scenarios/smoke.toml")).unwrap();
        let (mut layout, _reservation) = Layout::reserve_loopback(&scenario).unwrap();
        layout.hosts.push(layout.hosts[0]);
        let origin = get_instant() + Duration::from_secs(60);
        let _reference = SharedClock::start(&layout, origin).unwrap();
        let clock = SharedClock::start(&Layout { shard_index: 1, ..layout }, origin - Duration::from_secs(7)).unwrap();
        assert!(get_difference_us(clock.origin, origin).unsigned_abs() <= clock.get_error_us() + 1);
        assert!(clock.wall_offset_us.abs_diff(7_000_000) <= clock.get_error_us() + 1);
    }
}
