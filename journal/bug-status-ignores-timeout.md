# `status` and `manifest push` ignored a long `--timeout`

**Found by** a model tester of the operator's tools.

**How it showed.** Behind a proxy that needs 5 s to connect, `status --timeout 60s` reported a lost majority after 5.2 s. Over lossy TCP it named serving nodes `unreachable`.

**Cause.** Surveys capped the timeout at 5 s, and at 2 s after the latest answer, so that a dead node would not delay them.

**Fix.** A timeout above the default applies whole. Otherwise the wait after an answer is at least as long as that answer took. No attempt failed.

**Cost.** With a long `--timeout`, a dead node delays both commands by all of it.

**Test.** `status_waits_for_a_timeout_above_the_default`.

A model tester of that fix found that `manifest push` still gave up after 1.5 s without any answer, in its check for forks. It now repeats that check until
the timeout. Test: `push_with_a_long_timeout_waits_for_the_first_answer`.
