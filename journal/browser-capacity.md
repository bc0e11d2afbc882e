# More browsers on a thread

**Problem.** With the [dedicated sender](quic-sender.md), a thread held 1,700 lossy and 2,250 clean browsers, against targets of 2,800 and 4,000.

All figures are from a guest on an AMD EPYC of the Zen 3 generation, without AVX-512, which ran up to four benchmarks at once on disjoint CPUs.

## Where the time went

At 2,200 lossy viewers, QUIC's encryption took 24% of the thread, the rest of the carrier 12%, and receiving in the kernel 10%. A viewer sent
about 70 packets a second, of which 4 held a datagram. The server sent 4 packets a second that held only an acknowledgement, beside 7 sends of media.

## Sealing

Nanoseconds for one packet, including a copy of it:

| AES-128-GCM | 1,422 bytes | 1,424 bytes | 20 bytes | 1,424 bytes on Zen 5 |
| --- | --- | --- | --- | --- |
| `aws-lc`, in place | 514 | 484 | 161 | 212 |
| `aws-lc`, out of place and without the copy | 502 | 462 | 162 | 180 |
| **`ring`** | 328 | **302** | 131 | 304 |
| RustCrypto | 814 | 787 | 204 | 941 |

`aws-lc` uses VAES only together with AVX-512, and `ring` has a kernel for AVX2. So `QuicPacketKey` takes `ring` on CPUs of that kind. Payloads are padded to whole
blocks where the path has room. A header mask costs 9 ns if it does not wait for its own packet's encryption, so a batch is sealed first and masked afterwards.

rustls hides its keys behind trait objects. Its key log supplies the traffic secrets, from which the sender derives its own keys. That restricts QUIC to
AES-128-GCM, which every client has, and frees the TLS state of an open session.

I expected most from one call that computes all masks of a batch. It saves 1 ns of 9 with `aws-lc`, and 5 with RustCrypto, so it was dropped. Our own GCM
kernel would remove about 95 ns of set-up for each packet, but the project writes no primitives.

## Shedding acknowledgements

Chromium acknowledges each of the four packets after a gap at once, and offers no extension that would slow it. The server needs only a sample: for key updates, for the length
of packet numbers, and to let the client forget old ranges. Most of an acknowledgement's cost is in the kernel, so skipping its decryption would gain little.

From 256 sessions on, a worker does two things. To the client both look like loss, so they need no negotiation.

- **A socket filter drops 15 of 16 packets that are too short for a link's datagram.** A handshake needs all its packets. So the first connection ID has a tag
  of the second in which it was issued, and the filter exempts the last three tags. Later IDs have a random one, since they must not be linkable.
- **The acknowledgement of up to three short packets waits for the next batch.** A sender's fourth packet, or 1,200 bytes, still gets one in time.

A client repeats each range until the server acknowledges a packet that listed it, and at about ten ranges its packets pass the filter. So the server's acknowledgement
now leads a batch, in the padding, and also goes out when the client lists over four ranges. In simulated time, the server then reads 91 of a lossy viewer's packets instead
of 429, and makes 40 sends instead of 79.

| Rejected | Why |
| --- | --- |
| Announcing a long `max_ack_delay` | It is fixed before the server knows whether the client is a viewer, and would lengthen the probe timeout of every handshake and call |
| Receive offload | It would gain only against a generator that sends with segmentation offload, which no browser does |
| A tag of a few bits, which wraps | An audience that joins together would be exempt together, and so return to the full load every few minutes |
| Padding the client's datagrams, so that the filter could drop longer packets | It costs calls on narrow links their bytes. [A short padding](keyframe-lateness.md) later proved free |

The costs: a close can be dropped, so that session ends by its idle timeout. The kernel counts the filter's drops as UDP receive errors. It also has one count for them and for
a full buffer, so the socket checks its buffer before each read, and reports an overflow only for a second in which that was nearly full.

Chromium 156 and Firefox 153 played at 15% loss with both measures forced on, Chromium for 50 s without a missing frame.

## Each change by itself

CPU time in µs for a viewer-second, with one run each. A saturated worker withholds video, which flatters its figure, so those runs are marked.

| Design | Lossy viewers | µs | Slowest join, s |
| --- | --- | --- | --- |
| Before | 2,200 | 403, saturated | 13.9 |
| Own keys, and masks after the batch | 2,200 | 403, saturated | 13.5 |
| And `ring` | 2,200 | 395, saturated | 4.9 |
| And a filter that passes one of 8 | 2,200 | 363 | 2.0 |
| And deferred acknowledgements | 2,400 | 326 | 2.3 |

The share of QUIC's encryption fell from 24% to 15% with the first two, and that of receiving in the kernel from 13% to 5% with the filter and the leading acknowledgement.

## A flood of handshakes

Up to 256 forged requests waited in one queue with the clients that had answered a retry, which is 5 s at a busy worker's 50 handshakes a second. A client with an
unproven address now gets a retry if it would wait for over 100 ms, and each retry is sent twice. In simulated time at 20% loss, the median handshake during a flood
fell from 3.25 to 0.55 s. Of 2,000, 28 still took over 3 s, and 36 with single retries: the retry is one more exchange under the client's backoff. The player's racing is not in that figure.

On real processes, with 1,600 lossy viewers and 50,000 such packets a second from one address, the slowest join took 1.9 s in each of three runs, as it did without a flood.

## Results

Three searches of two runs each at `97c897da`, which also has the shared-digest cipher and a budget for bursts of TLS handshakes. The two scenarios ran at once.

| Scenario | Passed | Failed |
| --- | --- | --- |
| `capacity-browser` | 2,250, 2,450, 2,450, 2,650 | 2,450, 2,650 |
| `capacity-browser-clean` | 3,600, 3,800, 4,000 | 3,600, 3,800, 3,800 |

Every failure missed a bound on delay at 72 to 77% utilization, and one at 3,800 also violated P5. [The cause](keyframe-lateness.md) was traced later. 2,800 lossy viewers were not run at this commit, and had failed at every earlier one.
In another session on the same kind of host, `418123f` passed `capacity-lossy` with 2,400 native viewers in three runs of three, and with 2,800 and 3,200 in one each.

Twenty real pages beside 2,800 emulated ones resumed within 3 s in 31 of 34 failovers. In a run before standby sessions and that budget, it was 28 of 29,
and the emulated ones' p99 was 2.9 to 4.6 s. The slow ones belong to crowds of over 1,200, and were not traced.

## The roofline

The thread's time for a clean viewer-second of 165 kB, at 4,000 viewers and with the [shared-digest cipher](shared-digest-cipher.md):

| Part | µs | Floor, µs | What sets the floor |
| --- | --- | --- | --- |
| Sending in the kernel | 72 | 72 | 5.5 segmented sends, their copy, and loopback's delivery |
| QUIC's encryption | 44 | 35 | 115 packets at the library's 302 ns |
| The link cipher | 18 | 18 | Taken as measured |
| Copies | 12 | 0 | Both layers could seal in one buffer with headroom |
| The carrier | 11 | | |
| Receiving in the kernel | 3 | 3 | |
| Links, feeds and the rest | 35 | | |
| Total | 195 | 128 | |

A thread passes up to about 78% utilization, because a keyframe adds a fifth to a second's bytes and the ramp's joins come on top. So the floor is about 6,000 viewers (computed).
A join's profile is flat: the public-key operations of TLS and of the link take about 160 µs each, and quinn-proto about as much (Zen 5, without link-time optimization).

## SRS and WebSocket

On a busy Zen 5 guest, three alternating runs each: SRS 6.0 with `mw_msgs 32` took 1.8 to 2.0 ms for a player-second at 200 players, and saturated its core and delivered no frame in time at 550.
Our thread took 0.31 to 0.41 ms for a clean browser-second at 2,200, in six runs without the shared-digest cipher. All six missed the scenario's bounds, with a load generator that was 0.3 to 2 s late on its two CPUs.
So this compares CPU time, and not capacities.

Over WebSocket, one Zen 3 thread sent 1,500 SDK viewers the whole stream at 75% utilization. That was on loopback without delay, where TCP is cheapest, but the thread also paid for waking each viewer's thread.
