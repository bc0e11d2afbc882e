# A corrected answer to a ringing call was ignored

**Found by** a model that read the listener's question.

**How it showed.** In a terminal that ffmpeg has put in raw mode, `y`, Backspace, `n` and Enter neither accepted nor declined the call.

**Cause.** Without the terminal's line editing, the erase character became part of the line.

**Fix.** The listener applies Backspace, Delete and Ctrl-U itself. The prompt for a pasted invite already did.

**Test.** `erased_characters_are_no_part_of_an_answer`.
