# A studio in Firefox lost its microphone once the chosen one was absent

**Found by** a model that tested the pages.

**How it showed.** An editor chose a headset, and opened the studio on another day without it. "Turn on microphone" failed at every press and after every reload, and the menu had only "Default", which was selected.

**Cause.** The page asks for exactly the stored device, and forgot it only when the browser listed the others. Firefox lists none until a device is open.

**Fix.** A request that fails for a missing device resets the choice, and says so. The default microphone or camera opens only at the next press, since the user has not chosen it.

A withdrawn permission was also reported as a disconnected device. The page now reads the permission when a track ends.

**Tests.** "a studio whose stored devices are missing opens the default ones at the next press" in `call-audio.test.js`, and the last test of `desk.test.js`.
