# The studio's buttons moved, and a guest's or a broadcast's state reached the next

A model that tested the pages found these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A second click on "Put on air" left the guest on air | The text above the button lost two lines, and every second click of a double click was ignored | The buttons are first in their column, each in a fixed cell. "Take off air" and "Hang up" take every click, and the others use the pages' click guard |
| The draft for one guest was sent to the next, under the first one's messages | Nothing cleared the chat | It is cleared when the invite changes. An unsaved file stays, under its sender's name |
| An old shown question opened the next broadcast | Only End on air cleared it | Every end clears it, and so does opening without resuming. End also clears the title |
| "Mute asker" deleted that asker's received questions | It was written so | It deletes none. "Remove all listed" ignores a click that was aimed before the newest row existed |
| A reload while announced hung up on the guest | Only a live studio counted as resumable | An announced one does too |
| A reload lost a title that was being typed | It was stored when its field was left | Each keystroke is stored. The audience still gets it only when the field is left |

`player/tests/studio-guest.test.js`, with real pointer events, and `studio-broadcast.test.js` show them.

A model that tested these fixes found three gaps, which the same files now cover. In one column an arriving question moved "Take off air", so the guest's panel now comes before the questions.
A reload published a half-typed title, which now returns only to its field. A shared screen showed an unsent caption or title, which are now masked like a password.
