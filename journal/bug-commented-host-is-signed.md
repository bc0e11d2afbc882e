# A host that was commented out was signed into the manifest

Found by a model tester of the operator's tools. In a CSV list whose first column was not the role, `manifest sign` listed a
relay whose row started with `#`.

**Cause.** The parser looked for comments only after it had selected and reordered the known columns.

**Fix.** A row whose first cell starts with `#` is skipped. The cost is that a name in the first column cannot start with `#`.

**Test.** `commented_row_is_ignored_whatever_the_first_column` in `crates/cli/src/input/hosts.rs`.
