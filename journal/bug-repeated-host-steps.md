# Repeated steps of `blindrelay-hosts` did harm, or nothing

Found by models that followed the documents as a newcomer and tested administration.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A second `install` reset `--threads` and `--metrics` | It overwrote `browsers.conf` | It keeps the file |
| A second `site` took the desk offline | It overwrote the Caddyfile | It replaces only the file that Caddy's package installed. Any other gets the site's block and the global options if it lacks them |
| A relay that was dropped and added again exited with 2 | The host kept a manifest that did not list it | Such a manifest is replaced |
| `start` reported success for it | It did not look | It checks each unit 3 s after the last start, and prints its log |

A model that tested the fix found that it kept an old name in `--acme`, and searched the Caddyfile's text for the site, which missed imports and matched a redirect.
The step now replaces only that name, and asks `caddy adapt` for the sites.

**Test.** `tests/reproductions/operator/repeat-hosts-steps`, with mocks of `ssh` and `systemctl`.

A second model followed the documents as a newcomer, and found these:

| How it showed | Cause | Fix |
| --- | --- | --- |
| With needrestart, which Ubuntu has, an upgrade restarted all roster nodes in a row | It restarts every service whose binary apt has replaced | The package excludes its services. `.ci/run` checks the file |
| After a new `organization create`, `start` and `site` succeeded, and the old tickets still played | A host kept any manifest that listed its node | Both refuse, and the operations guide has the steps |
| A relay whose key was replaced kept running with the old one | `enable --now` restarts nothing | `install` marks the host, and `start` restarts it. The first fix looked at the manifest, which the old process may already have stored |
| A relay beside a gateway got `browsers.conf` with its new key, and could not bind its port | It counted as new | An enabled gateway prevents that |
| `install` did not list a node whose line was a comment, and joined its line to a last one without a line break | It searched and appended to the raw text | It skips comments, and ends the last line |
| A relay could be installed on a site's host, and a site on a roster gateway's | Only `site` checked, and only relays | Both check |
| `site` succeeded for a name that served something else | It took any unknown block for the player | It refuses one that does not mention the player, and warns about one that it cannot judge |
| `start` succeeded for a service that exited at every start | systemd restarts it, so it is often active | The process ID must stay the same |
| A node with only an IPv6 address stopped `install` and `start` | Its brackets were taken for a name | The address is used |

**Does the test fail?** With 0.4.0's script, 22 of its lines failed. Some of those fail only because that script lacks a form of the command, so 27 single defects were planted in the current one, such as a dropped `--reinstall`.
Each failed the test, and each assertion failed for one of them or for 0.4.0. The assertions for the table above failed before its fixes.

## The last walk through the documents

A model that followed the operator's documents found two more faults of the text. Neither correction has been walked again.

- A change of the roster's size stops every roster node, and then ran a bare `blindrelay-hosts start`. That ends at the first host which SSH cannot reach, so one dead relay left the roster stopped (2 of 2). The step now names the roster nodes, with which its control passed.
- "Start a new organization" only added the old endpoints, so a URL that the operator had dropped came back. One of its sentences was obsolete.
