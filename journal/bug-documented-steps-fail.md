# The operator's documented steps failed

**Found by** a model that followed the manual as a new operator would. A week's work took ten corrections.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the organization's key offline, `manifest sign` exited with 2 | `blindrelay-hosts` listed only DNS names, which signing looks up | It lists the addresses too, and finds a host's name anywhere on its line |
| Every node was down in Prometheus, and a roster node's gateway forwarded to the relay's port | A flag could be set only by replacing a unit's `ExecStart`, and a relay's was replaced already | Every unit passes on `FLAGS` from `/etc/default/blindrelay-ROLE` |
| The call page, the desk and the studio had no recipe | The Caddyfile and the follower's unit named only the player | `blindrelay-hosts site` takes the page |
| A repeated `blindrelay-hosts install` skipped a new build of the same version, and a restart ignored the drop-in that it had changed | `apt-get` compares versions, and systemd was not reloaded | `--reinstall` and `daemon-reload` |
| The set-up had two relays, although two can freeze everyone's video | | It has three |
| 104 of the package's 294 links were dead | It lacked the journal, `deploy/` and the linked sources | `scripts/check-links.py` lists every file that the manual leads to, and the package gets those |
| Copied credentials and a database belonged to root; renewals and the recovery lacked flags | The manual described commands in place of giving them | It gives them whole, and has sections on backups, upgrades and offline signing |

A second model then followed the new manual, and found these in the upgrade and in repeated steps:

| How it showed | Fix |
| --- | --- |
| Repeating the set-up's `install` listed a dropped relay again, and gateways were never restarted | `install PACKAGE` takes the nodes from `hosts.txt`, and the step restarts every service |
| The first version of that upgrade gave `--acme` to every relay, so one with a separate gateway failed at port 443 | Only a relay that is new, or has never run, gets `browsers.conf` |
| `install` overwrote edited kernel settings and an edited `--acme` | It keeps the former, and the latter if `hosts.txt` has that name |
| `site` reported a page that it did not serve: the name had another page, an old copy hid the new scripts, or a drop-in kept the follower from the directory | It refuses each, and a relay's host too |

**Method.** The manual's commands ran on Debian 12 containers with systemd 252 and sshd, each in a network namespace, with Pebble under Let's Encrypt's name. That was the first run of the units with their sandboxing, and of `cloud-init.yml`, which enrolled a relay unchanged.

**Tests.** `tests/reproductions/operator/repeat-hosts-steps`, and `check_release` in `.ci/run`.
