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
| An empty `roster.redb` gave exit code 1, so the unit restarted forever, and no remedy | It gives 2, and says to move the file away (`damaged_database_is_an_invalid_file_with_a_remedy`) |
| In a recovery, `sync` listed two removals and asked about one | The question counts the repeated ones too (`confirmation_counts_the_repeated_removals_too`) |
| An active member's link from before a data loss said that an administrator had removed them | A viewer cannot tell the two apart, so the command and the player name both |
| After an accepted data loss, `status` succeeded for an administrator whose own list had no lost removal | It reports the channel if the list has a ticket from before the loss (`administrator_without_a_lost_removal_sees_that_the_channel_has_not_recovered`) |
| An upgrade reported success for a node that runs the release archive's binary | It skips and names that node, and fails |
| `install` overwrote edited kernel settings and an edited `--acme` | It keeps the former, and the latter if `hosts.txt` has that name |
| `site` reported a page that it did not serve: the name had another page, an old copy hid the new scripts, or a drop-in kept the follower from the directory | It refuses each, and a relay's host too |

**Method.** The manual's commands ran on Debian 12 containers with systemd 252 and sshd, each in a network namespace, with Pebble under Let's Encrypt's name. That was the first run of the units with their sandboxing, and of `cloud-init.yml`, which enrolled a relay unchanged.

**Tests.** `tests/reproductions/operator/repeat-hosts-steps`, and `check_release` in `.ci/run`.
