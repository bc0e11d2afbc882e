# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry describes the code
of its time, and its figures are not updated. The [docs](../README.md#documentation) describe today's product.

## Keys and admission

| Entry | Subject |
| --- | --- |
| [key-distribution](key-distribution.md) | A key tree, and one signature for a bundle |
| [admission-credit](admission-credit.md) | How a crowd joins through a narrow publisher uplink |
| [call-pages](call-pages.md) | Calls in a browser: the uplink under loss, keyframes and files (partly open) |
| [studio](studio.md) | Broadcasts from a browser: takeover, the guest, and the uplink under loss (partly open) |
| [audience](audience.md) | Questions, timed text and totals at a cost that does not grow with the audience |
| [key-distributors](key-distributors.md) | Admission in processes of their own, so that sessions outlast the publisher |
| [lapsed-keys](lapsed-keys.md) | When a key may be used, also after a restored snapshot |
| [clock-rates](clock-rates.md) | The freshness window when clocks run fast or slow |
| [publisher-uplink](publisher-uplink.md) | The bundle interval and the renditions on the publisher's link |
| [feed-scheduler](feed-scheduler.md) | Priorities, expiry, stills and early keyframes, and the attempts that failed |
| [random-misses](random-misses.md) | The causes of the random schedules that miss P5, a stalled publisher, and a rolling restart of calls |
| [video-recovery](video-recovery.md) | What probes and budgets cost after a fault, what else the random misses are, and why `narrow-failover` fails |

## Roster and administration

| Entry | Subject |
| --- | --- |
| [roster](roster.md) | Max-registers without a leader, as of format version 1 |
| [roster-history](roster-history.md) | Why a publisher's start does not depend on earlier removals |
| [roster-data-loss](roster-data-loss.md) | Detecting lost databases |
| [removal-records](removal-records.md) | Removal records instead of a lease |
| [membership-service](membership-service.md) | Ordering webhooks on max-registers |
| [readmission-order](readmission-order.md) | Why readmissions take no serial from a clock |
| [power-loss](power-loss.md) | The roster under power loss on separate machines |
| [wire-version-4](wire-version-4.md) | Feature bits, resumption tokens, keyframe requests, and reserved layouts |
| [enrollment](enrollment.md) | Relays that join without the offline key, and what a thief of their credential gets |
| [six-hosts](six-hosts.md) | The operator's steps and every unit, under a real systemd |
| [short-links](short-links.md) | What a link of 250 characters must leave out, and where that goes |
| [manifests](manifests.md) | Forks, distribution and bootstrap names |
| [subscriber-lists](subscriber-lists.md) | Why the roster decides, and how local lists are written |
| [invite-revocation](invite-revocation.md) | Why a revoked invite is a file of its own |
| [cli](cli.md) | The commands and their files |

## Links, congestion and failover

| Entry | Subject |
| --- | --- |
| [call-handshake](call-handshake.md) | Version 2 of the call handshake |
| [call-paths](call-paths.md) | How a call finds and leaves relays, and its repair |
| [call-setup-tail](call-setup-tail.md) | Zones for calls, and why setups took 10 s |
| [transport](transport.md) | Why links are not QUIC |
| [repair-schemes](repair-schemes.md) | Retransmission, block coding or a sliding window |
| [erasure-library](erasure-library.md) | The choice of erasure code |
| [forwarding](forwarding.md) | Forwarding before or after decoding |
| [send-interval](send-interval.md) | Send interval and block length |
| [congestion](congestion.md) | The first design for shared queues; replaced |
| [backoff](backoff.md) | The second design for shared queues; replaced |
| [controller](controller.md) | One congestion controller that fits a token bucket |
| [overload](overload.md) | A shared queue that counts datagrams |
| [shared-queues](shared-queues.md) | Finding a shared queue in time |
| [fair-degradation](fair-degradation.md) | Sharing CPU time, egress and a zone's link: audio first, then the lowest video |
| [zone-failures](zone-failures.md) | Why a dead zone's browsers stayed away, a crowd at a zone's last relay, and the random misses by their least set of faults |
| [browser-night](browser-night.md) | The whole night with browsers and key distributors, and each bottleneck |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of the night at full size against its limit, and its tail |
| [joins](joins.md) | Joins on bad links, and the cost of repair |
| [relay-selection](relay-selection.md) | Leaving a bad relay by comparing it with another |
| [relay-selector-rewrite](relay-selector-rewrite.md) | Roles, one score and two backoffs, in place of the selector's special cases |
| [zones](zones.md) | Keeping a failover from filling the link between zones |
| [stalls](stalls.md) | Stalled processes on a saturated link |
| [failover-waits](failover-waits.md) | The waits of overlapping faults |
| [failover-patch](failover-patch.md) | Fixes of P5 that seemed to make the night worse, and which of them stay |

## Speed and scale

| Entry | Subject |
| --- | --- |
| [baseline](baseline.md) | The first end-to-end figures |
| [call-capacity](call-capacity.md) | Calls on one relay thread |
| [relay-cost](relay-cost.md) | A relay's CPU time for each viewer |
| [relay-speed](relay-speed.md) | What one relay thread holds, and why it collapsed |
| [bundle-layers](bundle-layers.md) | Layers, and one signature for a batch |
| [link-cipher](link-cipher.md) | A vectorized AES-GCM-SIV against a digest nonce |
| [shared-digest-cipher](shared-digest-cipher.md) | Hashing a symbol once for all links, and why that is secure |
| [viewers-per-thread](viewers-per-thread.md) | Cheaper joins, the send interval's control, and why a thread holds 1.75 and not 2.5 times the viewers |
| [send-path](send-path.md) | `sendmmsg` with GSO against io_uring |
| [udp-io](udp-io.md) | The socket layer and the event loop |
| [client-cpu](client-cpu.md) | The CPU time of `publish`, `watch` and `call` |
| [generator-lookahead](generator-lookahead.md) | What the load generator costs, and clients that run ahead of the clock |
| [small-streams](small-streams.md) | Why 1,000 small streams collapsed, and batch verification |
| [scale](scale.md) | The runs across machines, and each bottleneck |
| [million-listeners](million-listeners.md) | 200,000 viewers at full rate and a million listeners, and their bottlenecks |
| [measured-commits](measured-commits.md) | The commit behind each figure |
| [capacity-of-0.2.0](capacity-of-0.2.0.md) | Capacities on Zen 5, and against moq-relay |
| [release-figures](release-figures.md) | The figures of earlier releases |
| [floods](floods.md) | Which floods viewers survive |
| [bulk-removals](bulk-removals.md) | Bursts and bulk removals |
| [failure-detection](failure-detection.md) | Detecting a dead relay |
| [join-round-trips](join-round-trips.md) | The round trips of a join |
| [last-relay](last-relay.md) | What a resumption costs a zone's last relay |
| [restart-round-trips](restart-round-trips.md) | The round trips of a publisher's restart |
| [resuming-feeds](resuming-feeds.md) | The video of a resuming feed |
| [steady-capacity](steady-capacity.md) | The steady state of a full relay thread |

## Media and hosts

| Entry | Subject |
| --- | --- |
| [mpeg-ts](mpeg-ts.md) | MPEG-TS as audio and video frames |
| [elementary-streams](elementary-streams.md) | Units from the codecs' syntax instead of PES packets |
| [player-clocks](player-clocks.md) | A clock for each track of the web player, and when it says "Paused" |
| [browser](browser.md) | The gateway, the web player and the TCP fallback |
| [browser-carrier](browser-carrier.md) | Sans-I/O sessions, the emulated browser, and handshakes under loss |
| [quic-sender](quic-sender.md) | A dedicated sender of 1-RTT packets, against quinn-proto |
| [browser-capacity](browser-capacity.md) | Faster sealing, shedding acknowledgements, and floods of handshakes |
| [keyframe-lateness](keyframe-lateness.md) | Why a thread fails at 80% utilization |
| [capacity-limits](capacity-limits.md) | The final searches for a thread's capacity, its profile, and what stands in the way of each target |
| [gateway-speed](gateway-speed.md) | The gateway's cost, and its own event loop for WebTransport |
| [call-renditions](call-renditions.md) | How a call finds its way back to a higher rendition |
| [udp-input](udp-input.md) | Bursts of UDP input |
| [declared-input](declared-input.md) | Why a call's input is declared, and its encoder starts at the answer |
| [reply-addresses](reply-addresses.md) | Replies on hosts with several addresses |
| [narrow-calls](narrow-calls.md) | How a call's audio and its repair fit a narrow or lossy link |
| [reliable-call-data](reliable-call-data.md) | How a call's data and files arrive whole, beside live audio |

## Testing

| Entry | Subject |
| --- | --- |
| [checker](checker.md) | The promise checker and the simulator |
| [honest-verdict](honest-verdict.md) | Judging P5 for each client |
| [load-generator](load-generator.md) | Emulating 46,000 clients |
| [random-schedules](random-schedules.md) | P5 misses in random fault schedules |
| [fuzzing](fuzzing.md) | The fuzz targets and their results |
| [page-faults](page-faults.md) | The faults of the pages in 0.4.0 |
| [promise-check-of-requests](promise-check-of-requests.md) | The promise check of requests |

## Reviews

Language models wrote these reviews. None is an outside audit.

| Entry | Subject |
| --- | --- |
| [review-promises](review-promises.md) | The promises against recorded runs |
| [promise-check](promise-check.md) | The promises of 0.4.0 against real commands and browsers |
| [reproduction-runs](reproduction-runs.md) | The scripts that showed faults of earlier releases, on 0.4.0 |
| [review-cryptography](review-cryptography.md) | The cryptography |
| [review-cryptography-2](review-cryptography-2.md) | The cryptography, parsers and tests of version 2 |
| [review-cryptography-3](review-cryptography-3.md) | Clock rates, batched signatures, call probes, the gateway's loop and the changed tests |
| [review-assumptions](review-assumptions.md) | The code against the documentation of its dependencies |
| [specification-review](specification-review.md) | The code against QUIC, WebTransport, WebSocket, WebCodecs, ACME and RFC 8452 |
| [review-structure](review-structure.md) | Structure, and the number of tuning parameters |
| [review-new-user](review-new-user.md) | The README and the quick start, as a new user |

## Bugs

| Entry | Subject |
| --- | --- |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of 0.3.0 cost together |
| [bug-address-disclosed](bug-address-disclosed.md) | A call party's address reached too many relays, and left `--interface` |
| [bug-administrator-clock](bug-administrator-clock.md) | An administrator's wrong clock let a ticket survive its removal |
| [bug-administrator-hides-carrier](bug-administrator-hides-carrier.md) | Administrators' commands hid why the TCP fallback failed |
| [bug-audio-padding-doubles](bug-audio-padding-doubles.md) | Audio of exactly the stated maximum was padded to twice that |
| [bug-call-data-lost-at-move](bug-call-data-lost-at-move.md) | A change of path right after an outage lost data frames |
| [bug-call-data-lost-after-stall](bug-call-data-lost-after-stall.md) | A call lost data frames on a lossless link |
| [bug-call-rendition-change](bug-call-rendition-change.md) | A call's change of rendition wrote wrong pictures |
| [bug-close-loses-last-events](bug-close-loses-last-events.md) | A stall during `Call::close` suppressed the last events |
| [bug-call-example-drops-start](bug-call-example-drops-start.md) | The documented call pipeline discarded the first 5 s |
| [bug-certificate-outside-validity](bug-certificate-outside-validity.md) | A gateway replaced a valid certificate with an unusable one |
| [bug-commented-host-is-signed](bug-commented-host-is-signed.md) | A host that was commented out was signed into the manifest |
| [bug-confirmation-shows-void-ticket](bug-confirmation-shows-void-ticket.md) | After `sync --yes`, a void ticket of 0.1.0 was shown as active |
| [bug-redial-continues-input](bug-redial-continues-input.md) | A source continues its input in a new call (open) |
| [bug-corrected-roster-change](bug-corrected-roster-change.md) | Correcting a roster change counted as a data loss |
| [bug-distant-devices](bug-distant-devices.md) | Distant devices exceeded a ticket's limit |
| [bug-drain-loses-distant-frames](bug-drain-loses-distant-frames.md) | A drained relay lost a distant call party's frames |
| [bug-expired-manifest-alerts](bug-expired-manifest-alerts.md) | An expired manifest was reported as an outage of the nodes |
| [bug-file-on-narrow-link](bug-file-on-narrow-link.md) | A file lost frames on a narrow or distant link |
| [bug-publish-behind-policer](bug-publish-behind-policer.md) | `publish` could not deliver a file through a narrow policer |
| [bug-fork-replaces-manifest](bug-fork-replaces-manifest.md) | A fork replaced a confirmed manifest |
| [bug-fuse-directories](bug-fuse-directories.md) | On FUSE, a remount was a data loss, and gocryptfs took no file |
| [bug-gap-issues-in-recovery](bug-gap-issues-in-recovery.md) | The recovery kept a removed member after two losses, and voided a readmission |
| [bug-repeated-recovery-issues-tickets](bug-repeated-recovery-issues-tickets.md) | Repeating a step of the recovery issued tickets to removed members |
| [bug-gateway-name-at-wrong-server](bug-gateway-name-at-wrong-server.md) | A gateway's name that led to another server prevented the TCP fallback |
| [bug-hang-up-ends-as-timeout](bug-hang-up-ends-as-timeout.md) | A hang-up ended as a timeout, and the source connected again |
| [bug-second-pin](bug-second-pin.md) | A second pin of a gateway's URL delayed browsers by up to 26 s |
| [bug-certificate-version](bug-certificate-version.md) | An X.509 version 1 certificate was reported as a wrong key |
| [bug-resolver-hides-certificate-fault](bug-resolver-hides-certificate-fault.md) | With a silent resolver, a wrong pin was reported as a failed TCP connection |
| [bug-hidden-tab-old-slide](bug-hidden-tab-old-slide.md) | The player showed an old slide after its tab was hidden |
| [bug-incomplete-takeover](bug-incomplete-takeover.md) | A takeover that never completed ended the live publisher |
| [bug-input-reaches-next-caller](bug-input-reaches-next-caller.md) | A reporter's input for one source reached the next |
| [bug-interrupted-removal](bug-interrupted-removal.md) | An unconfirmed removal voided a later ticket |
| [bug-kernel-answers-outside-interface](bug-kernel-answers-outside-interface.md) | With `--interface`, the kernel answered relays through another interface |
| [bug-list-lacks-serial-of-readmission](bug-list-lacks-serial-of-readmission.md) | A removal missed a readmitted ticket after the roster's databases went back |
| [bug-list-limit-after-issue](bug-list-limit-after-issue.md) | An import exceeded the list's limit after it had issued everything |
| [bug-listed-states](bug-listed-states.md) | Lists showed void tickets and revoked credentials as active |
| [bug-recovery-omits-fork-revocation](bug-recovery-omits-fork-revocation.md) | The recovery did not restore a revocation from a fork |
| [bug-failed-renewal-shows-active](bug-failed-renewal-shows-active.md) | A failed renewal made expired members `active` in other directories |
| [bug-recovery-voids-migrated-readmission](bug-recovery-voids-migrated-readmission.md) | The recovery voided the readmission of a member whom 0.1.0 had removed |
| [bug-removed-alias-shows-active](bug-removed-alias-shows-active.md) | A member whose alias 0.1.0 had removed was shown as active |
| [bug-status-healthy-before-recovery](bug-status-healthy-before-recovery.md) | `status` was healthy after an accepted loss while removals were missing |
| [bug-valid-ticket-listed-as-void](bug-valid-ticket-listed-as-void.md) | A member whose ticket played was listed as `expired` or `issuer-revoked` |
| [bug-sync-omits-expired-members](bug-sync-omits-expired-members.md) | `sync` did not name expired members whose first ticket was from another list |
| [bug-listener-error-discards-output](bug-listener-error-discards-output.md) | A listener that stopped for an error discarded confirmed frames |
| [bug-listener-outage-frees-line](bug-listener-outage-frees-line.md) | A reporter's outage gave a live source's line to a second holder |
| [bug-listening-reporter-absent](bug-listening-reporter-absent.md) | A listening reporter was reported as absent |
| [bug-listing-restarts](bug-listing-restarts.md) | A listing on a slow downlink restarted again and again |
| [bug-lossy-slow-ingest-relay](bug-lossy-slow-ingest-relay.md) | A publisher was slow to leave a lossy and slow ingest relay |
| [bug-message-before-hello](bug-message-before-hello.md) | A message that overtook a lost hello got a valid link refused |
| [bug-minority-prevents-fallback](bug-minority-prevents-fallback.md) | One roster node that answered UDP prevented the TCP fallback |
| [bug-missing-keyframe-requests](bug-missing-keyframe-requests.md) | Video stayed undecodable for want of a keyframe request |
| [bug-missing-sequence-header](bug-missing-sequence-header.md) | A joiner of MPEG-2 video lacked the sequence header |
| [bug-pause-splits-renditions](bug-pause-splits-renditions.md) | At low frame rates, a change of rendition repeats a picture |
| [bug-intermittent-last-picture-test](bug-intermittent-last-picture-test.md) | A test failed whenever its clip ended at the end of a packet |
| [bug-multicast-input-loses-bursts](bug-multicast-input-loses-bursts.md) | A multicast input lost large bursts |
| [bug-node-ignores-new-port](bug-node-ignores-new-port.md) | A node stayed on its old port and reported `serving` |
| [bug-node-reverts-copied-manifest](bug-node-reverts-copied-manifest.md) | A node overwrote a manifest that was being copied to it |
| [bug-old-answer-cancels-challenge](bug-old-answer-cancels-challenge.md) | A viewer that was paused with a challenge in flight rejected every frame |
| [bug-old-relay-holds-viewers](bug-old-relay-holds-viewers.md) | Earlier tickets did not follow a move of all relays |
| [bug-omitted-video-blocks-audio](bug-omitted-video-blocks-audio.md) | Video that was never sent made audio late |
| [bug-orphaned-call-handshake](bug-orphaned-call-handshake.md) | A call changed relays for 60 s after a short outage |
| [bug-outage-across-restart](bug-outage-across-restart.md) | An outage across a restart of the publisher was not counted |
| [bug-outdated-position](bug-outdated-position.md) | An outdated position file repeated frames |
| [bug-restart-gap-with-renditions](bug-restart-gap-with-renditions.md) | With renditions, a restarted viewer's gap has 0 frames |
| [bug-sdk-upgrade-steps](bug-sdk-upgrade-steps.md) | The upgrade steps omitted SDK programs and earlier data losses |
| [bug-restart-starts-without-keyframe](bug-restart-starts-without-keyframe.md) | A viewer that restarted without a position got delta frames and no gap |
| [bug-overload-collapse](bug-overload-collapse.md) | An overloaded cluster collapsed and stayed down |
| [bug-padding-outlives-call](bug-padding-outlives-call.md) | One audio frame enlarged the padding of all later calls |
| [bug-passphrase-flags](bug-passphrase-flags.md) | A passphrase consumed the media, or encrypted nothing |
| [bug-prompt-holds-lock](bug-prompt-holds-lock.md) | A passphrase prompt held the directory's lock |
| [bug-secret-file-named-dash](bug-secret-file-named-dash.md) | `--output -` wrote tickets to a file named `-` |
| [bug-paused-receiver-skips-frames](bug-paused-receiver-skips-frames.md) | A paused receiver skipped fresh frames |
| [bug-piped-listener-answers](bug-piped-listener-answers.md) | A listener with piped input accepted calls without asking |
| [bug-plain-subscriber-list](bug-plain-subscriber-list.md) | A plain subscriber list was accepted for an encrypted one |
| [bug-positions-across-generations](bug-positions-across-generations.md) | Old disks went unnoticed after a roster grew back, and during a replacement |
| [bug-positions-across-memberships](bug-positions-across-memberships.md) | Snapshots from before a roster change or an accepted loss went unnoticed |
| [bug-probe-without-trains](bug-probe-without-trains.md) | Redundancy left a probe no room for a train |
| [bug-proxy-blocks-start](bug-proxy-blocks-start.md) | Behind a transparent proxy, `watch` and `call` hung at their start |
| [bug-racing-recovery-test](bug-racing-recovery-test.md) | A recovery test raced with the publisher |
| [bug-readmitted-public-key](bug-readmitted-public-key.md) | A readmission bound the new ticket to the stolen key |
| [bug-recovery-from-lists](bug-recovery-from-lists.md) | The recovery from a data loss left removed tickets playing, and voided good ones |
| [bug-refused-viewers-miss-free-slots](bug-refused-viewers-miss-free-slots.md) | Refused viewers waited although there was room |
| [bug-relay-misses-revocation](bug-relay-misses-revocation.md) | A relay with an old manifest connected a source to a revoked reporter |
| [bug-relay-withholds-revocation](bug-relay-withholds-revocation.md) | One relay could withhold a revocation or outlast an expiry |
| [bug-relisted-relay-drops-bundle](bug-relisted-relay-drops-bundle.md) | Listing a running relay again lost frames |
| [bug-rendition-change-loses-keyframe](bug-rendition-change-loses-keyframe.md) | A change of rendition lost its keyframe |
| [bug-restart-changes-rendition](bug-restart-changes-rendition.md) | A restarted viewer changed its rendition without a keyframe or a gap |
| [bug-restarted-viewer-repeats-frames](bug-restarted-viewer-repeats-frames.md) | A restarted viewer accepted frames again |
| [bug-restored-caller-confirms-lost-frames](bug-restored-caller-confirms-lost-frames.md) | A restored caller took lost frames as confirmed |
| [bug-restored-publisher-reaches-nobody](bug-restored-publisher-reaches-nobody.md) | A restored publisher said `live`, and reached nobody |
| [bug-restored-receiver-repeats-frames](bug-restored-receiver-repeats-frames.md) | A restored receiver accepted its original's frames again |
| [bug-restored-roster-database](bug-restored-roster-database.md) | Restored, foreign and overwritten roster databases served |
| [bug-resubscription-skips-abandoned-blocks](bug-resubscription-skips-abandoned-blocks.md) | A short outage lost frames of standard input |
| [bug-returning-node-keeps-manifest](bug-returning-node-keeps-manifest.md) | A node that was down while all others moved kept its old manifest |
| [bug-revoked-invite-returns](bug-revoked-invite-returns.md) | Revoked invites connected again |
| [bug-roster-disk-snapshots](bug-roster-disk-snapshots.md) | Disk snapshots undid removals that publishers and lists had seen |
| [bug-roster-false-states](bug-roster-false-states.md) | Roster nodes reported a false `data-loss`, and a false `serving` |
| [bug-roster-memory-snapshots](bug-roster-memory-snapshots.md) | A memory snapshot of a publisher or a roster node undid a removal |
| [bug-sdk-handles](bug-sdk-handles.md) | A dropped call kept sending, and other faults of the SDK |
| [bug-setup-under-overload](bug-setup-under-overload.md) | A few losses took a join or a failover on an overloaded path past 3 s |
| [bug-shifted-rows-and-exclusions](bug-shifted-rows-and-exclusions.md) | A short row, a quoted address and a mistyped exclusion removed current members |
| [bug-short-broadcast](bug-short-broadcast.md) | A short broadcast ended before its waiting viewers were admitted |
| [bug-sign-trusts-unusable-bootstrap-name](bug-sign-trusts-unusable-bootstrap-name.md) | `manifest sign` did not warn when tickets lost their bootstrap name |
| [bug-silent-alerts](bug-silent-alerts.md) | Two alerts missed the drops that they describe |
| [bug-slow-reader-confirms-frames](bug-slow-reader-confirms-frames.md) | A call party confirmed frames that it then dropped for a slow reader |
| [bug-slow-viewer-misses-end](bug-slow-viewer-misses-end.md) | A viewer on a thin link never learned of the end |
| [bug-snapshot-repeats-nonces](bug-snapshot-repeats-nonces.md) | A restored memory snapshot repeated keys and nonces |
| [bug-standby-races-first-publisher](bug-standby-races-first-publisher.md) | A standby ended the publisher that started or restarted with it |
| [bug-spreadsheet-rows-skipped](bug-spreadsheet-rows-skipped.md) | Subscriber files and filters named the wrong people |
| [bug-stale-signal-routes](bug-stale-signal-routes.md) | A live device counted as silent after a failover |
| [bug-stalled-joiner-loses-video](bug-stalled-joiner-loses-video.md) | A joiner that stalls during a large keyframe waits for the next one (open) |
| [bug-standby-cannot-register](bug-standby-cannot-register.md) | A standby that could not register reported itself ready |
| [bug-standby-hides-dropped-input](bug-standby-hides-dropped-input.md) | A live standby dropped standard input and exited with 0 |
| [bug-standby-misjudges-silence](bug-standby-misjudges-silence.md) | A standby replaced a healthy publisher, and waited behind a useless one |
| [bug-state-outlives-call](bug-state-outlives-call.md) | The output format, gaps and the memory of an end crossed calls |
| [bug-status-ignores-timeout](bug-status-ignores-timeout.md) | `status` and `manifest push` ignored a long `--timeout` |
| [bug-ticket-lists-unpushed-relays](bug-ticket-lists-unpushed-relays.md) | A ticket listed only relays that were not in service yet |
| [bug-tunnel-hides-path-rate](bug-tunnel-hides-path-rate.md) | Over TCP, a narrow link lost most of its audio |
| [bug-unlisted-link-blocks-relay](bug-unlisted-link-blocks-relay.md) | A manifest change left the publisher without a usable relay |
| [bug-unregistered-incarnation](bug-unregistered-incarnation.md) | An incarnation that the roster lacked blocked all later ones |
| [bug-unstored-reads](bug-unstored-reads.md) | A repeated `sync` confirmed removals that no majority had stored |
| [bug-unsupported-input-succeeds](bug-unsupported-input-succeeds.md) | Input without a supported stream exited with 0 and no message |
| [bug-upgraded-removals](bug-upgraded-removals.md) | Removals missed tickets of the release 0.1.0 |
| [bug-backoff-outlasts-cause](bug-backoff-outlasts-cause.md) | Retry delays outlasted their cause |
| [bug-call-confirms-lost-frames](bug-call-confirms-lost-frames.md) | A call took lost frames as delivered, and delivered ones as lost |
| [bug-call-keeps-departing-relay](bug-call-keeps-departing-relay.md) | A call through two relays stayed on a draining or failed one |
| [bug-call-rendition-ends](bug-call-rendition-ends.md) | A call dropped pictures when its rendition ended |
| [bug-challenges-fill-uplink](bug-challenges-fill-uplink.md) | Challenges and handshakes collapsed a narrow uplink |
| [bug-chromium-rejects-recovery-points](bug-chromium-rejects-recovery-points.md) | Chromium could not start H.264 at most keyframes that are no IDR picture |
| [bug-copied-manifest-not-durable](bug-copied-manifest-not-durable.md) | A push confirmed a manifest that was not on the node's disk |
| [bug-crash-loop-hides-listener](bug-crash-loop-hides-listener.md) | A device in a crash loop made a live listener unreachable |
| [bug-dead-candidates](bug-dead-candidates.md) | Dead relays hid the running ones |
| [bug-crashed-device-costs-keyframe](bug-crashed-device-costs-keyframe.md) | A crashed device costs another one the cached keyframe (open) |
| [bug-dead-neighbors](bug-dead-neighbors.md) | Dead hosts on a node's subnet blocked all its sends |
| [bug-dead-sessions-fill-device-limit](bug-dead-sessions-fill-device-limit.md) | Dead sessions counted against a ticket's three devices |
| [bug-false-alerts](bug-false-alerts.md) | Alerts, metrics and the channel's state were wrong |
| [bug-h264-order-count](bug-h264-order-count.md) | After a loss in open GOPs of H.264, players skipped pictures |
| [bug-mpeg-ts-input](bug-mpeg-ts-input.md) | MPEG-TS was taken for other data, grouped wrongly, or ignored |
| [bug-mpeg-ts-pictures](bug-mpeg-ts-pictures.md) | Ordinary MPEG-TS gave wrong pictures |
| [bug-mpeg-ts-streams-dropped](bug-mpeg-ts-streams-dropped.md) | Ordinary MPEG-TS stopped, or lost a stream without a word |
| [bug-overload-capacity](bug-overload-capacity.md) | A full cluster holds too few viewers |
| [bug-pause-sheds-viewers](bug-pause-sheds-viewers.md) | A busy relay shed viewers after a pause |
| [bug-pause-stops-degraded-roster](bug-pause-stops-degraded-roster.md) | A short pause stopped a roster that had a node down |
| [bug-player-discards-media](bug-player-discards-media.md) | The web player discarded media that had arrived |
| [bug-player-discards-slow-b-frames](bug-player-discards-slow-b-frames.md) | The web player took slow B-frames for a restarted encoder |
| [bug-player-freezes-after-encoder-stall](bug-player-freezes-after-encoder-stall.md) | The web player froze for 20 s after an encoder caught up |
| [bug-player-refuses-valid-formats](bug-player-refuses-valid-formats.md) | The web player refused H.264 of level 1b, and called valid AAC invalid |
| [bug-player-site-manifest](bug-player-site-manifest.md) | The web player ignored relays of the site's manifest |
| [bug-player-states](bug-player-states.md) | The web player showed states that were not true |
| [bug-preferred-source-address](bug-preferred-source-address.md) | Replies left from a new preferred address |
| [bug-publisher-counts-lost-frames-as-sent](bug-publisher-counts-lost-frames-as-sent.md) | A publisher counted frames that never left as sent |
| [bug-quoted-filter-values](bug-quoted-filter-values.md) | A space before a quote made `remove --where` remove everyone |
| [bug-receipts-after-accepted-loss](bug-receipts-after-accepted-loss.md) | Nodes ignored a publisher's receipts after an accepted loss |
| [bug-refused-picture-partly-sent](bug-refused-picture-partly-sent.md) | A refused picture was sent in part, and audio with rendition 0 was refused |
| [bug-regressions-of-sums-and-bounds](bug-regressions-of-sums-and-bounds.md) | Four regressions of the fixes to frame counts and removals |
| [bug-egress-limit-starves-threads](bug-egress-limit-starves-threads.md) | Threads withheld video that fitted the relay's egress limit |
| [bug-move-releases-other-rendition](bug-move-releases-other-rendition.md) | A planned move froze the picture |
| [bug-new-link-overflows](bug-new-link-overflows.md) | A new link overflowed a narrow path, and video returned late |
| [bug-false-overload](bug-false-overload.md) | Narrow links and short outages counted as overloads |
| [bug-all-relays-draining](bug-all-relays-draining.md) | A publisher stopped sending while all relays were draining |
| [bug-bitrate-behind-shaper](bug-bitrate-behind-shaper.md) | Behind a token bucket, `Bitrate` exceeded the uplink |
| [bug-bitrate-loses-video](bug-bitrate-loses-video.md) | An encoder that followed `Bitrate` lost most of its video |
| [bug-timeout-shrinks-with-round-trip](bug-timeout-shrinks-with-round-trip.md) | A publisher left a healthy relay when its round trip fell |
| [bug-redundancy-displaces-admissions](bug-redundancy-displaces-admissions.md) | Redundancy filled a narrow uplink during a crowd |
| [bug-relay-limits](bug-relay-limits.md) | Limits refused viewers that fitted, or were exceeded |
| [bug-removal-misses-lost-serial](bug-removal-misses-lost-serial.md) | A removal missed a ticket whose serial the roster had lost |
| [bug-renewed-reporter-list](bug-renewed-reporter-list.md) | After the renewal of an encrypted reporter credential, every command failed without a remedy |
| [bug-roster-stop-closes-no-link](bug-roster-stop-closes-no-link.md) | A fast rolling restart of the roster still paused a distant publisher |
| [bug-restart-ends-distant-publisher](bug-restart-ends-distant-publisher.md) | A rolling restart of the roster ended a distant publisher |
| [bug-restore-without-birth-times](bug-restore-without-birth-times.md) | Without birth times, a restored backup passed for the original |
| [bug-stale-port-mapping](bug-stale-port-mapping.md) | One group's answers hid the silence of the other |
| [bug-stalled-disk-blocks-drain](bug-stalled-disk-blocks-drain.md) | A relay whose disk stalled ignored SIGTERM |
| [bug-status-false-outage](bug-status-false-outage.md) | `status` reported a lost majority in a healthy cluster |
| [bug-superseded-publisher-returns](bug-superseded-publisher-returns.md) | A superseded publisher returned after a restart of all nodes |
| [bug-suspensions-after-restores](bug-suspensions-after-restores.md) | Restores suspended a good ticket, and admitted a suspended one |
| [bug-tcp-fallback](bug-tcp-fallback.md) | The TCP fallback failed, was slow, or stayed silent |
| [bug-timeout-during-transfer](bug-timeout-during-transfer.md) | An administrator's timeout expired while data flowed |
| [bug-truncated-output](bug-truncated-output.md) | `watch` and `call` truncated their output and exited with 0 |
| [bug-two-useless-relays](bug-two-useless-relays.md) | A publisher or a call kept two useless relays |
| [bug-unit-stops-after-expired-manifest](bug-unit-stops-after-expired-manifest.md) | A node that returned before its network stayed down |
| [bug-unmarked-roster-key](bug-unmarked-roster-key.md) | A key that had served from a read-only mount started an empty roster |
| [bug-unreachable-candidates](bug-unreachable-candidates.md) | Clients chose relays that they could not reach |
| [bug-unstored-revocation](bug-unstored-revocation.md) | A removal that only a publisher had voided a later ticket |
| [bug-upgraded-list-renews-stolen-key](bug-upgraded-list-renews-stolen-key.md) | An upgraded list renewed a ticket for a replaced key |
| [bug-valid-invite-reported-revoked](bug-valid-invite-reported-revoked.md) | A source heard that its valid invite was revoked |
| [bug-verdict-hides-misses](bug-verdict-hides-misses.md) | The P5 verdict said "held" after misses |
| [bug-loosened-tests](bug-loosened-tests.md) | Tests that were loosened or deleted |
| [bug-viewer-totals](bug-viewer-totals.md) | A viewer did not count omitted video or a missed end |
| [bug-viewer-states](bug-viewer-states.md) | A viewer named wrong causes |
| [bug-slide-show-join](bug-slide-show-join.md) | A joiner got no key for the current slide |
| [bug-successive-gateway-failures](bug-successive-gateway-failures.md) | Successive failures of gateways delayed a page's failovers |
| [bug-waiting-page-ignores-recovered-gateway](bug-waiting-page-ignores-recovered-gateway.md) | A waiting page did not retry a gateway that had restarted |
| [bug-webtransport-throttling](bug-webtransport-throttling.md) | Chromium throttled the player's WebTransport |
| [bug-zone-ignored](bug-zone-ignored.md) | With one relay down, calls and standby relays ignored zones |
| [bug-stale-viewer-keeps-cut-off-relay](bug-stale-viewer-keeps-cut-off-relay.md) | After a minute behind a cut-off relay, a viewer never resumed |
| [bug-degraded-site](bug-degraded-site.md) | Viewers took a narrow site for their own link (partly open) |
| [bug-paused-zone](bug-paused-zone.md) | A paused zone's viewers fill its link (open) |
| [bug-lossy-tcp](bug-lossy-tcp.md) | Joins over lossy TCP take over 3 s (open) |
| [bug-hostile-relay-holds-viewers](bug-hostile-relay-holds-viewers.md) | A relay that serves badly keeps its viewers (open) |
| [bug-isolated-relay-takes-uplink](bug-isolated-relay-takes-uplink.md) | One cut-off relay degraded a broadcast on a thin uplink (partly open) |
| [bug-narrow-ingest-relay](bug-narrow-ingest-relay.md) | An ingest relay with a narrow link was not replaced (partly open) |
| [bug-drain-on-narrow-link](bug-drain-on-narrow-link.md) | A relay's drain cost viewers on narrow links seconds of video |
| [bug-saturated-host-disturbs-moves](bug-saturated-host-disturbs-moves.md) | On a saturated host, planned moves can lose frames (open) |
| [bug-narrow-call-changes-relays](bug-narrow-call-changes-relays.md) | A narrow call loses audio at each change of relay (open) |
| [bug-poll-in-cut-off-zone](bug-poll-in-cut-off-zone.md) | Waiting viewers polled their relay's cut-off zone |
| [bug-waiting-viewers-leave-zone](bug-waiting-viewers-leave-zone.md) | Waiting viewers leave a zone that has the stream (partly open) |
| [bug-waiting-viewers-miss-neighbor](bug-waiting-viewers-miss-neighbor.md) | Waiting viewers need 9 s to find a neighbor with the stream |
| [bug-join-before-keyframe](bug-join-before-keyframe.md) | A worker's first viewer reported missing video on a lossless network |
| [bug-status-counts-trials](bug-status-counts-trials.md) | `status` counted a stalled viewer several times |
| [bug-cut-off-relay-hides-end](bug-cut-off-relay-hides-end.md) | A relay that was cut off just before the end hid it from its viewers |
| [bug-dial-sends-ringing-backlog](bug-dial-sends-ringing-backlog.md) | A source sent what was captured while the call rang |
| [bug-dial-misjudges-live-input](bug-dial-misjudges-live-input.md) | A source took slides, or an encoder that was catching up, for a file |
| [bug-dial-sends-undecided-input](bug-dial-sends-undecided-input.md) | A source sent input from before the call if its pace was not yet known |
| [bug-suspended-dial-sends-backlog](bug-suspended-dial-sends-backlog.md) | A suspended source sent everything from before the answer |
| [bug-dial-fails-after-early-hang-up](bug-dial-fails-after-early-hang-up.md) | A hang-up during the observation made a live pipeline exit with 3 |
| [bug-dial-drops-initial-burst](bug-dial-drops-initial-burst.md) | A recording that begins with a burst loses its start |
| [bug-call-sends-encoder-delay](bug-call-sends-encoder-delay.md) | A call party sends what is inside its encoder at the answer |
| [bug-discard-blocks-listener-output](bug-discard-blocks-listener-output.md) | A listener withheld a source's media while it discarded its own input |
| [bug-answer-ignores-backspace](bug-answer-ignores-backspace.md) | A corrected answer to a ringing call was ignored |
| [bug-sighup-skips-hang-up](bug-sighup-skips-hang-up.md) | Closing the terminal killed a call without a hang-up or a report |
| [bug-hold-blocks-caller-output](bug-hold-blocks-caller-output.md) | After a slow start, a source withheld the reporter's media for 5 s |
| [bug-discard-resumes-without-keyframe](bug-discard-resumes-without-keyframe.md) | A source's length-prefixed video started without a keyframe |
| [bug-pasted-invite-truncated](bug-pasted-invite-truncated.md) | The terminal truncated a long pasted ticket or invite |
| [bug-sign-without-manifest](bug-sign-without-manifest.md) | `manifest sign` without the previous manifest hid a data loss |
| [bug-invite-create-contacts-relays](bug-invite-create-contacts-relays.md) | `invite create` showed the reporter's address to 12 relays |
| [bug-pull-prefers-new-roster-nodes](bug-pull-prefers-new-roster-nodes.md) | A fork's new roster nodes outvoted the confirmed manifest |
| [bug-last-relay-isolated](bug-last-relay-isolated.md) | `status` showed the only listed relay as `isolated` |
| [bug-replayed-pause](bug-replayed-pause.md) | A relay held joiners with the heartbeats of an earlier pause |
| [bug-invite-outlives-relay-limit](bug-invite-outlives-relay-limit.md) | A source does not ask its invite's last relay (open) |
| [bug-call-returns-to-forging-relay](bug-call-returns-to-forging-relay.md) | A call stayed at a forging relay, and then returned to it |
| [bug-joiners-wait-behind-readmission](bug-joiners-wait-behind-readmission.md) | Joiners waited behind the whole audience after a publisher's restart |
| [bug-join-burst-taken-for-overload](bug-join-burst-taken-for-overload.md) | A zone's last relay took its new viewers for an overload |
| [bug-zone-target-ignores-hosts](bug-zone-target-ignores-hosts.md) | `relay:zone` hit random relays, which hid the cost of a dead zone (open) |
| [bug-peak-failures](bug-peak-failures.md) | Failures at the peak take over 3 s (open) |
| [bug-call-loses-frames-at-drain](bug-call-loses-frames-at-drain.md) | A call lost frames when a distant relay drained, or in a rolling restart |
| [bug-drain-with-distant-reporter](bug-drain-with-distant-reporter.md) | A drain cost a call with a distant reporter more frames (partly open) |
| [bug-call-input-open-loop](bug-call-input-open-loop.md) | A call lost input that could have waited |
| [bug-narrow-call-after-outage](bug-narrow-call-after-outage.md) | An audio call on a narrow link stayed silent after an outage (partly open) |
| [bug-download-displaces-call-audio](bug-download-displaces-call-audio.md) | A narrow audio call yielded its rate to a TCP download |
| [bug-call-link-rate-understated](bug-call-link-rate-understated.md) | A call failed at the documented 80 kbit/s |
| [bug-call-data-collapses-audio](bug-call-data-collapses-audio.md) | Data frames in a call harmed its live audio |
| [bug-live-input-sealed-late](bug-live-input-sealed-late.md) | A paused call party output stale frames |
| [bug-live-input-waits-for-video](bug-live-input-waits-for-video.md) | A live publisher dropped audio to wait for its video (partly open) |
| [bug-audio-gap-freezes-video](bug-audio-gap-freezes-video.md) | A gap in a page's audio froze its video, and an unplugged speaker stopped all sound |
| [bug-call-video-stops-at-start](bug-call-video-stops-at-start.md) | Lost reports stopped a call's new video |
| [bug-captions-dropped-or-cut](bug-captions-dropped-or-cut.md) | Captions were dropped, cut or shown twice |
| [bug-chat-reports-wrong-outcome](bug-chat-reports-wrong-outcome.md) | The chat lost files, and reported outcomes that had not happened |
| [bug-click-hits-replaced-button](bug-click-hits-replaced-button.md) | A click reached the button that had replaced its target |
| [bug-discarded-certificates](bug-discarded-certificates.md) | The ACME client discarded certificates that had been issued |
| [bug-distributor-keeps-lost-removal](bug-distributor-keeps-lost-removal.md) | A distributor enforced a removal that the roster had lost |
| [bug-distributors-admit-during-restore](bug-distributors-admit-during-restore.md) | Distributors admitted removed subscribers while the publisher restored their removals |
| [bug-distributors-halve-round-trip](bug-distributors-halve-round-trip.md) | Distributors stopped a distant publisher, and a slow one kept its viewers |
| [bug-empty-channel-recovery](bug-empty-channel-recovery.md) | A channel without subscribers could not be recovered |
| [bug-encoder-outlives-call](bug-encoder-outlives-call.md) | An encoder could outlive its call |
| [bug-equal-incarnation-numbers](bug-equal-incarnation-numbers.md) | Two publishers went live under one incarnation number |
| [bug-error-repeats-secret](bug-error-repeats-secret.md) | Error messages repeated keys and links |
| [bug-example-site-requests](bug-example-site-requests.md) | The example site refused chunked events and international addresses |
| [bug-false-titles-and-question-states](bug-false-titles-and-question-states.md) | Viewers reported false titles and false states of questions |
| [bug-firefox-opens-received-file](bug-firefox-opens-received-file.md) | Firefox opened a source's file at Save |
| [bug-follower-reverts-manifest](bug-follower-reverts-manifest.md) | `manifest follow` reverted a newer manifest on the site |
| [bug-heartbeat-discards-backlog](bug-heartbeat-discards-backlog.md) | Viewers dropped a confirmed backlog as stale |
| [bug-interrupted-revocation](bug-interrupted-revocation.md) | Lists misreported revoked credentials |
| [bug-key-source-changes](bug-key-source-changes.md) | Viewers lost keys or sessions when their distributors changed |
| [bug-lines-lost-or-misdirected](bug-lines-lost-or-misdirected.md) | Typed and piped lines were lost, or went to the next caller |
| [bug-links-after-data-loss](bug-links-after-data-loss.md) | A data loss revived void links, and its recovery lapsed members |
| [bug-membership-connections](bug-membership-connections.md) | Connections without a token blocked the membership service |
| [bug-membership-limits](bug-membership-limits.md) | Lapses failed at the roster's and the service's limits |
| [bug-native-client-leads](bug-native-client-leads.md) | Smaller faults of the native clients |
| [bug-oversized-manifest](bug-oversized-manifest.md) | `manifest push` never ended for a manifest over 4 MiB |
| [bug-page-confirms-wrong-data](bug-page-confirms-wrong-data.md) | A page confirmed data that was changed or discarded |
| [bug-page-state-outlives-conversation](bug-page-state-outlives-conversation.md) | The call pages kept or lost state at the wrong moments |
| [bug-pages-credential-and-links](bug-pages-credential-and-links.md) | The desk and the studio leaked a new link, lost a revocation, and hid their credential's end |
| [bug-player-audio-gap-at-format-change](bug-player-audio-gap-at-format-change.md) | The player lost 0.2 s of sound at a change of the audio format |
| [bug-player-states-and-layout](bug-player-states-and-layout.md) | The player kept a previous publisher's state, and misnamed some links |
| [bug-queued-questions-erased](bug-queued-questions-erased.md) | Queued questions were erased, leaked or not counted |
| [bug-receipt-precedes-write](bug-receipt-precedes-write.md) | Text, data and questions were confirmed before they were written |
| [bug-redial-on-narrow-link](bug-redial-on-narrow-link.md) | A redial on a narrow link was slow, and reset the audio's bitrate |
| [bug-removal-undone-by-service](bug-removal-undone-by-service.md) | The membership service undid confirmed removals |
| [bug-repeated-host-steps](bug-repeated-host-steps.md) | Repeated steps of `blindrelay-hosts` did harm, or nothing |
| [bug-replayed-unsubscribe](bug-replayed-unsubscribe.md) | A replayed `Unsubscribe` left a relay without its feed |
| [bug-restored-key-in-place](bug-restored-key-in-place.md) | A backup that overwrote a roster node's key hid the loss of its database |
| [bug-shared-screen-shows-desk](bug-shared-screen-shows-desk.md) | A shared screen showed the desk's other sources |
| [bug-site-logs-tickets](bug-site-logs-tickets.md) | The shipped site logged working tickets |
| [bug-stale-narrow-standby](bug-stale-narrow-standby.md) | A standby that once seemed narrow costs a move its video |
| [bug-stalled-reader-gets-stale-frames](bug-stalled-reader-gets-stale-frames.md) | A stalled reader of `--output -` got frames older than P4's window |
| [bug-status-without-evidence](bug-status-without-evidence.md) | `status` took a lack of evidence for a result |
| [bug-studio-claims-remote-results](bug-studio-claims-remote-results.md) | The studio reported its own actions as what the audience got |
| [bug-studio-controls-and-leftovers](bug-studio-controls-and-leftovers.md) | The studio's buttons moved, and a guest's or a broadcast's state reached the next |
| [bug-studio-crash-loses-state](bug-studio-crash-loses-state.md) | A crash of the browser undid Mute and End, and lost received questions |
| [bug-studio-shares-off-air-content](bug-studio-shares-off-air-content.md) | A shared screen showed the studio's off-air guest, messages and questions |
| [bug-transient-error-as-fact](bug-transient-error-as-fact.md) | A brief shortage made a node drop IPv6, or stay down |
| [bug-unannounced-credential-expiry](bug-unannounced-credential-expiry.md) | Nodes did not announce the expiry of their credentials |
| [bug-unmetered-tunnel-input](bug-unmetered-tunnel-input.md) | Input that no rate limit covered |
| [bug-unpushed-roster-change](bug-unpushed-roster-change.md) | A roster change that was signed and not pushed blocked removals |
| [bug-waiting-caller-ends-call](bug-waiting-caller-ends-call.md) | A waiting caller ended an interrupted call |
| [bug-waiting-studio-takes-over](bug-waiting-studio-takes-over.md) | A waiting studio went on air when the other one reloaded |
| [bug-audience-counted-twice](bug-audience-counted-twice.md) | A relay with two sources was counted twice |
| [bug-carrier-notice-lost-at-exit](bug-carrier-notice-lost-at-exit.md) | A short command could exit before it named its carrier |
| [bug-dialog-stops-video](bug-dialog-stops-video.md) | A native dialog stopped a page's video |
| [bug-distributor-dies-during-outage](bug-distributor-dies-during-outage.md) | Viewers waited for a distributor that had died during the publisher's outage |
| [bug-distributors-tried-in-series](bug-distributors-tried-in-series.md) | A viewer reached its last distributor only after 5.4 s |
| [bug-early-reservation-repeats-number](bug-early-reservation-repeats-number.md) | An early reservation repeated its predecessor's number |
| [bug-feed-waits-for-previous-cache](bug-feed-waits-for-previous-cache.md) | A new feed waited for the cache index of the previous call |
| [bug-link-outlasts-ticket](bug-link-outlasts-ticket.md) | A link outlasted its subscriber's ticket |
| [bug-lost-keyframes-at-egress-limit](bug-lost-keyframes-at-egress-limit.md) | Viewers lost keyframes at a relay's egress limit |
| [bug-own-queues-end-slow-start](bug-own-queues-end-slow-start.md) | Viewers of another zone lost their video for their own links' queues |
| [bug-pause-taken-for-overload](bug-pause-taken-for-overload.md) | A relay took a change of address for an overload |
| [bug-proofs-after-a-pause](bug-proofs-after-a-pause.md) | A publisher that resumed sent each viewer up to 50 clock proofs |
| [bug-silence-ends-without-packet](bug-silence-ends-without-packet.md) | A dead link recovered without a packet, and a live one seemed dead |
| [bug-slow-handshake-exempts-crowd](bug-slow-handshake-exempts-crowd.md) | One slow handshake made a relay read every joiner's acknowledgements |
| [bug-publisher-misjudges-bottleneck](bug-publisher-misjudges-bottleneck.md) | Three faults of a publisher at a bottleneck |
| [bug-joiner-holds-audio](bug-joiner-holds-audio.md) | A joiner on a narrow link held its audio for too long |
| [bug-lossy-remote-viewer-stays-without-video](bug-lossy-remote-viewer-stays-without-video.md) | A remote viewer with a lossy link stayed without video |
| [bug-trial-closed-for-slow-ingest](bug-trial-closed-for-slow-ingest.md) | A publisher closed its trial for an ingest relay that had become slow |
| [bug-late-joins-after-distributor-death](bug-late-joins-after-distributor-death.md) | Joins were late for 15 s after a distributor's death |
| [bug-successor-replaces-later-publisher](bug-successor-replaces-later-publisher.md) | A studio's late end replaced a publisher that had just started |
| [bug-takeover-repeats-capture](bug-takeover-repeats-capture.md) | A takeover repeated a tenth of a second (partly open) |
| [bug-callers-get-false-states](bug-callers-get-false-states.md) | Callers were told "declined" and "offline" when neither was true |
| [bug-dead-session-outlasts-restart](bug-dead-session-outlasts-restart.md) | A page kept a dead session to a restarted relay |
| [bug-documented-steps-fail](bug-documented-steps-fail.md) | The operator's documented steps failed |
| [bug-enrollment-names-any-address](bug-enrollment-names-any-address.md) | A stolen enrollment credential could aim clients at any address or URL |
| [bug-late-permission-goes-live](bug-late-permission-goes-live.md) | A studio went on air at a late permission, and a guest without seeing the notice |
| [bug-link-before-push](bug-link-before-push.md) | A link from between `manifest sign` and `manifest push` did not play |
| [bug-link-loses-expiry-in-recovery](bug-link-loses-expiry-in-recovery.md) | A data loss lifted the limit of a subscriber's link |
| [bug-missing-device-stays-chosen](bug-missing-device-stays-chosen.md) | A studio in Firefox lost its microphone once the chosen one was absent |
| [bug-outdated-manifest-delays-join](bug-outdated-manifest-delays-join.md) | A viewer whose known relays had all moved joined after 3.4 s |
| [bug-page-resumes-after-sleep](bug-page-resumes-after-sleep.md) | After a sleep, a studio went on air and a source called again |
| [bug-recovery-redates-old-removal](bug-recovery-redates-old-removal.md) | A recovery lapsed a member whom 0.2.0 had once removed |
| [bug-replacement-refused-between-lists](bug-replacement-refused-between-lists.md) | A replaced ticket played again after a recovery |
| [bug-rollback-revives-removal-record](bug-rollback-revives-removal-record.md) | A rollback lapsed a readmitted member |
| [bug-segmented-send-hides-bucket](bug-segmented-send-hides-bucket.md) | A segmented send hid a token bucket |
| [bug-service-healthy-without-writes](bug-service-healthy-without-writes.md) | The membership service was healthy while every lapse failed |
| [bug-unread-question-outlives-removal](bug-unread-question-outlives-removal.md) | A removed subscriber's question was listed later |
| [bug-verdict-behind-rate-limits](bug-verdict-behind-rate-limits.md) | The verdict did not judge video behind a rate limit |
| [bug-waiting-relay-displaces-running](bug-waiting-relay-displaces-running.md) | A waiting enrolled relay displaced a running one |
| [bug-worker-failure-hides-files](bug-worker-failure-hides-files.md) | One caller's timestamp stopped a desk, and hid other sources' files |
| [bug-busy-relay-drops-keyframes](bug-busy-relay-drops-keyframes.md) | A busy relay dropped a resuming viewer's keyframes |
| [bug-call-video-resumes-late](bug-call-video-resumes-late.md) | A call's video resumed late after all relays had restarted |
| [bug-contended-host-collapses](bug-contended-host-collapses.md) | A relay's audience collapsed when its host withheld CPU time |
| [bug-filter-skips-malformed-row](bug-filter-skips-malformed-row.md) | `remove --where` overlooked an active row with a malformed address |
| [bug-lost-switch-keyframe](bug-lost-switch-keyframe.md) | A feed did not learn that its keyframe had expired |
| [bug-reissue-renews-previous-key](bug-reissue-renews-previous-key.md) | A renewal returned to a subscriber's previous key |
| [bug-studio-stays-paused](bug-studio-stays-paused.md) | A studio stayed paused after the roster had returned |
| [bug-lost-requests](bug-lost-requests.md) | One lost message left a subscriber waiting |
| [bug-publisher-outage-at-egress-limit](bug-publisher-outage-at-egress-limit.md) | Video stays frozen after a publisher's outage at an egress limit (open) |
| [bug-searches-fill-full-network](bug-searches-fill-full-network.md) | Searches kept a full network full |
| [bug-video-returns-late](bug-video-returns-late.md) | Video returned late after a fault of its path |
| [bug-paused-requests-deadlock-test](bug-paused-requests-deadlock-test.md) | A test of paused requests hung |
| [bug-captions-at-takeover-and-end](bug-captions-at-takeover-and-end.md) | A takeover repeated captions, and the end dropped one |
| [bug-default-microphone-replaces-chosen](bug-default-microphone-replaces-chosen.md) | The default microphone was sent while the menu named another |
| [bug-firefox-delays-websockets](bug-firefox-delays-websockets.md) | Firefox returned late from an outage of its gateways |
| [bug-last-batch-before-stall](bug-last-batch-before-stall.md) | Lossy viewers lost the last batch before a stall |
| [bug-publisher-returns-to-stalling-relay](bug-publisher-returns-to-stalling-relay.md) | A publisher returned to a relay that stalled, and everyone lost the video |
| [bug-removed-state-gives-link](bug-removed-state-gives-link.md) | After a recovery, a subscriber who was listed as removed got a link |
| [bug-revoked-ticket-gives-link](bug-revoked-ticket-gives-link.md) | A revoked administrator's ticket still gave a link |
| [bug-starved-encoder-sends-old-audio](bug-starved-encoder-sends-old-audio.md) | A starved page sent audio that was up to a minute old |
| [bug-starved-pages-lose-all-audio](bug-starved-pages-lose-all-audio.md) | On an overloaded computer, a guest's call dropped and the player was silent |
| [bug-studio-offers-expired-link](bug-studio-offers-expired-link.md) | An open studio waited for a guest whose link had expired |
| [bug-returning-roster-nodes](bug-returning-roster-nodes.md) | Nodes that returned to the roster caused a false data loss |

## Ground work for 0.4.0

| Entry | Subject |
| --- | --- |
| [ci-time](ci-time.md) | Concurrent jobs and test binaries |
| [bug-open-input-faults](bug-open-input-faults.md) | What declared input, reliable call data and wire version 4 left open |
| [key-distributors](key-distributors.md) | Admission in processes that outlive the sender |
