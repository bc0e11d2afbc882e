//! Measures the CPU time of the sending thread on loopback, for the options that `journal/udp-io.md` compares.
//!
//! Run it with `cargo run --release -p blindrelay-net --example socket_cost`.

#![allow(unsafe_code)]

#[cfg(not(target_os = "linux"))]
fn main() {
    eprintln!("this measurement needs Linux");
}

#[cfg(target_os = "linux")]
fn main() -> std::io::Result<()> {
    blindrelay_net::process::raise_descriptor_limit()?;
    linux::measure_sends()?;
    linux::measure_coalescing()
}

#[cfg(target_os = "linux")]
mod linux {
    use std::io;
    use std::net::{SocketAddr, UdpSocket};
    use std::os::fd::AsRawFd;
    use std::time::Duration;

    use blindrelay_net::clock::get_instant;
    use blindrelay_net::{EventLoop, ReceiveBuffer, Socket};
    use blindrelay_proto::{Instant, Node, Now, Outbox};

    const RECEIVER_COUNT: usize = 1000;
    const ROUND_COUNT: usize = 41;

    fn bind_loopback() -> io::Result<Socket> {
        Socket::bind(([127, 0, 0, 1], 0).into())
    }

    fn get_thread_cpu_us() -> f64 {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `time` is valid for writes.
        assert_eq!(unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) }, 0);
        time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
    }

    /// Alternates between the variants. Between rounds, another thread empties the receivers.
    pub fn measure_sends() -> io::Result<()> {
        let mut receivers = (0..RECEIVER_COUNT).map(|_| bind_loopback()).collect::<io::Result<Vec<_>>>()?;
        let free_ports = [bind_loopback()?, bind_loopback()?].map(|socket| socket.local_address().port());
        let mut senders = [
            ("as shipped", bind_loopback()?),
            ("default MTU mode", bind_loopback()?),
            ("no GSO", bind_loopback()?),
            ("wildcard", Socket::bind(([0; 4], 0).into())?),
            ("primary address", Socket::bind(([0; 4], free_ports[0]).into())?),
            ("second address", Socket::bind(([0; 4], free_ports[1]).into())?),
        ];
        let mode = libc::IP_PMTUDISC_WANT;
        // SAFETY: the pointer and length describe `mode`.
        let result = unsafe {
            libc::setsockopt(
                senders[1].1.as_raw_fd(),
                libc::IPPROTO_IP,
                libc::IP_MTU_DISCOVER,
                (&raw const mode).cast(),
                4,
            )
        };
        assert_eq!(result, 0);
        senders[2].1.disable_segmentation_offload();
        let (mut outbox, mut buffer) = (Outbox::default(), ReceiveBuffer::default());
        for receiver in &mut receivers {
            for (index, port) in free_ports.into_iter().enumerate() {
                outbox.push(([127, 0, 0, 1 + index as u8], port).into(), &[0]);
                receiver.send(&mut outbox);
                senders[4 + index].1.receive(&mut buffer, |_, _| {});
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        for segment_count in [1, 8, 20] {
            let mut samples = [(); 6].map(|()| Vec::new());
            for index in (0..senders.len()).cycle().take(ROUND_COUNT * senders.len()) {
                let start = get_thread_cpu_us();
                for receiver in &receivers {
                    (0..segment_count).for_each(|_| outbox.push(receiver.local_address(), &[0; 1200]));
                    if outbox.is_full() {
                        senders[index].1.send(&mut outbox);
                    }
                }
                senders[index].1.send(&mut outbox);
                samples[index].push((get_thread_cpu_us() - start) / RECEIVER_COUNT as f64);
                std::thread::scope(|scope| {
                    scope.spawn(|| {
                        receivers.iter_mut().for_each(|socket| while socket.receive(&mut buffer, |_, _| {}) {})
                    });
                });
            }
            for ((name, _), mut samples) in senders.iter().zip(samples) {
                samples.sort_by(f64::total_cmp);
                let [low, median, high] = [1, 2, 3].map(|quartile| samples[quartile * ROUND_COUNT / 4]);
                println!(
                    "{segment_count:2} datagrams, {name:16}: {median:6.2} us per receiver (quartiles {low:.2}, {high:.2})"
                );
            }
        }
        Ok(())
    }

    struct CountingNode(u32);

    impl Node for CountingNode {
        fn handle_datagram(&mut self, _now: Now, _source: SocketAddr, _datagram: &mut [u8]) {
            self.0 += 1;
        }

        fn advance(&mut self, _now: Now, _outbox: &mut Outbox) {}

        fn poll_timeout(&self) -> Option<Instant> {
            None
        }
    }

    /// Receives 40,000 evenly spaced small datagrams in one second, like the feedback of a relay's viewers.
    pub fn measure_coalescing() -> io::Result<()> {
        for quantum_ms in [0, 1, 2, 4].repeat(3) {
            let mut event_loop = EventLoop::new(bind_loopback()?)?;
            event_loop.set_coalescing_quantum(Duration::from_millis(quantum_ms));
            let sender = UdpSocket::bind("127.0.0.1:0")?;
            sender.connect(event_loop.socket().local_address())?;
            let start = get_instant();
            let thread = std::thread::spawn(move || {
                (0..40_000).try_for_each(|index| {
                    while get_instant() < start + Duration::from_micros(25 * index) {}
                    sender.send(&[0; 60]).map(drop)
                })
            });
            let (mut node, start_us, end) = (CountingNode(0), get_thread_cpu_us(), start + Duration::from_secs(1));
            while event_loop.run_once(&mut node, Some(end)).instant < end {}
            println!(
                "quantum {quantum_ms} ms: {:.2} us per datagram",
                (get_thread_cpu_us() - start_us) / f64::from(node.0)
            );
            thread.join().expect("the sender does not panic")?;
        }
        Ok(())
    }
}
