# The documented call pipeline discarded the first 5 s

**Found by** a model tester of the documented commands. The source did not hear the reporter's greeting, although every frame had arrived.

**Cause.** ffplay probes its input for 5 s, and `-fflags nobuffer` discards what it has probed.

**Fix.** The example in `docs/media.md` passes `-analyzeduration 100000`.

**Test.** None in CI, since no code changed. The pipeline was run with test signals and ffmpeg 5.1, where under half a second is lost and the picture appears.
