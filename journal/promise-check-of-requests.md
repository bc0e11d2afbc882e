# The promise check of requests

[The second check](promise-check.md#the-second-check) left out membership, text, questions and the studio. It set no limit on missing frames, and two cuts or two
faults of roster nodes could not overlap. A model that did not write the code added these to [`tests/promises`](../tests/promises/README.md), and ran it on the release build of `8f24a654`.

## Method

The README has the profiles and the checks. These were the choices:

- **Membership.** A response is allowed if it follows from the confirmed events and any subset of the concurrent and unconfirmed ones. Each link gets two times: from
  when it must be void, and until when it must be valid. It is then judged like a ticket, so P3 and P5 need no second checker.
- **Missing frames.** P5 counts only the frames that arrive. A receiver now also fails at 1% of those that were sent, which 0.4.0's call would have exceeded. One missing audio frame fails
  if there was no fault, or only a drain.
- **Overlapping faults.** An outage is derived from the targets of all faults of a moment. Two single faults of roster nodes stop P5's clock. Two relays, a roster node and a distributor together do not.
- **Titles and captions** are due only at a viewer that got all audio of the next 2.5 s from the only live publisher. Excusing the time around each fault would have left almost none to judge.
- **Each check can fail.** The planted defects grew from 13 to 47 in `requests`, 31 in `studio` and 25 in `native`. All were found in the unmarked runs below that used the extension. The whole record of seed 3 hid three, because its overloaded end already had those violations.

## Runs

All had 20% loss. Up to four ran at once on five CPUs, beside builds and simulations of low priority. Times are the worst of the run, without the viewer over TCP.

| Profile, seed | Faults | Frames | Last frame after a removal | Join | Wait | The call's missing video | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Native, 1, before this extension | 56 | 604,795 | 1.76 s | 2.23 s | 1.55 s | 0.00% | P5: two joiners |
| Native, 3, overlapping; its first 640 s* | 98 | 639,119 | 1.80 s | 2.80 s | 2.28 s | 0.01% | None |
| Native, 4, overlapping | 90 | 601,310 | 2.38 s | 1.93 s | 1.80 s | 0.00% | P5: two joiners |
| Requests, 2, overlapping | 130 | 510,324 | 1.71 s | 2.61 s | 2.51 s | 0.35% | None |
| Requests, 5, overlapping; overloaded* | 114 | 390,725 | 1.53 s | 60 s | 65 s | 2.97% | P5, Loss, and two questions that were never sent |
| Studio, 1 | 50 | 235,673 | 1.49 s | 7.37 s | 9.05 s | | P5 and Loss; mostly find 2 |
| Studio, 2 | 45 | 166,756 | 1.77 s | 2.91 s | 2.92 s | | P5: two short viewings. One late question |

The two runs of `requests` had 7,876 membership requests, 6,221 texts, 2,405 captions and 1,356 questions. No response, link, text, title or caption was wrong, and no run violated P2 to P4. P1 held wherever it was
searched, which leaves out seed 5. The four native joiners are the known issue of a join while no distributor serves: 4 to 8% of their short viewings were undecodable.

**The native call's missing video has not recurred.** It was 1.2 to 1.3% in 0.4.0, with the same seed 1.

\* Three more studios saturated the CPUs for about 150 s, from 645 s into seed 3 and from 160 s into seed 5. Viewers of both then waited for 47 s or more. That cause is inferred from
the times; one wait for video in seed 5 came 100 s later, and is not traced. Seed 5 also ended early, because the harness failed to copy a file that a roster node renamed. That is fixed.

In seed 1 of `studio`, the recorder ran two reloads 45 and 90 s late, which stopped P5's clock for that time. It now prefers commands to clearing the list.
In seed 2 it saw a question 3.9 s after its asker's removal. That may be find 1 or the recorder's own delay.

Other tools, which are not in the repository, found nothing:

- An earlier tester's load and checker, with one-way cuts, files as input, `status` and invites: three runs with 124 faults, up to three at once. Its only reports were titles that were cleared; the one that was read followed its broadcast's end.
- 7,128 random steps of the membership API and of `subscriber add`, `remove` and `readmit`, without faults and with event times up to 60 s off. A sequential model predicted each status, and which tickets play.

## Finds

| | Find | Cause |
| --- | --- | --- |
| 1 | While a studio's list is full, a queued question outlasts its asker's removal, and appears when the list is cleared (2 of 2). It also appears after questions were closed | The publisher's `Inbox` keeps the questions that it has pulled for good, and only distributors check tickets |
| 2 | A studio stays paused after the roster's return. After cuts of 8 or 12 s it needed up to 5.6 s (3 of 12 over 3 s), and `publish` at most 0.5 s. With pinned certificates and an outage of 35 s it needed 25 s (2 of 2; 2.3 s with trusted ones). Without TCP it needed 9 s once, and once had not returned after 115 s | While relays answer, `Connector` retries a failed gateway only after a WebSocket probe, or 20 to 100 s after the page's last handshake with any gateway |

**Not checked:** guests, a crash of the studio's browser, its keys, muting, the audience's totals, and membership after a data loss or with wrong clocks.
