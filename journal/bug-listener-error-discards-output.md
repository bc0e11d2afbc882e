# A listener that stopped for an error discarded confirmed frames

**Found by** a model tester of the media commands.

**How it showed.** When the invite list became unreadable, the listener exited at once. Two thirds of the frames that it had confirmed to the source were neither written nor counted.

**Cause.** The error cancelled the session, as did the end of the terminal's input.

**Fix.** Both errors close the call and wait for the session's end. No attempt failed. The listener now waits for a slow reader there too.

**Test.** `listener_with_an_unreadable_invite_list_writes_its_confirmed_frames`.
