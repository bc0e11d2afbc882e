# The membership service was healthy while every lapse failed

**Found by** a model that tested the operator's tools. With the roster's disks full, each lapse got 503, and `/health` said `serving`.

**Cause.** The check only read a register.

**Fix.** After any request has written, the next check also raises a counter in the roster, and keeps trying until that is stored. An idle service writes nothing.

**Test.** `service_is_unhealthy_while_the_roster_cannot_store_a_lapse`.
