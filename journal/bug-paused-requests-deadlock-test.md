# A test of paused requests hung

**Found by** a run of CI, in which `paused_lapse_does_not_void_the_link_of_a_later_renewal` waited for 15 minutes with idle CPUs.

**Cause,** by reading; the hang was seen once. The test pauses requests by not polling them, and ran 80 cases on one client. That client's queue has 64 slots, which it grants in order. Paused requests can hold all of them,
and then the requests that they wait for never start. The service polls every request, so it is not affected.

**Fix.** The cases are spread over 16 clients, so paused requests can hold at most 50 slots of one. The cases and assertions are unchanged.
