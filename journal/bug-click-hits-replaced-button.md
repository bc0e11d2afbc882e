# A click reached the button that had replaced its target

**Found by** a model that tested the pages with real pointer events.

**How it showed.** A late Hang up declined the waiting source. A double click on Confirm confirmed a second, revoked invite, and one on Receive cancelled the file.
Other buttons covered "Accept without microphone".

**Cause.** Buttons changed their meaning or their position at once, and the only guard ignored the second click of a double click.

**Fix.** `call/click-guard.js` records the area of every control. A button that grants access or cannot be undone is disabled for 1.5 s after another
control has left its area, or after its own meaning has changed. Mute and Hang up have no guard. Instead the layout keeps them in position: the picture's area has one height in
all states, notices follow the controls, and the green and the red button each have their own column. The invites are sorted by name alone.

**Options that lost.**

- A delay for every new button would slow each Accept, although no click can be aimed at an empty area.
- A guard that ends when the pointer enters the button misses a pointer that was already on its way, and touch has no pointer.

**Faults of the first fix.** A model that tested it found that a long "Also calling" still moved the controls on a phone, so that a tap on Hang up turned the camera on.
The area now has a fixed height, and turning a device on is guarded too. Scroll anchoring and a label that lost a line also moved Hang up, by up to 18 px.

A later one clicked "Mute" or "Turn off camera" 0.3 s after the source had hung up, which turned that device on for the next source. A toggle had one meaning for good.
It now gets a new one when its device goes off without a click on it, and a late "Mute" holds for the next call. A file's "Save" replaced its "Cancel" without a guard, and now has one.

**Cost.** A waiting source can be declined only 1.5 s after the previous call has ended.

**Test.** `call-clicks.test.js`.
