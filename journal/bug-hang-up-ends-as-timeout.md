# A hang-up ended as a timeout, and the source connected again

**Found by** a model tester of the SDK.

**How it showed.** A reporter hung up after 13.2 to 15 s of silence. The source returned as a new call, and got the reporter's media again.

**Cause.** The caller's timeout ended the call while the hang-up waited for its last frames, and a timeout is not remembered as an end.

**Fix.** A timeout during a hang-up ends the call as `HungUp`. No attempt failed, and it costs nothing.

**Test.** `hang_up_survives_the_timeout_of_a_silent_caller`.
