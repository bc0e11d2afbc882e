# Browsers and firewalls

**Problem.** Subscribers will not run a command, and a network that blocks UDP got no service. Earlier trials had shown
that `ViewerNode` runs as WebAssembly, and that WebTransport with quinn's congestion control delivers 21% of the stream
at 5% loss, against 100% without it. The current figures are in `docs/browser.md`.

## Decisions

**One router for browsers and native clients.** Both have a preferred datagram carrier and a WebSocket fallback, so
`TunnelRouter` is sans-IO, and each driver only opens, sends and closes. Links already survive a change of address, so a
change of carrier needed nothing in the state machines.

**The fallback is for the whole client, not for each node.** Falling back for one silent node would handle firewalls that
block only some ports. But every failed relay would then make its clients, sources among them, look up a gateway's name.
The cost of this choice: a publisher whose firewall passes the relays' UDP port and drops the roster's does not fall back.

**UDP is probed with a manifest request.** A copy of a link's datagram would move the link to UDP, and stall it on a network
that passes UDP one way. Roster nodes do not answer that request, so an administrator's short command stays on TCP.

**A loopback source address for each client address.** A relay gives one address 400 handshakes a second, or 8 under
pressure, and all clients of a gateway would share that. Exempting the gateway would let one client flood through it. A keyed
hash into 127.0.0.0/8 keeps the relay's own limit for each client, with no change to the relay.

**The site serves its manifest.** Without it, anyone could make a link with their own organization's ticket, and show a
broadcast under the newsroom's origin. The file also lets old links find new relays, which a browser cannot do over UDP.

**Audio is the video's clock.** Packets are scheduled end to end on the audio context, and a picture is drawn when its time
is audible. The viewer runs in a worker, whose messages drive playback while a hidden page gets no animation frames.

## What went wrong

| Finding | Before | After |
| --- | --- | --- |
| The player dropped a datagram whenever the writer's `desiredSize` was 0, which in Chromium 156 was after every write. All functional tests passed, because the link repaired one datagram in each round. My first guess was the relay's initial rate; a log of datagram lengths showed one answer for each burst of seven | First picture at 15% loss: 1.52 to 2.16 s | 0.72 to 1.26 s |
| The decoder held the first keyframe until more pictures came. `optimizeForLatency` ends that | 0.72 to 1.26 s, 10 joins | 0.50 to 1.02 s, 30 joins; 0.50 to 1.31 s in another run at a load average of up to 144 |
| The playout delay used a short window for 2 s and then one of 20 s. A backlog that took longer to arrive kept its delay | 32 pictures behind for 20 s | 8 to 10, with a window that grows with the time since the join |

The ten-minute run before the last change had one of 480 flashes 493 ms from a beep, and the rest within 38 ms. A short run
had one of 460 ms. I did not trace them; a skip to the live position is the likely cause. The run after it had none.

I first believed that headless Chromium never hides a tab, and simulated it. It does; Playwright's focus emulation keeps every page
visible. With that off, a hidden tab's timers fire once a second, and the worker's messages kept the sound playing for two minutes. A real
sleep, Safari and phones are untested. Firefox 153 played 720p over WebTransport at 15% loss for 35 s, through the loss of its gateway,
with no missing frame and no decoder error. A recording of 8 s of its output had the tone and no silence.

## Measuring TCP

The kernel had no `netem`. Clients ran in a second network namespace, behind two TUN devices and a script that dropped all
UDP, dropped TCP packets at random, and delayed the rest by 25 ms each way. There were three relays and three roster nodes.
`ip route ... congctl lock cubic` selected CUBIC. The clients ran as root, so their own sends used BBR. Frame delay was not
measured. In the same setup, a call bound to an interface without a route opened no TCP connection.

I expected TCP to fail at 5% loss, as in the trial. With BBR it delivered every frame up to 15%, but joins took over 3 s from
10%. The links' timeouts were not changed for TCP.
