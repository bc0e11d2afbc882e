# A viewer that was paused with a challenge in flight rejected every frame

**Found by** a tester of paused processes.

**Symptom.** A viewer was stopped for 1.1 s at its join, or just after another pause. On a stream of two frames a
second, it then rejected every frame for 24 to 38 s.

**Cause.** Since [the fix for restored receivers](bug-restored-receiver-repeats-frames.md), a receiver accepts no frame
after a suspension until a later request is answered. Any answer cancelled the viewer's challenge, even the answer to one
from before the suspension. The viewer then waited for its next periodic challenge. A new handshake, which a timeout
during the pause starts, also cancelled the challenge, although the hello may wait in the publisher's queue.

**Fix.** Both places keep the challenge while the opener awaits an answer. A call already cancels a challenge only for
an answer that is as new as it, so calls gained only a test.

**Cost** (computed). One challenge and its retries, after such a pause. Nothing changes without a suspension.

**Tests**, in `crates/e2ee/tests/protocol/snapshots.rs`. The first two fail without the fix.

- `answer_to_a_request_from_before_a_suspension_does_not_stall_a_viewer`
- `queued_handshake_does_not_stall_a_resumed_viewer`
- `answer_to_a_challenge_from_before_a_suspension_does_not_stall_a_call`
