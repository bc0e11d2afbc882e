//! The datagrams of `--input udp://`.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use blindrelay_net::socket::{BurstReceiver, TimedDatagram};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use super::pipe::Chunk;

pub struct UdpInput {
    /// Duplicates of the receiver's sockets, which only report readiness.
    sockets: Vec<UdpSocket>,
    receiver: BurstReceiver,
    datagrams: VecDeque<TimedDatagram>,
}

impl UdpInput {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let receiver = BurstReceiver::bind(address)?;
        let sockets = receiver
            .iter_descriptors()
            .map(|descriptor| UdpSocket::from_std(descriptor.try_clone_to_owned()?.into()))
            .collect::<io::Result<_>>()?;
        Ok(Self { sockets, receiver, datagrams: VecDeque::new() })
    }

    /// Returns how many datagrams the kernel has dropped from full buffers.
    pub fn get_drop_count(&self) -> u64 {
        self.receiver.get_drop_count()
    }

    /// Returns the next datagram and when it reached the host, which precedes any suspension.
    pub fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Chunk>> {
        loop {
            if let Some(datagram) = self.take_datagram()? {
                return Poll::Ready(Ok(datagram));
            }
            ready!(self.poll_readable(context))?;
        }
    }

    /// Like [`poll_datagram`](Self::poll_datagram), but returns `None` instead of waiting.
    pub fn take_datagram(&mut self) -> io::Result<Option<Chunk>> {
        if self.datagrams.is_empty() {
            self.receiver.receive(&mut self.datagrams)?;
        }
        Ok(self.datagrams.pop_front().map(|TimedDatagram { payload, arrival_time, .. }| {
            let now = Instant::now();
            Chunk {
                bytes: payload,
                arrival_time: now.checked_sub(arrival_time.elapsed().unwrap_or_default()).unwrap_or(now),
            }
        }))
    }

    fn poll_readable(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut result = Poll::Pending;
        for socket in &self.sockets {
            if socket.poll_recv_ready(context)?.is_ready() {
                // Clears the readiness. The caller then reads every socket.
                let _ = socket.try_io(Interest::READABLE, || Err::<(), _>(io::ErrorKind::WouldBlock.into()));
                result = Poll::Ready(Ok(()));
            }
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn capture_time_includes_the_time_that_a_datagram_was_queued() {
        const DELAY: Duration = Duration::from_millis(100);
        const CLOCK_TOLERANCE: Duration = Duration::from_millis(20);
        let mut input = UdpInput::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        sender.connect(input.receiver.get_local_address().unwrap()).unwrap();

        let send_time = Instant::now() + DELAY;
        let send_later = async {
            tokio::time::sleep_until(send_time.into()).await;
            sender.send(b"fresh").unwrap();
        };
        let (result, ()) = tokio::join!(biased; poll_fn(|context| input.poll_datagram(context)), send_later);
        assert!(result.unwrap().arrival_time + CLOCK_TOLERANCE >= send_time);

        sender.send(b"queued").unwrap();
        tokio::time::sleep(DELAY).await;
        assert!(poll_fn(|context| input.poll_datagram(context)).await.unwrap().arrival_time.elapsed() >= DELAY);
    }
}
