# A shared screen showed the desk's other sources

**Found by** a model that tested the pages, with a real screen capture. The project's tests used a painted screen.

**How it showed.** A reporter shared the screen with one source, who read the names, calls and messages of the others. The studio hid a list of
elements, but only once the capture had started, so its first pictures showed the off-air guest.

**Cause.** Each page had to name what is private, and to react to a capture that was already running.

**Fix.** `media/exposure.js` hides the page before the picker opens, and until the capture stops or the user has chosen a tab. Every element is hidden
unless it has the attribute `data-shareable`. The page waits eight animation frames, each of which changes a pixel, before it opens the picker, and uses no picture for 500 ms after them.
Its own preview therefore never holds an earlier picture. The tab's title and the desk's notifications follow the same state.

**Options that lost.**

- `display: none` moves the remaining controls under the pointer, so the rule uses `visibility`. A viewer can estimate the length of a hidden list.
- Hiding the preview ends the echo of earlier pictures too, but leaves the user without a view of what they share.

**Faults of the first fix.** It waited for three animation frames without a change. Chromium runs those while an earlier frame is still being rasterized, so the picker
opened up to 1 s before the display had changed. That was found while tracing a failed test, whose own cause was a false alarm: the edge between a camera's red and blue halves is magenta.
A test now compares the picker's time with the presentation time of a slow repaint. If that takes over 5 s, the browser refuses the picker.

It also left the chat visible on the call page, whose other party knows it. A model that tested the fix showed that a guest's screen
goes on to the audience. A guest's page now hides the chat and the safety code. A high-contrast theme revealed a draft that was only
transparent, so a draft now leaves its field during the share.

**Limit.** A page cannot hide other windows or the browser's own menus.

**Test.** `call-screen.test.js` captures an X display with a picker that answers at once, and examines every picture that the source draws.
Without the fix, 10 of the first 10 pictures showed a name.
