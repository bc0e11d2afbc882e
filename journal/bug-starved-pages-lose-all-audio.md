# On an overloaded computer, a guest's call dropped and the player was silent

**Found by** a model that tested the pages on loaded CPUs. A studio's guest dropped off air after about 1,000 s in one run and 2,000 s in another, and once a player played no audio at all.

**Wrong guesses.** No limit expires at those times: the same call lasted 3,300 s on two cores of a busy host. Nor is a single stall the cause. It survived all 24 pauses of 2.5, 6 and 10 s, of either
browser's renderers, network process or whole, of the relay, and of everything.

**How it showed again.** A studio, its guest, a player and the servers shared one core with 16 or more busy processes. In four runs the guest said "reconnecting" for 17 s and dialed again,
as in the tester's log. In the run that counted them, bytes still reached the guest. The player always played again within about 10 s of the load's end.

**Causes.**

- A tunnel with further sessions shortens the browser's queue of each to one datagram, in order to see which is behind. Each write then waits for the browser's network process, while up to 64 others wait in the
  page, where no age limit applies. Audio alone uses only the main session, which kept its short queue. With about ten turns a second on the core, it falls seconds behind, and a call rejects frames after 2 s.
  This delay was inferred from the rates and from the fix's effect, not measured by itself.
- The player's delay followed the packets' arrival, with 160 ms for decoding. A decoder that took longer lost every packet.
- The sender's [encoder had no limit](bug-starved-encoder-sends-old-audio.md).

**Fix.** The main session gets its long queue back whenever it sends alone. The player raises its delay after ten packets in a row were decoded late, unless the decoder is about 2 s behind.
A single late packet would not do, since a decoder may hold one through a gap.

Each run had 45 s with each of 8, 12, 16 and 20 busy processes, and 32 to 36 samples of 4 s. All had the encoder's limit. The host's own load varied between runs.

| Pages | Audio received | Audio played | Samples with none received | With none played |
| --- | --- | --- | --- | --- |
| Before | 17%, 10%, 53% | 4%, 6%, 37% | 22, 23, 10 | 24, 23, 12 |
| The long queue | 61%, 56% | 4%, 10% | 0, 0 | 23, 17 |
| Both changes | 84%, 92%, 81% | 60%, 35%, 25% | 0, 0, 0 | 3, 11, 16 |

Another model then found that a decoder with less than the stream's rate stayed over 2 s behind, and so played nothing in two runs of three, with ten busy processes on the player's core.
Such a decoder is now replaced, which drops its queue. In three runs of that script the player then played 83%, 70% and 68% of the packets.

No call dropped in the table's eight runs, so they do not show which change prevents that. A computer that gives the pages too little time for 15 s will still lose its call, which then rings again.

**Cost.** None was found at 15% loss, in three alternating runs of 20 s with `measure-call.js --video` and `measure-studio.js`. A call's video had 883, 909 and 765 kbit/s before, and 1,486, 1,023 and 932 afterwards.
A studio's had 643, 1,182 and 1,188 before, and 1,186 to 1,190 afterwards. After a slow decoder has recovered, the player keeps its longer delay for up to 20 s.

**Tests.** The uplink's queue limits in `striping.test.js`, and "audio waits for a decoder…", "a packet that the decoder holds…" and "a decoder with half…" in `playback.test.js`.
