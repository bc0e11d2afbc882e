# The web player discarded media that had arrived

Model testers of the gateway and the browser found these. The tests are in `states.test.js` and `units.test.js` of `player/tests`.

- **Intra refresh gave no picture.** Chromium refuses its recovery points as key chunks. The player now decodes a black IDR picture
  first, in software. Without B-frames, 7 of 7 starts then decoded, and none before. With B-frames, 0 of 7 did.
- **Open GOPs start late.** 1 of 7 starts failed with `EncodingError`, with or without the IDR picture, so this attempt failed.
  The page names the cause after two consecutive decoder failures, and keeps trying. [A later fix](bug-chromium-rejects-recovery-points.md) covers both cases.
- **Timestamp jitter of 15 ms cost 21% of the audio.** Packets counted as consecutive only within 5 ms. Now only the drift limit of
  80 ms applies. Cost: a short loss is closed up, and adds to that drift.
- **A pause of over 5 s cost the rest of its GOP.** It was taken for a restart of the encoder. The video decoder now stays.
