# Enrolled relays

**Problem.** Each new relay needed the offline key and a push. Listing spare relays in advance worked badly: with 40 of 43 off, `status` failed, and a browser's join took up to 5.3 s.
A credential that adds relays lies on every such host and in every cloud's user data, so it will be stolen. A call's relay sees a source's address, so the thief must get no call.

## Where the list lives

| Option | Outcome |
| --- | --- |
| An online key that signs manifests, or a second list inside the manifest | Rejected on paper. Every client reads the manifest, so each use of it would need a filter, and one missed filter leaks a source's address. Each change would reach every client and disk, and two signers fork |
| Signed leases that relays gossip | Rejected on paper. A lease of seconds needs synchronized wall clocks, which nothing else does. A thief can backdate a lease to displace honest relays |
| The roster | Rejected on paper. It would give one exact count, but it has only max-registers, relays would become its clients, and it would have to admit the stolen credential |
| A link from the enrolled relay to every listed one, which lists it while the link is heard | Chosen. Nothing is stored, and no clock is compared. It costs a ping twice a second for each pair |

The list is a separate field of `Trust`, which is never stored, merged or encoded with the manifests. Ranking, tickets, invites and manifest searches read only the manifest, so they
needed no change. Only `ViewerNode` handles the message, so a hostile relay cannot give a call party an enrolled relay either.

## How viewers get there

A list on the site or in a datagram would let joiners start at enrolled relays. But every copy is outdated for some seconds, in which dead entries slow joins. So joins start at
listed relays, and the existing balancing moves them on. The price is that listed relays bound the rate of joins, at 6 to 12% of their viewers twice a second.

A viewer gets the one record that precedes a redirect, and a sample of eight for failovers, about 2.5 kB. It verifies each, so an enrolled relay cannot pass viewers on to a revoked one.
The balancer's plans always started at their first target, which would fill 40 new relays one after another; enrolled targets take turns.

## The count

Each listed relay admits the first relays of a credential, up to its count, so a thief cannot displace a running one. Relays that start together would split the slots differently at each,
so a relay asks one listed relay first, the same for all. A thief can ignore that order and show each listed relay other relays, but none of them, and no viewer, ever knows more than the count.

A relay withdraws if more refuse than accept it, which repairs a split. [A tie](bug-waiting-relay-displaces-running.md) needed a further rule. The first version counted refusals from before the withdrawal, and a waiting relay then never got a free slot.

## Measurements

On virtual time, 40 relays each have a viewer within 10 s, out of 240, and drain together without a lost frame. `tests/reproductions/broadcast/enrolled-relays BINARY 40 240 10` does the same
with real processes, each enrolled relay in a network namespace. With a release build, all 284 processes on three CPUs of a busy machine, and audio only:

| Of 8 runs | Result |
| --- | --- |
| Until every relay had served a viewer | 5.0 to 7.1 s |
| Missing frames, of about 200,000 | 0 in four runs; 19, 108, 109 and 401 in the others |

Three of the runs with a loss were traced. In two, viewers reported a stall and a gap before the drain, while the CPUs were saturated. In the third, a viewer reported during the drain that the
relays were full, and lost 67 frames. An idle machine has not been measured. At optimization level 1, three runs took 8.5 to 15.9 s and lost up to 15,326 frames.

### Where the frames were lost

Two runs on two CPUs lost 657 and 9,087 frames, and the logs of the viewers with a gap showed three causes. None was the handover of a move.

| Cause | Outcome |
| --- | --- |
| The start of 40 processes left the listed relays, each one process among 284, without CPU time for 2 to 5 s. Links give a block up after 1 s, and a relay retains 3 s | Most of the loss. It is an outage, and it is reported as one |
| A viewer was not scheduled for about 1.1 s | Probably the [window in which a pause looks like a restore](bug-paused-receiver-skips-frames.md) |
| The starved listed relays admitted about 70 viewers each, and the draining ones exited after 4 s with viewers left | Fixed: an enrolled relay drains for up to 25 s. Listed relays keep 4 s, because a rolling restart waits for each |

The wrong guess was that the moves lost the frames. With the longer drain, on a machine with a load average of 60 to 130:

| Placement | Until every relay had served a viewer | Missing frames |
| --- | --- | --- |
| All processes on three CPUs | 3.8 to 6.1 s in seven runs, and 14.5 s in one | 0 in seven runs. 9,498 of 320,000 in that one, all in a stall before the drain |
| Roster, listed relays and publisher on one CPU, the others on two | 5.6 to 7.5 s | 0 in six runs |

At `ed885890`, on five CPUs of a machine with a load average of about 240, nine runs of nine lost no frame. Six had audio only, and every relay had served a viewer
after 4.2 to 5.3 s. Three also had 1.2 Mbit/s of video, and took 4.8 to 5.8 s. At `a495407b`, three runs with audio took 4.4 to 4.8 s, and lost none either.

CI's script still does not judge lost frames. It lost none in six runs, but any stall of its host of over a second loses some. The SDK's tests judge them on virtual time.

## What a thief tries

| Attempt | Defence |
| --- | --- |
| Ask whether a reporter is listening, or carry a call | Only keys of the manifest are admitted for that. As a child it may name a line's ID, but gets an empty broadcast of that ID |
| Become a parent from below: relays take a stream, and send hellos, to a child that announces it while their own sources fail | An enrolled child's announcement is dropped |
| Use a listed relay's address with its own gateway, or a key with the same first four bytes, which name a relay in resumption tokens | Such a record is invalid |
| Fill a worker's streams, which lines share | Enrolled relays get 4,096 links at a worker, a quarter of its streams |
| Register and leave in a loop | 50 registrations a second, and viewers get a new sample at most every 3 s |
| Replay an honest relay's record to keep it listed after its death | The hello needs the relay's own key |
| Ask the roster about publishers | The roster refuses the role. It had admitted every role but the reporter's |

What remains is in the [threat model](../docs/threat-model.md): the thief sees subscribers' addresses, and is a hostile relay to them.
