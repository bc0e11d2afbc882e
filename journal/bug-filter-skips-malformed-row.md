# `remove --where` overlooked an active row with a malformed address

**Found by** a model that tested the fixes of `--where`. A member had a cancelled row, and an active one whose address had a zero-width space or single quotes. The command removed the member with exit code 0.

**Cause.** The parser dropped the errors of rows that the filter did not select.

**Fix.** For a removal, such a row is invalid if its address cell has an `@`.

**Test.** `malformed_address_in_an_unselected_row_stops_a_removal`.
