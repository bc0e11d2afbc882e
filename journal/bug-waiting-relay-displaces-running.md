# A waiting enrolled relay displaced a running one

**Found by** a model that tested the operator's tools.

**How it showed.** With two listed relays and a credential without a free slot, the restart of one listed relay left both enrolled relays serving. The other's restart then evicted the running one, and
8 to 10 of 12 viewers lost 3 to 5 s.

**Cause.** A restarted relay has forgotten its list, and gave the slot to whoever asked first. The waiting relay asks every second, while the running one needs 3 s to notice a crash.
Each then had one acceptance and one refusal, and a relay withdrew only with more refusals than acceptances.

| Option | Outcome |
| --- | --- |
| A relay that does not hold a slot withdraws at a tie | Kept, for a holder that loses one listed relay. Alone it fails with one listed relay, or if both restart within 3 s |
| It withdraws at any refusal | Rejected on paper: one hostile listed relay could stop every enrollment |
| A restarted relay asks the others for their lists | Rejected on paper: it needs a new exchange between relays, and fails in the same two cases |
| For 6 s, a restarted relay refuses those who say that they wait | Kept. The hello's stream, which a registration does not use, says so. A relay of 0.4.0 never says it, and ignores it |

**Cost.** A slot that becomes free just as a listed relay starts is taken up to 6 s later. With exactly two listed relays, a hostile one can now keep new relays from enrolling; before, only the one with the lower key could.

**Tests.** `restarted_listed_relays_never_list_the_waiting_relay`, with one to three listed relays, and `waiting_relay_returns_the_slot_that_one_of_two_listed_relays_has_freed`.
