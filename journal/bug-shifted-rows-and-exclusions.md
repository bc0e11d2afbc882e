# A short row, a quoted address and a mistyped exclusion removed current members

**Found by** a model tester of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Under `email,name,status,plan`, `sync --where status=active` removed the row `b@x.org,active,gold` | A short row passed whenever its address was valid | It is invalid if a missing cell before the filter's column would change its selection |
| `sync` removed `b@x.org` and admitted `'b@x.org'` | A domain could end with any character | A file's address in quotes or brackets, or after `#`, is invalid |
| `remove --file --where 'status!=activ'` removed 100 of 100 | Only positive filters were checked for a match | An unused excluded value gives a warning, and stops a `remove` of every row |

**Options that lost.** Refusing every short row would refuse exports that omit empty cells at the end. Refusing values that resemble a
cell would refuse `status!=inactive` when all are `active`. `sync` only warns, since a list without any excluded member is normal.

**Cost.** A script that runs `remove --file` with a negated filter fails on a file in which the filter excludes nobody.

**Tests.** `short_row_is_invalid_if_a_missing_cell_would_change_its_selection`, `enclosed_address_is_not_another_subscriber` and
`negated_filter_that_excludes_no_row_removes_nobody`.

A model tester of that fix found that `# Ben <ben@example.org>` was still read, as were a leading apostrophe and a bracket before a final dot. All are now invalid.
A second tester found that such a row was then skipped as a title if it stood above the header, which now fails too.
A model tester's leads, `# Ben,ben@example.org` and `// Ben <ben@example.org>`, were still read, so that `sync` kept Ben. The row's first cell now
decides too: `commented_row_is_invalid_whatever_its_address_column`. Below a header, `#1001` and `#N/A` stay values; the cost is that `#general` does not.

A third tester of the operator's tools found two more. A missing quote merged `"Ben,"active"` into one cell, so `status!=active` removed Ben. The parts of a short
row's cells are now compared too. And `Former patron` and `wc-cancelled` passed the check for former members, which now reads each word of a column whose heading
contains "status": `status_with_several_words_marks_a_former_member`.

| Further finds of model testers | Cause | Fix and test |
| --- | --- | --- |
| `Sorted by:,Email` above the header selected the wrong column | The first row with an address heading was the header | A later one wins if it heads the first address. It must also be wider or use another column, since a tester showed that `Bob,mail` replaced the header: `title_with_an_address_heading_is_not_the_header` |
| `Email addresses` above the only heading `Email` stopped the import | Neither row was wider | A heading directly below a row of one cell wins, in the same test. Two wider rows of equal shape stay refused, since either may name the other columns |
| Concatenated files were refused | Only the first byte-order mark was dropped | `concatenated_files_may_each_have_a_byte_order_mark`. The file is held in memory twice |
| `b@x.org (Ben)` above the header gave no warning | Only whole cells were parsed | Words are too: `address_above_the_header_is_never_skipped_silently` |
| `「b@x.org」` was another subscriber | The list of brackets was incomplete | `enclosed_address_is_not_another_subscriber` |
| `--where plan=trial,paid=no` removed a paying member | The second condition was a value that matched nothing | It is refused, and any other such value gives a warning: `filter_value_that_selects_nothing_is_reported` |
| `b@x.org_x000D_` and `b@x.org?subject=news` were other subscribers | A domain could hold any punctuation | `address_with_a_suffix_is_not_another_subscriber` |
| The output lacked the column `Ticket #` | Its heading was compared with `ticket` without punctuation | `only_the_ticket_column_of_an_earlier_output_is_omitted` |

**Rows are not members.** `subscriber remove --file --where status=cancelled` removed a member who had both a cancelled and an active row, as after a second subscription.
It now removes only those whose rows all match, and names the others. An ambiguous row that `--skip-invalid` skips does not match. Failing the whole command lost, since
it would leave every other former member watching. `import` and `sync` rightly need only one matching row. Test: `filtered_removal_keeps_a_member_who_also_has_an_active_row`.
