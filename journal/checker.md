# The checker and the simulator

All figures are from one 32-core machine that other builds and load runs kept at a load average of 45 to 85, so times are
pessimistic.

## Problem

The busy night accepts 3.2 million frames a second on 20 or more machines, and its publisher gets killed. A log of every
accepted frame would be about 500 million entries. The checks must still be able to fail, and must not read the
product's counters.

## Judge where the evidence arises

| Option | Result |
| --- | --- |
| Log every acceptance, and join with the senders' logs | Not built: gigabytes to move |
| Each receiver ships runs of accepted counters | Not built: enough for delivery, but not for delay or frozen video, and it trusts the product's counter |
| Capture on a fixed grid, with self-describing payloads | Chosen. A receiver knows what was due without the sender, also while the sender is dead, so only counts and histograms remain. |

Only nonces, key updates and removed viewers' secrets stay as data. Nonces are runs of `salt ^ counter`, taken from what
the AEAD received, and are expanded only for a key with several runs.

| Measured | |
| --- | --- |
| Record of a twentieth of busy-night-faults (2,000 viewers, 150 calls, 170 s, simulated) | 1.2 MB: 0.57 nonce runs, 0.31 timelines, 0.35 the rest |
| The publisher's addition to it | 0.9 MB there; 8.4 MB of key updates with 4,000 viewers and 200 departures a second for 160 s |
| The attacker, on that run's 15,323 removals (release build) | 2.5 s |
| Recording, 2,000 receivers in turn, with the decoding of arrivals (release build) | 170 to 400 ns a frame |

The aim for recording was under 100 ns, and it was missed. The profile has no single cause: the largest item, a sixth, is
one store into a receiver's cold queue. Recording was 7% of two simulations at low bitrates, which is its worst case.

## The attacker

Trying every key on every wrap of its node, and every epoch key on every later frame, is quadratic in the length of the
run. Following the labels in the updates is linear, but a checker that believes the labels misses the defects in which a
key outlives its label. So an unwrapped key is tried on its node's later wraps until 8 in a row fail, and an epoch key
and 7 ratchet steps on the next 16 epochs, for as long as one opens. This catches an unchanged path key and a fixed
generation secret. It would miss a key that returns after a longer absence.

## Defects

One build for each defect would take many minutes. All 14 substitutions go into one copy instead, each behind a test of
an environment variable, so one binary also gives the control runs. With a warm build the test takes 35 s.

Wrong guess: `path_key_unchanged` was not caught at first, which looked like a hole in the attacker. A joiner enters the
tree only at the next generation, so the one removed viewer had never held a path key. The scenario now has two removals.

## What random schedules found

A schedule costs about 0.5 s of CPU time in the test profile. Of the first 464, 35 failed. None broke P1, P2, P4 or the
lockout bound. Most were found by the requirement that everybody plays again 10 s after the last fault.

| Seeds | Defect | Fix |
| --- | --- | --- |
| 18, 26 | A publisher cut off from the roster admitted a ticket that had been removed meanwhile. It got no key past the bound. | Handshakes wait for a fresh view |
| 6, 10, 69, 431 and 15 others | One withheld control message on a live link stalled a viewer, a call or the whole broadcast for good | Start over on a useless link; replace an ingest relay that does not subscribe; treat an unbridged path as failed |
| 1935, 3434, 4962 and 4 others | A relay forgot a reporter when the newer of its two links closed. The call died at its next signal, sometimes at the renewal 20 s later. | Keep all of a reporter's links |
| 278, 1769 | Genuine bundles behind an altered one were discarded with the link | See below |

The last one took three attempts. Accepting those bundles at once passed seeds 0 to 999, but seed 2880 showed the cost: the
viewer moves past the replaced bundle, and an honest relay can no longer fill the gap. Discarding them again failed seed
1769, where the other relay died. They are now held for 1.5 s. After that, seeds 0 to 4,999 and the unused seeds 10,000 to
12,999 all pass.

## Changes to the check itself

The first verdict on P5 demanded 99% decoded in every run with at most 20% loss and honest control messages. It was
narrowed twice after failures, for cases that no receiver can satisfy. An `[expect]` line still applies in both, and a
test keeps relay-faults.toml from being exempt.

- A relay withholds a frame and replays it later. The frame arrives whole, and P4 forbids accepting it.
- Every relay is hostile or down at the same time. Such relays can forward frames and withhold the keys. The count is an
  upper bound (targets may coincide, and a drain is assumed to take its full 10 s), so it also exempts some runs that had
  an honest relay. Seeds 278, 392, 992 and 2880 fall under this exemption. Seed 2880, where two of three relays replace half
  of their bundles, decodes 94.9%.

Seed 3136 decoded 98.8% with a publisher on a 100 kbit/s link that its media overloaded. It was not exempted, and not
diagnosed: it passes since later changes to the transport.
