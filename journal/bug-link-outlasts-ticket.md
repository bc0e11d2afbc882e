# A link outlasted its subscriber's ticket

A model that read the membership service found it. The link of a subscriber without an activation expires with that subscriber's tickets, and had no limit where the roster had no expiry.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A request during a first `add` or a readmission, or after an interrupted one | The subscriber became active before the expiry was written | The expiry is written first | `issue_stores_the_expiry_before_the_subscriber` |
| A ticket of 0.2.0 or earlier | Only the list has its expiry | `sync` records it | `sync_limits_the_link_for_a_ticket_of_release_0_2` |

Refusing every link without a known expiry lost, because it would lapse all members of an old list at the upgrade. So such a link has no limit until that `sync`.

**Cost.** An issue reads each subscriber's register once more. A ticket of 0.2.0 takes one more entry.
