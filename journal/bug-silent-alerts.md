# Two alerts missed the drops that they describe

**Found by** a model tester of the operator's tools.

| Symptom | Cause |
| --- | --- |
| No `InputDropped` for 1,832 undelivered frames in a minute | The rule lacked that reason, and dropped renditions had no metric |
| No `SocketBufferFull` for 222 drops at a gateway | A session's socket was read only at its end, and the QUIC socket never |

**Fix.** The rule covers both reasons, and a gateway reads each busy socket's count once a second. No attempt failed.

**Cost.** One system call a second for each session.

**Tests.** `frames_that_a_slow_uplink_loses_fire_an_alert` and `kernel_drops_are_counted_once_while_the_session_is_open`. The QUIC socket's count has no test.
