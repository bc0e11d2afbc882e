# Input without a supported stream exited with 0 and no message

**Found by** a model tester of the media commands.

**How it showed.** `call dial --input - < FILE` with only an unsupported codec ended at once, without a warning or a summary.

**Cause.** Warnings came only every 0.5 s, and the summary only after a connection.

**Fix.** The summary is printed after any loss, and such input is an error. No attempt failed, and it costs nothing.

**Test.** `input_without_a_supported_stream_is_a_failure`.
