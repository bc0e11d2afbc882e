# The call pages kept or lost state at the wrong moments

**Found by** a model that tested the pages.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A link that was opened during a call was dropped, and Call again reached the previous reporter | The page ignored `hashchange` while active or loading, and the worker kept the invite | The newest link always wins, after a question if a call or a received file would be lost. The page passes the invite with each dial |
| The next link showed the previous messages, files and draft | Nothing cleared them | They go with the invite. Each dial has an index, so late events of an earlier one are dropped |
| A muted source was heard after waiting on the line | The end of each attempt cleared the mute | Only the user changes it. A busy line also leaves the devices open |
| Of two sources that waited for a closed desk, one was dropped | Only "Wait on the line" made the page redial | Waiting for an offline reporter does too |
| A source who waited and was answered was listed as missed | The entry was written at the first contact | It is written once the source has stopped dialing while the desk was online |
| Call did nothing after one failed request | The rejected promise of the audio worklet was kept | The page says so, and the next press creates a new audio context |
| After a desk's crash, the source read "Reconnecting", and a guest "You are on air", without an end | The call never timed out at the caller | The guest's page says that the studio does not answer. After 17 s the page dials anew, and so learns that the other party is offline |
| A backup lacked the unconfirmed invites | It was the stored list of confirmed ones | It holds both, and an empty one is refused |
| A second tab called a locked desk open, and a trial's link did nothing after Lock | The tab knew only who held the storage, and ignored `hashchange` | An open credential holds a second Web Lock, and a new fragment reloads a page that is not open |

Reading the code showed two more ways for input to reach the next caller: a message that was refused just as its call ended returned to the field, and
a file picker could outlast its call. Both now check the conversation's index.

**Tests.** `call-conversation.test.js`, the backup in `call-clicks.test.js`, and the list of calls in `desk.test.js`, which had expected the false entry.
