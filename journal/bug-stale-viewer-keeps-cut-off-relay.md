# After a minute behind a cut-off relay, a viewer never resumed

**Found by** a model tester of the gateways, with the real commands.

**How it showed.** A viewer's relay was cut off from the cluster but still answered, and the only other relay was full or unreachable for 55 s or more.
The viewer then subscribed there, and output no frame until the first relay was killed (6 of 6 runs).

| Cause | Fix |
| --- | --- |
| Without answers to its challenges, the viewer's bound on a bundle's age exceeded 10 s. So the new link's bundles were stale and no progress, and without a healthy link the challenges stayed on the cut-off one | While no link is healthy, signals take the newest link whose bundles are authentic but stale |
| A waiting viewer polled only relays that had greeted it. It asked a full or silent one every 8 s, or every 16 s if its own relay took the turn | Without a relay that has greeted it, it polls the others at the same interval of about 2 s |

**Cost.** In that second case, a waiting viewer starts a handshake every 2.4 s, as it does in a healthy cluster.

**Test.** `viewer_resumes_at_another_relay_after_any_time_behind_a_cut_off_one`, which fails without either fix.
