# Relay cost per viewer

## Problem

The first version held 2,500 viewers of the 1.2 Mbit/s stream on a core, but 500 calls overloaded one: 67% of audio was
delivered. Unless stated, figures are single runs on 8-core virtual machines. Identical builds differ between those machines
by up to 3x (4,066 and 11,066 viewers per core in one round), so only runs on the same machine are compared.

## Changes, each by itself

| Change | Before | After | Cost |
| --- | --- | --- | --- |
| Send interval by path, 120-200 ms instead of 80, with less redundancy at high loss and more at low | 4,056 viewers per core clean, 3,231 lossy | 5,128 and 4,219 | Median delay +48 to +58 ms. Wire ratio at 5% loss 1.175 to 1.228; at 20% 1.465 to 1.441 |
| Call bundles of 40 ms instead of 20 | 500 calls: overload | 0.97 cores, all bounds hold | Audio median +8 ms at 20% loss |
| Free a call's bundles once sent, instead of after 3 s | 0.97 cores, 182 MB | 0.79 and 0.90 cores (two machines, of which the slower still overloaded), 44-62 MB | None |
| The assumed 15% loss of a new link fades instead of staying as a weight | Clean wire ratio 1.097, 5,128 per core | 1.056, 5,355 | None |
| Failure target at 5% loss 0.08 instead of 0.03 | Wire ratio 1.225-1.244, against a bound of 1.25 | 1.195-1.21 | More repair requests; too small to measure |
| Serve a few feeds per turn, and attach key slices at that time | Overloaded: 46% of video frozen | 1.3% on the same machine | No gain below saturation. It also ended the event loop's send phase early, so that handshakes starved viewers; that took a second fix |

On an idle 32-core machine, the first four together took `evening.toml` from 1,673 to 2,133 viewers per core and
`capacity.toml` from 4,529 to 5,900 (medians of three alternated runs).

## Tried and dropped

- **mimalloc.** malloc and free were 20% of a call relay's profile. It saved 8% of CPU on calls and 6% on lossy viewers, and
  nothing on clean ones, but raised the relay's memory from 25 to 41 MB (clean) and 36 to 66 MB (lossy).
- **Intervals above 200 ms.** Not built. A viewer pings after 260 ms of silence and leaves after 350, and a key slice needs
  two batches within its 450 ms lead. All three would have to grow, and failover with them.

## Wrong guess

The design said that sends set the cost, not bytes or cryptography. That holds down to about 10 sends a second. At five,
going from 80 to 200 ms removed 60% of the sends and only 21% of the CPU. A profile of `capacity.toml` shows why:

| Share | Where |
| --- | --- |
| 43% | Kernel: allocating, zeroing and filling socket buffers, and loopback delivery |
| 27% | AES-GCM, about 0.4 µs a datagram |
| 5% | Copies and the allocator |
| 25% | The state machines, with no function above 2%; they appear to be cache misses on per-link state |

What remains is mostly per byte. The next gains would be larger datagrams and a real network card, not fewer sends.

## Overload

A worker refuses newcomers when it has a backlog 88% of the time, averaged over a second.

- A 500 ms window flapped with the keyframe cycle: it refused at 0.69 cores, and admitted between keyframes until 1.0.
- An extra rule, refusing after 400 ms of continuous backlog, mistook a failed relay's viewers for overload. It turned away
  1,081 of them, they moved to other machines, and the slowest resumed after 21.7 s. It was removed.
- So a crowd that exceeds a worker's capacity within about two seconds is admitted, and raises everyone's delay: 5,000 joins in
  5 s on one thread gave a p99 of 839 ms with every frame delivered. `--max-viewers` has no such lag. The relay does not shed viewers.
