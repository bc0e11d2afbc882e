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
