# UDP I/O and the event loop

## Problem

A relay's capacity is set by the CPU time of its sends and wakeups, not by bytes or encryption. The socket layer has to
add almost nothing to the kernel's cost, and avoid kernel work where an option allows it.

## Measurements

`cargo run --release -p blindrelay-net --example socket_cost`, on a 32-core AMD EPYC virtual machine with Linux 7.3,
while other jobs ran (load average 3 to 7). Figures are the CPU time of one thread on loopback, so a send includes the
receiver's share of the kernel's work. Variants alternate, and each differs from the shipped one in a single option.

Microseconds to send 1,200-byte datagrams to one of 1,000 sockets with receive offload: median (quartiles) of 41 rounds.

| Datagrams | As shipped | Default `IP_MTU_DISCOVER` mode | No segmentation offload |
| --- | --- | --- | --- |
| 1 | 6.8 (6.7-7.3) | 7.1 (6.9-7.8) | 7.0 (6.7-7.6) |
| 8 | 10.1 (9.1-10.9) | 10.4 (9.8-11.0) | 49 (46-53) |
| 20 | 11.0 (10.4-12.6) | 11.5 (10.6-12.6) | 105 (100-108) |

Microseconds to receive one of 40,000 evenly spaced 60-byte datagrams a second, wakeups included: three runs.

| Coalescing quantum | 0 | 1 ms | 2 ms | 4 ms |
| --- | --- | --- | --- | --- |
| Per datagram | 7.7, 7.6, 8.1 | 2.5, 2.7, 2.6 | 2.1, 1.7, 2.3 | 1.9, 2.0, 2.0 |

## Decisions

- **Segmentation offload** is worth a factor of 9.5 at 20 datagrams. A batch of 20 costs about twice a single
  datagram (rows ran at different times and compare only roughly), so the protocol must minimize the number of sends.
- **`IP_PMTUDISC_PROBE`** lets the kernel skip the hashed IP ID. The medians are 0.3 to 0.6 µs lower, but with one
  datagram the other two columns do the same work and still differ by 0.2 µs, so the gain is barely above the noise.
  It stays because it also makes the socket ignore forged ICMP "fragmentation needed" messages. The cost is that an
  IPv4 path with an MTU under 1,228 bytes does not work, as with QUIC.
- **A 2 ms quantum** cuts the cost of a received datagram to about a quarter; 4 ms gains nothing more. It applies only
  while turns follow each other within 4 ms, so a quiet relay adds no delay. A busy one adds up to 2 ms a hop.
- **`ppoll`, not epoll.** It takes microsecond timeouts, and leaves no wait-queue entry on the socket between calls. The
  two were not compared by measurement.
- A `perf` profile of the sending benchmark is flat: no symbol exceeds about 5%, and the largest are in the kernel.

## Hazards of socket groups

- Over loopback a segmented message is steered as a whole, by its first datagram. The sender therefore ends a message
  where byte 1 changes. Receive offload merges datagrams in the same way, so it is off on the sockets of a group.
- With `SO_REUSEPORT` set before `bind`, a second relay process on the same port would start without an error and take
  over the steering. The first socket of a group sets the option only after it is bound.
- `EINVAL` from a segmented send can mean "no offload here" or "bad destination", such as port 0, which a remote peer
  can cause. Offload is switched off only if the same datagrams then succeed one by one.
