# Closing the terminal killed a call without a hang-up or a report

**Found by** a model tester of calls.

**How it showed.** SIGHUP ended `call listen` and `call dial` at once. The other party got no hang-up, and the log had no `unconfirmed` or `summary`.

**Cause.** `StopSignals` had only SIGINT and SIGTERM. `publish`, `watch` and `dev` share it, so they also skipped the end of the broadcast, the
last output and the removal of the temporary keys.

**Fix.** SIGHUP is a stop signal, unless the process inherited it as ignored, as under `nohup`. Relays and roster nodes still reload on it.

**Cost.** Closing a publisher's terminal ends the broadcast as Ctrl-C does, where it looked like a crash.

**Test.** `sighup_hangs_up_unless_it_is_ignored`.
