# Lapses failed at the roster's and the service's limits

A model that tested 0.4.0 at its limits found these, and one that tested its administration found the last two.

| How it showed | Cause | Fix |
| --- | --- | --- |
| From 9,000,000 entries on, a lapse got `credential_refused` | Its bound was an active register, which may not use the reserve, and the fallback wrote the reserved channel | Everything that a removal writes uses the reserve. Without any room, a lapse removes as a command does |
| Each renewal added an entry for good | The key of a ticket's expiry includes its serial | A service's links share one expiry, so the serial is the value |
| One credential could fill the roster | No quota | It may use two thirds of the entries |
| At a round trip of 200 ms, link requests made half of the lapses `overloaded` | They shared 2,048 permits, and the roster's client merged only adjacent requests | Lapses have their own permits, and all waiting requests of one kind and table merge |
| A replacement took 5.4 s at a round trip of 100 ms | About 50 round trips in sequence, and the lease | The [new design](removal-records.md) takes 14, and 1.4 s |
| A subscriber whose trial ticket had expired got a link for two years | The service ignored expiries | Without an activation, a link ends with the recorded tickets, also after a replacement. Lists restore those expiries after a data loss |

To read those expiries, the service lists the channel's issuers. A node now answers a listing of fewer than 2,048 entries from its index, instead of scanning its log.

**Tests.** `membership::removals`, `requests_for_links_leave_room_for_a_lapse`, and `quotas` of the roster.
