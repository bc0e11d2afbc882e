# A missing microphone stayed chosen for good, or was replaced without a word

Two models that tested the pages found these.

| How it showed | Cause |
| --- | --- |
| In Firefox, an editor opened the studio without the headset that they had chosen. "Turn on microphone" failed at every press and after every reload, and the menu had only "Default", which was selected | The page forgot a device only when the browser listed the others. Firefox lists none until a device is open |
| A source's voice changer was gone for 2 s. "Turn on microphone" then sent their real voice | The page forgot a device as soon as the browser listed only the others |

**Fix.** A microphone or a camera stays chosen, and keeps a row in its menu. A request for a missing one fails, and says that another press uses the default one. That press still tries the chosen device first.

A script on a loaded machine showed that a device which was chosen while another one opened was ignored, although the menu named it. The request is now repeated for the new choice.

A withdrawn permission was also reported as a disconnected device. The page now reads the permission when a track ends.

**Tests.** Three of `call-audio.test.js`, and the last of `desk.test.js`.
