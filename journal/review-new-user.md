# Review: a new user

A model that had not written the code cloned `c29a8a6` and followed the README and the quick start, also on two cores. The demo,
the quick start and all 301 tests passed.

Fixed: the README's time for the demo left out the first build, and the video example did not name its prerequisites.

Fixed later: the output of several commands mixed in one terminal, so the quick start sends background commands to log
files. The statistics had no legend, so the demo explains its terms. "remove briefing" and "invites: accepting 0" now
read "remove 1 viewer from briefing" and "invites: none is left, so no source can call".

## Second review

Another model cloned `91e85b3`, built it on eight cores and ran it on two. The demo passed in 23 s, and all 323 tests in
4 min 6 s. Every step of the quick start behaved as written. The video example, with `ffmpeg` as the decoder instead of
`ffplay`, lost no datagram at 1 Mbit/s with and without `--loss-percent 15`, at 4 Mbit/s with it, or at 8 Mbit/s without
it (8 s each, on six cores). Nothing needed a fix.

## Upgrade from 0.1.0

Another model set up two relays and three roster nodes with `c12113e`, with an encrypted administrator's credential, three kinds of
tickets, removals, a readmission and a revoked invite. It then took only the changelog's required steps with `6be55d9`, on loopback. Valid
tickets and invites worked, and removed and revoked ones exited with 4. `subscriber sync` removed a subscriber whom 0.1.0 had readmitted.
The quick start's commands ran unchanged. Not checked: a program that uses the SDK of 0.1.0, and the systemd units.
