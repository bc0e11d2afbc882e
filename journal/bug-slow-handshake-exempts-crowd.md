# One slow handshake made a relay read every joiner's acknowledgements

**Found by** a model that compared the capacity of `capacity-browser` with that of 0.4.0.

**How it showed.** 3,000 viewers failed on one thread, which passed that count with 0.4.0. The thread saturated at the end of the ramp and withheld video. The socket filter
dropped 3.9 million packets of the run instead of 5.0 million.

**Cause.** Since [an earlier fix](bug-unmetered-tunnel-input.md), an unfinished handshake kept its own tag and all later ones exempt from the [filter](browser-capacity.md#shedding-acknowledgements), for up to 10 s.
At 20% loss a page races its handshakes and abandons one in about fifteen joins, so some handshake was always unfinished. The relay then read about 60 acknowledgements a second
from every viewer of the last 10 s, which is half of the ramp.

**Fix.** A tag stands for 2 ms instead of 1 s, and the filter lists the tags of the unfinished handshakes. A session keeps its exemption until the client has acknowledged the handshake's last
frames, and at most 128 ms longer. So it also loses the 2 to 3 s that every session had in 0.4.0. The same run then passed, and the filter dropped 5.6 million packets.
Beyond 240 unfinished tags, the later ones are exempt as one range, as before.

**Cost.** While clients connect, a busy worker replaces its filter up to 16 times a second instead of once. Tags repeat after 131 s, so a new handshake also exempts the few older sessions with its tag.

**Rejected.** A serial number as the tag would be exact, but would tell anybody how many clients have connected between two of their own handshakes.

**Tests.** `filter_passes_every_held_tag_and_few_others` in `crates/carrier/src/web_transport/shedding.rs`, and the filter's test in `crates/net/tests/socket.rs`.
