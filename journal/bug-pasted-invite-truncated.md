# The terminal truncated a long pasted ticket or invite

**Found by** a model tester of calls.

**How it showed.** With 12 relays of five endpoints each, a ticket has 4,499 characters. `watch -` and `call dial -` refused it as truncated when it was pasted at their prompt.

**Cause.** They read the terminal in canonical mode, in which Linux discards a line's characters after the 4,095th.

**Fix.** The prompt reads up to 1 MiB in noncanonical mode without echo, handles the erase, kill, interrupt and end-of-file characters itself, and restores the terminal.
It still ends at Ctrl-D: stopping at `-end` would pass the rest of a pasted mail to the shell. No attempt failed.

**Cost.** Ctrl-Z does not suspend the prompt, and a signal from another process leaves the terminal without echo.

**Tests.** `pasted_line_may_exceed_the_terminals_line_limit` and `interrupt_at_the_prompt_restores_the_terminal`.
