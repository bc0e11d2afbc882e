# One relay could withhold a revocation or outlast an expiry

Found by a model reviewer of the cryptography, by reading.

## How it showed

- A relay that answered each request for a long manifest with an empty chunk kept its turn, so the client never asked
  its honest relay. Invalid bytes in the shared buffer also made the client discard the honest relay's offer.
- A viewer checked the expiry of the publisher's credential only on a new header or manifest, so with a colluding relay
  it kept playing the frames of an expired credential.

## Cause and fix

A turn ended only on silence. It now also ends after 3 s, and each relay has its own buffer. A relay continues another's
bytes until that has been of no use once, and from then on only its own. Ending a turn only on a short chunk was rejected on
paper: a relay can deliver 4 MiB of invalid bytes at full speed, and then offer again.

A viewer now checks the expiry for each bundle. It keeps the keys, so a clock that is briefly wrong does not end playback for good.

## What no fix covers

A source has an invite, a clock and what its relays send. If all of them withhold a manifest, what it receives is identical
to a run in which the reporter was never revoked, and in that run the call must connect. The same holds for a viewer and a
revoked publisher. Telling the runs apart needs a recent statement of a trusted party that is online. The organization's key
is offline, and calls are promised to work without the roster. So one honest relay that has the manifest suffices, and without
one the bound is the credential's expiry.

## Cost

Computed: one buffer of at most 4 MiB for each relay that made an offer, instead of one for all. A hostile relay can take
two thirds of the time, and make one download fail.

## Tests

`hostile_relay_does_not_prevent_the_download_from_another` in `crates/client-core/src/manifest_download.rs`, and
`viewer_accepts_no_frame_after_the_expiry_of_the_publishers_credential` in `crates/e2ee/tests/protocol/join.rs`.
