# Subscriber files and filters named the wrong people

**Found by** two model testers of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `remove --file` exited 0 and removed nobody, because a cell held "Email" | Any of 50 rows could be the header under any delimiter, and the rows above it were skipped | A row with an address is no header. Addresses above the header are an error, except in one title row, which gets a warning |
| `import` issued tickets to names such as `2\|ben@example.org\|sport` | The widest single row chose the delimiter, and `\|` was allowed in an address | The delimiter that yields the most addresses wins, and a file's address has no `\|` |
| `sync --where` removed members whose row had an unquoted comma, or only an address | The filter ran before any check of the row's shape | Such a row is invalid |
| An unquoted comma made `remove --file` remove the member in the neighboring column | A row could be wider than the header | Such a row is invalid if it has two addresses |
| `--where 'paid_until>=...'` acted as `=` | Headings are compared without punctuation | Other operators are refused |
| `remove --where 'plan!=Gold, annual'` removed those members | A value could not contain a comma | Values can be quoted, and the ambiguous case is refused |
| One missing quote in a fully quoted file hid the next row | The check skipped a cell's first line, and did not see an address followed by a quote | It covers every line, and splits at quotes |

**A failed attempt.** The first check learned the usual width from earlier rows only. A model tester of that fix got a member removed with a shifted first
row, with rows that a spreadsheet had padded to one width, and with a second header in another order. All three are now reported.

**Considered.** Refusing every address above the header would refuse exports whose title names their author, which 0.2.0 reads.

**Cost.** These now get a message: a note of several lines of which one is an address, an address with `|` in a file, and with
`--where` a rejected row that lacks the filter's cell, or a value in a last column without a heading.

**Tests.** `cell_values_do_not_select_the_header_or_the_delimiter`, `row_with_an_address_is_never_skipped_silently`,
`filter_reports_a_row_whose_cells_are_not_under_their_headings`, `filter_refuses_other_operators`.
