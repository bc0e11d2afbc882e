# A data loss revived void links, and its recovery lapsed members

Models that tested the administration of 0.4.0, and one that checked recorded histories, found these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Lapsed links played until the site resent its events, and replaced ones for good | Only the roster knew that they were void, and the latest activation revoked nothing | Feeds revoke all links from before the gap serial. An activation also revokes the member's earlier tickets |
| A renewal that was resent before `sync --record-local-list` was removed by it | `sync` repeated every lost removal that an issue had passed | It restores the record with its original time, unless a later activation is recorded |
| After a rollback, a member whose link had been replaced got 409, which voided that link | A publisher restored the revocation without its cause, and the request recorded it as a lapse | The serial above which the service has issued is in the channel too, so the publisher restores both. A refused request writes nothing |
| Instances exited with 2 while the loss was accepted | Their health check wrote the gap serial back, which their role may not | Any client that may not write repeats the read |

Refusing events until the lists are recorded was rejected: the site would have to wait for every administrator, and a lapse could not be applied meanwhile.

The first fix for the rollback only stopped the request from writing. A test with a running publisher then showed that the member stayed refused after the whole recovery.

A model that tested the fix then found these:

| How it showed | Fix |
| --- | --- |
| A replacement that was resent before the lists got a final 404, and the imported link played | It gets 503 until the recovery is complete |
| A resent activation from a site whose clock was ahead undid the removal that had followed it | The removal stores that activation's time in the channel, and lists keep it |
| A second loss with a running publisher lapsed every member | The revocation of the earlier serials is marked as readmitted too, and `sync` reads that mark |
| Events before the lists discarded a readmission, and a list before the events removed a renewed member | Lists restore removals and readmissions as records with their original times, instead of removing anew |

It also found that the upgrade voids members' links and tickets from before a loss that 0.4.0 has recovered. That stays for links: the replaced ones are among them, and nothing tells them apart.

**Tests.** `membership::recovery`, the model's `recovery_in_any_order_keeps_every_property`, `feed_revokes_the_links_from_before_an_accepted_loss` and
`membership_credential_reads_a_gap_serial_that_it_cannot_write_back`.

**A request for a link voided an imported ticket** on a roster that 0.4.0 had recovered, because every request of a member with an activation revoked the serials from before the loss.
That guaranteed nothing, since the request may never come. Now only an event or a replacement revokes them, as the recovery's resent event does. So a ticket that was replaced before such a loss plays
until the member's next event, as it did under 0.4.0. `imported_ticket_stays_valid_on_a_roster_that_release_0_4_has_recovered` writes the activation directly, and does not run 0.4.0.
