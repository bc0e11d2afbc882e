//! Runs the interfaces in turn against the same receivers, and checks that every byte arrives.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::socket::{SockaddrIn, setsockopt, sockopt};
use nix::time::{ClockId, clock_gettime};

use crate::sender::{DATAGRAM_LENGTH, Interface, Sender};

const RECEIVER_COUNT: usize = 4000;
/// Receivers are drained after this many sends, which bounds the kernel memory that queued datagrams hold.
const GROUP_LENGTH: usize = 128;
const PASS_COUNT: usize = 8;
const REPEAT_COUNT: usize = 3;
const INTERFACES: [Interface; 6] = [
    Interface::SendmmsgWithoutGso,
    Interface::Sendmsg,
    Interface::Sendmmsg,
    Interface::SendmmsgDontFragment,
    Interface::IoUring,
    Interface::IoUringZeroCopy,
];
static PAYLOAD: [u8; 28 * DATAGRAM_LENGTH] = [0x5A; _];

/// The process has one thread, plus any kernel workers that io_uring starts.
fn read_cpu_time() -> io::Result<Duration> {
    Ok(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?.into())
}

fn create_receiver(has_gro: bool) -> io::Result<(UdpSocket, SockaddrIn)> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    socket.set_read_timeout(Some(Duration::from_secs(1)))?;
    setsockopt(&socket, sockopt::UdpGroSegment, &has_gro)?;
    let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, socket.local_addr()?.port());
    Ok((socket, address.into()))
}

/// Returns the microseconds of CPU time per destination. A lost datagram is a timeout error.
fn measure_send_cost(
    sender: &mut Sender,
    batch: &'static [u8],
    sockets: &[UdpSocket],
    addresses: &[SockaddrIn],
) -> io::Result<f64> {
    let mut cpu_time = Duration::ZERO;
    let mut buffer = vec![0; batch.len()];
    for _ in 0..PASS_COUNT {
        for (sockets, addresses) in sockets.chunks(GROUP_LENGTH).zip(addresses.chunks(GROUP_LENGTH)) {
            let start = read_cpu_time()?;
            sender.send_to_all(batch, addresses)?;
            cpu_time += read_cpu_time()? - start;
            for socket in sockets {
                let mut received_length = 0;
                while received_length < batch.len() {
                    received_length += socket.recv(&mut buffer)?;
                }
            }
        }
    }
    Ok(cpu_time.as_secs_f64() * 1e6 / (PASS_COUNT * RECEIVER_COUNT) as f64)
}

/// Prints a Markdown table with each repeat's cost.
pub fn print_comparison() -> io::Result<()> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
    let mut senders = INTERFACES.into_iter().map(Sender::new).collect::<io::Result<Vec<_>>>()?;
    println!("| GRO | Datagrams | {} |", INTERFACES.map(|interface| format!("{interface:?}")).join(" | "));
    println!("|{}", " --- |".repeat(INTERFACES.len() + 2));
    for has_gro in [true, false] {
        let (sockets, addresses): (Vec<_>, Vec<_>) =
            (0..RECEIVER_COUNT).map(|_| create_receiver(has_gro)).collect::<io::Result<_>>()?;
        for datagram_count in [1, 4, 14, 28] {
            let batch = &PAYLOAD[..datagram_count * DATAGRAM_LENGTH];
            let mut costs = INTERFACES.map(|_| Vec::new());
            for _ in 0..REPEAT_COUNT {
                for (sender, costs) in senders.iter_mut().zip(&mut costs) {
                    costs.push(format!("{:.1}", measure_send_cost(sender, batch, &sockets, &addresses)?));
                }
            }
            println!("| {has_gro} | {datagram_count} | {} |", costs.map(|costs| costs.join("/")).join(" | "));
        }
    }
    Ok(())
}
