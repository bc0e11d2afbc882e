# After a sleep, a studio went on air and a source called again

**Found by** a model that tested the pages, which stopped the browser for up to 15 minutes.

**How it showed.** The audience got the editor's camera and microphone at the wake, without any action. A source's page rang the desk again with both on, from whatever network it was in by then.

**Cause.** Both pages treat a suspension as an outage, from which they resume without a limit. A studio's passphrase form also checked its limit of an hour only when it loaded.

**Fix.** A worker that finds over 30 s of wall-clock time between two ticks stops its media before it sends anything. The source's page hangs up and closes its devices. The studio ends the broadcast,
keeps the texts, and stays off air. A desk goes on listening, since nothing is sent before Accept.

The worker measures the gap, because a page's own timers also stop in a hidden tab and behind a dialog. An outage of the network still resumes by itself: the user is then at the device, and the page says so.

**Cost.** A step of the clock by over 30 s has the same effect. A source who waits on the line must call again if the browser has frozen their tab for that long.

**Tests.** "a source whose device wakes…" in `call-conversation.test.js`, and "a studio is off air after its device has slept…" in `studio-broadcast.test.js`.
