# sendmmsg with GSO against io_uring

**Decision:** `sendmmsg` with GSO. io_uring is no cheaper, and its zero-copy sends cost more on loopback.

## Problem

Sending is the relay's largest cost per viewer. io_uring saves system calls, and its zero-copy send saves a copy.

## Measurement

`cargo run --release -p experiment-send-path`: one socket sends a batch of 1,200 B datagrams to each of 4,000 loopback
sockets, 64 messages per system call. The ring has a registered descriptor, a single issuer and deferred task work.
Receivers are drained outside the timing, and every byte must arrive. Figures are µs of process CPU time per
destination (the process has one thread, and this clock includes any io_uring workers), without encryption. The
interfaces run in turn, three times, on a shared Zen 5 virtual machine with Linux 7.3. The machine's speed drifted by
up to 45% between repeats, so compare the same repeat across one row, not rows with each other.

| GRO | Datagrams | SendmmsgWithoutGso | Sendmsg | Sendmmsg | SendmmsgDontFragment | IoUring | IoUringZeroCopy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| true | 1 | 6.0/6.3/6.5 | 6.2/7.2/7.5 | 6.1/7.0/7.0 | 5.9/6.7/6.6 | 6.3/7.2/7.1 | 7.5/8.5/8.0 |
| true | 4 | 25.7/25.4/26.0 | 7.1/7.2/7.3 | 6.9/6.8/6.5 | 6.8/6.7/6.1 | 7.1/7.1/6.6 | 8.9/8.9/8.1 |
| true | 14 | 81.6/72.7/72.2 | 7.5/5.3/7.0 | 7.3/5.1/6.7 | 7.1/6.4/6.5 | 7.4/7.6/6.9 | 10.5/10.3/9.4 |
| true | 28 | 135.4/119.3/123.0 | 6.0/6.3/6.2 | 5.8/5.9/5.9 | 5.6/5.8/5.8 | 5.8/6.6/6.1 | 8.6/8.5/9.5 |
| false | 1 | 4.4/4.3/4.6 | 4.6/4.6/5.9 | 4.5/4.4/5.8 | 4.4/4.2/5.7 | 4.6/4.4/6.0 | 5.7/5.5/7.6 |
| false | 4 | 23.0/22.3/23.1 | 10.7/10.4/11.4 | 10.6/10.2/10.8 | 10.4/10.4/10.9 | 10.9/10.8/11.2 | 12.5/12.9/13.0 |
| false | 14 | 79.2/63.9/59.7 | 25.5/17.9/19.1 | 24.6/17.3/20.2 | 22.1/17.2/19.6 | 20.3/18.1/21.6 | 26.9/21.6/29.6 |
| false | 28 | 136.6/118.5/126.9 | 34.0/33.5/43.6 | 38.2/33.2/43.5 | 38.0/32.6/44.2 | 44.9/33.3/45.7 | 45.6/42.0/52.3 |

## Findings

- GSO is the gain: 11 to 14 times at 14 datagrams with GRO, and 3 to 3.7 times without.
- With GRO a send costs 5 to 7 µs whether it holds 1 datagram or 28, so the number of sends sets the cost
  ([send-interval.md](send-interval.md)). Without GRO each further datagram adds about 1 to 1.4 µs.
- The system call is not the cost: one `sendmsg` per destination is only about 0.2 µs above `sendmmsg`. That was the
  wrong guess behind trying io_uring, which can only remove what `sendmmsg` has removed already.
- io_uring is a few percent above `sendmmsg` in most pairs, within the noise.
- Zero-copy sends cost 1 to 5 µs more in most pairs. Loopback copies the payload anyway, so this says nothing about a
  network card. Each viewer's bytes are encrypted separately, so no buffer could be shared between sends.
- `IP_PMTUDISC_DO` saves about 0.1 to 0.2 µs, at the edge of the noise.

Loopback charges delivery to the sender. No receiver sleeps on these sockets, so wake-ups are not in the figures.
