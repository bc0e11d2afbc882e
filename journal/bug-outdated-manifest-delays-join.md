# A viewer whose known relays had all moved joined after 3.4 s

**Found by** a model that tested the SDK.

**How it showed.** An SDK viewer with an outdated stored manifest, or any native viewer with an old ticket and a bootstrap name, missed P5's 3 s.

**Cause.** The search for a newer manifest started after 3 s of silence, and then took 0.4 s.

| Option | Outcome |
| --- | --- |
| Add the ticket's relays to the candidates | Rejected on paper. A ticket has no manifest version, so those may be dropped relays, which would get the ticket and could hold the viewer. It also does nothing for an old ticket |
| Search after 1.5 s while the client has never had an answer | Chosen. A search sends only a request for the manifest. Call parties keep 3 s, since each further relay learns their address |

`watch` with an old ticket and a bootstrap name, on loopback, in three alternating runs: 3.43 to 3.45 s before, and 1.94 to 1.98 s after.

**Cost.** A client that starts during an outage, or needs over 1.5 s for its TCP fallback, looks names up and asks the ticket's relays 1.5 s sooner.

**Test.** `viewer_with_an_outdated_manifest_asks_the_relays_of_its_ticket_within_2_s`. It replaces an expected failure that ran the viewer without its driver, which is what searches.
