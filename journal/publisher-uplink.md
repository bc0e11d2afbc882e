# What a publisher sends on its uplink

All figures are simulated.

## The bundle interval

A bundle costs about 250 bytes of signature, hashes and headers. The interval is now the time that the link needs for
10 kB, between 5 and 40 ms. On light-load with 20 viewers, this change alone took the median delay from 21 ms to 1 ms and the
99th percentile from 34 ms to 4 ms. A link's rate grows only when it is used, so an audio-only stream stays at 40 ms, and a relay
with a thousand of them checks no more signatures than before.

## Renditions

The publisher drops renditions before it seals them, because a sealed one that is missing makes relays leave their parent.
It needed no second controller: the link's controller is offered *steps* instead of layers (the lowest rendition, the lowest
with each other one, and all), and probes for the next step as it does for a viewer's next layer.

With 100, 450 and 1,200 kbit/s, a 2 Mbit/s uplink carries all three, and 800 kbit/s carries the lower two. At 1.7 Mbit/s, where the lowest and
the highest barely fit, the first version froze up to 38% of the video on six seeds: each step down looked like a faulty
ingest relay, and every trial of another relay put a second copy on the same link. Without those trials the worst of eight seeds
froze 2.2%, and fast viewers had the top rendition for at least 77% of the time. The price is that a narrow ingest relay is left only when it cannot carry the
lowest rendition, or [has a queue of its own](bug-narrow-ingest-relay.md).

The same runs gave viewers one picture in two renditions, from overlapping bundles. A receiver now accepts one rendition of
a picture, and reports a gap if the other was the keyframe that it would have switched at.

## The standby

A standby is an ordinary publisher whose registration waits for a vacancy, and which starts over with a new key instead of
exiting. With 300 viewers, the slowest plays again 1.35 s after a kill and 1.40 s after a partition.

An active publisher that reaches the roster but no relay would block its standby for good. So in this mode it gives up its
incarnation after 2 s without a relay, and the takeover then took 3.5 s. The price is a readmission of the audience after an outage of all relays.
