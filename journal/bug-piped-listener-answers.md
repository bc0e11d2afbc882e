# A listener with piped input accepted calls without asking

**Found by** a model tester of calls.

**How it showed.** `PRODUCER | blindrelay call listen --input -` in a terminal connected each call at once, and sent the reporter's media.

**Cause.** The default of `--answer` looked for the terminal on standard input, which was the pipe.

**Fix.** The foreground test uses standard error. Standard input must be a terminal only if it carries no media.
No attempt failed. The cost: a script that runs this pipeline in a terminal must pass `--answer automatic`.

**Test.** `listener_in_a_terminal_asks_although_its_input_is_a_pipe`.

A model tester of that fix found that ffmpeg, in the same pipeline, puts the terminal into raw mode, where Enter is a carriage return and no call could be
accepted. Both line ends now count. Test: `answers_end_with_a_line_feed_or_a_carriage_return`.

A model tester of the documented commands found that `call listen 2>&1 | tee log` did not ask, since standard error can be redirected too. The test now uses
the controlling terminal: `listener_in_a_terminal_asks_although_its_log_is_redirected`.
A tester of that fix found that with `2> FILE` the question went only to the file. It now goes to the terminal too, so that `tee` shows it twice.
