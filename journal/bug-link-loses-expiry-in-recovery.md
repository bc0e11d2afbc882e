# A data loss lifted the limit of a subscriber's link

**Found by** a model that tested the operator's tools.

**How it showed.** After the documented recovery, a subscriber without an activation got a link for 730 days beyond the ticket's expiry, and it played. That took a replacement and a routine `sync`
before the loss, or a request between step 2 in a directory that knew only the name and step 2 in the issuer's.

**Cause.** The service took a missing expiry for no limit. And a list erased a ticket's expiry at any revocation, although the link of a replacement inherits it.

**Fix.** On a roster that has lost data, a missing expiry gets 503 before anything is written. A list keeps the expiry when the revocation is the service's and the member has no activation,
in the field that already holds expiries without a serial. Every `sync` records the expiries from before the loss, so a roster that 0.4.0 recovered needs only that command.

The same tester then got such a link after an unnoticed rollback, because lists and publishers restore a readmission without its expiry. A readmitted subscriber without an expiry now gets 503 too, and `sync` records that expiry.

The same tester found that one link request under 0.4.0 lifted the limit for good, because that release recorded its links like an administrator's tickets. Such a link is now returned only while the ticket is valid, and a replacement does not inherit its expiry
(`link_of_release_0_4_does_not_extend_the_limit_of_later_ones`). Ignoring those records lost: it changed every imported member's link at the upgrade. The records of an earlier credential of 0.4.0's service look like an administrator's.
A later tester found that a link which 0.4.0 had replaced had no limit at all. `sync` now recognizes that release's replacements too (`link_that_release_0_4_has_replaced_keeps_the_limit_of_its_ticket`), unless its own `sync` has erased the expiry.

**Cost.** After a loss, each `sync` writes one or two entries again for each member whose ticket is older than the loss. If the issuer's list is lost too, such a member needs an activation or a new ticket.

**Limit.** If another directory removes and readmits the subscriber with a shorter ticket, and the site replaces that, all between two runs of `sync` here, this list keeps the longer expiry.

**Tests.** `replaced_link_keeps_its_expiry_through_a_data_loss`, `link_waits_for_the_list_that_has_the_expiry` and `link_keeps_the_expiry_of_a_readmission_that_a_rollback_has_lost`.

## A shorter ticket shortened the link

A model that tested the recovery renewed a subscriber for a shorter time afterwards. Once that ticket had expired, the service answered `member_lapsed`, although the first one still played. A replaced link had the same fault without any loss.
The service read the earlier limit only if it found no current one. It now takes the later of the two, unless a removal lies between them. Lists also record a readmitted ticket under its current serial.

A model that tested the fix found two regressions. A removal by 0.2.0 passed for none, so a stale list's removed ticket set the limit (`ticket_from_before_a_removal_without_a_time_sets_no_limit`).
And a replacement kept the longer limit, which forgot the other ticket when the longer one's issuer was revoked. Only one serial is remembered, so a replacement again takes the limit of the tickets that it voids.

**Test.** `shorter_reissue_does_not_shorten_a_link`.

## A removed ticket set the limit

The same model's record of random requests showed a link with the expiry of a removed ticket. Another directory had removed and readmitted the subscriber for a shorter time, and the service had then replaced the link.
The first list saw only that replacement, kept its ticket's expiry for it, and restored that after a loss. No removed ticket plays, but the readmitted subscriber's link lasts too long.

A model that tested the fixes showed the same when the replacement came between the two lists. A list now records a ticket that followed a revocation under that serial, and raises the member's expiry serial to it.
So the latest readmission sets the limit in any order (`replacement_between_two_lists_takes_the_limit_of_the_readmission`).

**Open.** That fails where a `sync` has seen the replacement before the loss, because a list keeps no serial of a void ticket. The attempt let a list keep the expiry only if the removal's record showed no removal that it had missed. But a list restores a replacement as such a record too. The second list then dropped the right
expiry as well, and the link got 503.
`list_that_has_missed_a_removal_does_not_extend_a_replaced_link` is expected to fail.

## A replaced ticket's limit

A model that compared 200 random histories with a reference found no link that was too long, and one regression. The raised expiry serial hid the longer limit that the same list kept for a replaced link.
Such an entry stays under the serial 0 (`listed_limit_of_a_replaced_link_outlasts_a_shorter_ticket_and_a_data_loss`).

**Open.** If no `sync` came between the replacement and the shorter ticket, that issue drops the void ticket from the list, and nothing that survives a loss has its expiry. The test with `unlisted_` is expected to fail.

The limit is also lost if only another directory's list has seen the replacement, and is recorded first. It restores the revocation, which the issuing list cannot tell from a removal and a readmission, where its ticket
must set no limit. The link then gets 503 until a reissue or an activation (`limit_outlasts_a_replacement_that_only_another_list_has_seen`, expected to fail).
