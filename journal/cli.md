# The command set and its files

## Problem

A cooperative's staff run these commands, and the worst outcome is a removal that reports success and misses. The roster
holds only keyed hashes, so it confirms the removal of a mistyped name, or of the right name on a mistyped channel, as
readily as a real one. Tickets also have to survive email, and 40,000 of them have to be issued in seconds.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Detecting typos | Names or channels in the roster or manifest; a local list | A local list for each channel. The others would show the membership, or channel names, to more machines. A channel exists for the commands only once `channel create` has written its list. The cost: administrators share a directory or use `--include-unknown` |
| A file with some unknown names | Remove the known ones; remove nobody | Nobody, so that a non-zero exit has one meaning. The message says so and suggests the closest names |
| Order of writes | Tickets first; list first | The list first. A crash then leaves a listed subscriber without a ticket, never a ticket that cannot be removed by name. Credentials and invites follow the same rule |
| File formats | TOML or PEM for files and another encoding for tickets; one encoding | One checksummed line for all eleven kinds, so versions, passphrases and error messages are written once. A list is rewritten whole, which costs 0.7 s at 400,000 subscribers |
| Alphabet | Base64url; Base32 | Base32 is a fifth longer (about 990 characters for a ticket with six relays), but the parser can discard `>`, `=`, `_` and white space and ignore letter case. The terminator `-end` separates the ticket from a signature and tells truncation from damage |
| Rows that are not understood | Skip with a warning; stop | Stop. In a file without a header, a title cannot be told from a mistyped first address, so it is an error that names the row |
| Metrics port | A fixed default; the UDP port's number on TCP | The same number, so that several nodes on one host need no flag |
| Frame prefix on pipes | A length; a length and separate flags | The kind is the top byte of a 32-bit length, so a plain length prefix is a valid data frame |

The alternatives in this table were rejected by reasoning, and were not built.

## Measurements

Wall time of the release binary, as the range of three runs, on loopback with five roster nodes. The machine (AMD EPYC,
32 cores) was shared, at a load average of 30 to 50.

| Command, with 60 relays | 100 subscribers | 40,000 | 400,000 |
| --- | --- | --- | --- |
| `subscriber import` | 0.09–0.11 s | 1.1–1.3 s (2.0–2.3 s on two cores) | 7.2–10.7 s |
| Its CPU time and peak memory | 0.13 s, 14 MiB | 2.7 s, 70 MiB | 29 s, 238 MiB |
| `subscriber remove --file`, a tenth of them | 0.09–0.15 s | 0.25–0.29 s | 1.2–1.3 s |
| The same with every name mistyped | 0.05–0.08 s | 0.23–0.25 s | 1.7 s |
| `subscriber remove`, one name | 0.10–0.12 s | 0.17–0.19 s | 0.63–0.72 s |
| `subscriber add` | 0.10–0.13 s | 0.15–0.19 s | 0.71–0.86 s |
| `subscriber list` | 0.01 s | 0.14–0.17 s | 1.0–1.3 s |

| Command | 3 relays | 60 relays |
| --- | --- | --- |
| `dev`, until it prints its commands | 0.09–0.14 s | 0.11–0.12 s |
| `manifest sign` | 0.01–0.02 s | 0.01–0.02 s |
| `credential revoke` | 0.01–0.02 s | 0.03–0.04 s |
| `manifest push` | 0.06–0.07 s | 0.11–0.13 s |
| `status` | 0.06 s | 0.09 s |
| `status` with an encrypted credential | 0.34–0.41 s | 0.31–0.43 s |
| `invite create` | 0.06 s | 0.08–0.10 s |
| `watch`, until the first frame | 0.12–0.18 s | 0.14–0.15 s |
| `call dial`, until connected | 0.05–0.06 s | 0.06 s |
| SIGTERM until a relay exits, with one viewer and one call in the cluster | 0.27–4.0 s | 0.06–0.44 s |

The CPU time of an import is linear, at about 70 µs a ticket. Tickets are signed on all cores in batches of 8,192, so
memory holds the names and one batch, not the 1 KB of text for each subscriber.

100 respellings of a member list and of two files of names (encodings of line ends, separators, titles, quoting and so
on) gave no silent misread. The product rejected only empty and header-only files, a total row, a units row and a
Markdown fence, each with its cause.

## Failures and wrong guesses

- Suggesting names for 40,000 typos against 400,000 subscribers took 9 to 15 s (7.8 s of CPU), although only ten were
  compared: the edit distance is quadratic in the address length. Trimming the common prefix and suffix, and reporting
  five names, brought it to 1.7 s. The two changes were not measured separately.
- The relay first had a `--drain-timeout` flag with a default of 30 s. A test showed that it could not be raised above the
  state machine's own 4 s limit, and that the log then claimed a complete drain. The flag is gone, and the log line has
  the number of viewers and calls that remained.
- A listener polls its list of invites. A test that dialed immediately after `invite create` was told that the invite
  was revoked. The interval is now 100 ms, and the listener prints an event when it has reloaded.
- Piping 200 MB into `publish --input -` at full speed kept the publisher at 32 MB of memory, but a viewer received only
  3,433 of 20,040 frames. A live stream does not slow down for its audience, so the input has to be paced.
