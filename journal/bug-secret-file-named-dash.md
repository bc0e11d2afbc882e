# `--output -` wrote tickets to a file named `-`

**Found by** a model tester.

**How it showed.** `subscriber import --output -` printed no tickets, and left them in a file with that name.

**Cause.** Only the commands that issue one ticket or invite take `-` for standard output.

**Fix.** `subscriber import` and `sync`, `organization create` and `key create` refuse `-` before they change anything. No attempt failed.

**Cost.** A file with that name must be given as `./-`.

**Test.** `secret_is_not_written_to_a_file_named_like_standard_output`.
