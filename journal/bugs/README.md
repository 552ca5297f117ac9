# Bugs

## The work on 0.6.0

Each file says whether its bug is fixed. [The status](../status-bug-round.md) summarizes them.

- [`air off --camera N` exited with 0 while the gateway knew no camera](bug-air-off-confirms-camera-of-site-without-cameras.md)
- [`air off` exited with 0 although a replaced gateway was known](bug-air-off-confirms-despite-replaced-gateway.md)
- [`air off --camera 4` exited with 0 on a site with cameras 0 to 3](bug-air-off-confirms-mistaken-camera.md)
- [With TLS, the manual's `air off` failed](bug-air-off-fails-with-tls.md)
- [After a certificate's renewal, `air off` gave a remedy that did not apply](bug-air-off-misleads-after-certificate-renewal.md)
- [After Ctrl-C on a source, `air off` exited with 3](bug-air-off-names-source-after-ctrl-c.md)
- [A reliable subscription through an asymmetric route skipped its first messages, without a gap](bug-asymmetric-route-skips-first-reliable-messages.md)
- [The audience stays blank while only the origin's standby reaches the edges](bug-audience-blank-beside-reachable-standby.md)
- [A source left the audience's upper layers unplanned](bug-audience-layer-is-never-planned.md)
- [short pauses of a source make `audio receive` miss `--delay-ms`](bug-audio-pause-delays-voice.md)
- [`audio send` exits with a false sample rate](bug-audio-send-exits-with-false-rate.md)
- [A blank audience raised no problem, and costs omitted spectators](bug-blank-audience-raises-no-problem.md)
- [The viewer page hung if the browser blocked site data](bug-blocked-site-data-hangs-page.md)
- [A bridge drops cues, and only its log says so](bug-bridge-drops-simultaneous-cues.md)
- [the OSC bridge miscounts its undelivered cues at the exit](bug-bridge-miscounts-undelivered-cues.md)
- [Bug: a brief dip of the capacity evicts a copy for good](bug-brief-dip-evicts-a-copy-for-good.md)
- [`bundle` lifts a viewer's limit after a restore](bug-bundle-lifts-limit-after-restore.md)
- [a burst of cues drains at a fraction of the rate that repairs have](bug-burst-of-cues-drains-slowly.md)
- [Cached messages expire while a subscriber waits for earlier ones that nobody has](bug-cache-expires-behind-lost-messages.md)
- [A cache that answers the start of a backlog lets the publisher's log expire](bug-cache-hit-lets-publisher-log-expire.md)
- [a moved marker gives poses that are 0.27 m wrong, with exit code 0](bug-calibration-absorbs-moved-marker.md)
- [the import lays a rig of portrait cameras on its side](bug-calibration-import-tips-portrait-rig.md)
- [markers of the documented smallest and largest size are not found](bug-calibration-rejects-marker-size-limits.md)
- [one camera's wrong depth scale moves all cameras, with exit code 0](bug-calibration-spreads-depth-scale-error.md)
- [`capture` publishes the dancers that only an off-air camera sees](bug-camera-off-air-leaks-dancer-positions.md)
- [after Ctrl-C on a `capture` with a driver, `air off` exited with 3](bug-capture-with-driver-omits-closure.md)
- [a partition of 30 s loses reliable messages](bug-catch-up-outlasts-retention.md)
- [Bug: five false causes from outdated or partial evidence](bug-causes-from-outdated-evidence.md)
- [Bug: the children of a nearly full parent move in herds](bug-children-move-in-herds.md)
- [A clock step in two jumps is believed](bug-clock-step-in-two-jumps-is-believed.md)
- [a close view of one of many dancers ranks no stream](bug-close-view-of-group-ranks-no-stream.md)
- [A publisher that reached no gateway lost its messages, and every call succeeded](bug-closed-publisher-hides-lost-messages.md)
- [A reliable subscriber gets neither a message nor a gap](bug-closed-publisher-loses-first-message.md)
- [Bug: a link that drops most packets from a full queue keeps its estimate, and is called lossy](bug-collapsed-link-is-called-lossy.md)
- [A complete take lacked the director's voice after her line stalled](bug-complete-take-lacks-directors-voice.md)
- [`complete_time_us` ignores the clock error](bug-complete-time-ignores-clock-error.md)
- [`complete_time_us` passes a message whose publication is delayed far more than the previous one's](bug-complete-time-passes-delayed-message.md)
- [the complete time passes a capture that is published later](bug-complete-time-passes-unpublished-capture.md)
- [A second export deleted the first one's file](bug-concurrent-export-deletes-other-mp4.md)
- [Two installers at once lost a confirmed revocation](bug-concurrent-installers-lose-revocation.md)
- [a page's command that is confirmed just before a crash is lost](bug-confirmed-page-command-is-lost-in-crash.md)
- [An older space file that was copied without its time restored withdrawn access](bug-copied-space-file-restores-access.md)
- [Bug: a copy moves below a relay that no longer waits for it, and evicts another track](bug-copy-moves-below-relay-that-no-longer-waits.md)
- [an edge that was short of CPU time while it sent nothing refuses every stream for good](bug-cpu-limit-of-zero-never-ends.md)
- [frames that depend on off-air pictures leave the studio](bug-cut-off-camera-leaks-dependent-frames.md)
- [A damaged link blamed the studio or the network](bug-damaged-link-blames-network.md)
- [The dashboard's `off` failed while the page showed a sibling's figures](bug-dashboard-off-fails-after-failover.md)
- [Smaller false or missing statements of the dashboard](bug-dashboard-small-false-statements.md)
- [a revoked viewer gets data after a cut or a restart](bug-data-overtakes-revocation-list.md)
- [A dead edge raised no problem](bug-dead-edge-raises-no-problem.md)
- [A button of the viewer's details moved under the pointer](bug-details-buttons-move-under-pointer.md)
- [a director cannot hear Talk from her own site](bug-director-cannot-hear-own-site.md)
- [one stall of her browser mutes the director for minutes](bug-director-is-mute-after-browser-stall.md)
- [A director is not told that a studio cannot hear her](bug-director-is-not-told-of-unheard-voice.md)
- [The director's page gave wrong feedback, or none](bug-director-page-feedback.md)
- [images that one directory lacks put a rig out of step](bug-directory-gap-shifts-camera.md)
- [a directory whose images decode slowly loses them without a warning](bug-directory-skips-images-silently.md)
- [The first `take start` of a distant site without a recorder gave a take with a gap](bug-distant-take-start-has-gap.md)
- [After a package's upgrade, `doctor` asked for another port](bug-doctor-blames-port-after-upgrade.md)
- [`doctor` said "off the air" just after `air on`](bug-doctor-contradicts-air-on.md)
- [A downlink behind a large token bucket does not settle](bug-downlink-bucket-starves-top-rank.md)
- [Bug: spectators who join before the show overfill an edge, and never move](bug-early-audience-overfills-edge.md)
- [a bundle without `revoked_tickets` admits revoked tickets again](bug-edge-bundle-without-list-readmits-tickets.md)
- [Subscribers behind edges lose reliable messages when the tracks' share is nearly full](bug-edge-catch-up-outgrows-logs.md)
- [An edge keeps an origin whose packets reach no other site](bug-edge-keeps-origin-that-reaches-no-site.md)
- [An edge keeps a parent that has stopped feeding it](bug-edge-keeps-parent-that-stopped-feeding.md)
- [Bug: an edge with room refuses newcomers or streams, because one thread's share is used up](bug-edge-limits-are-split-among-threads.md)
- [An edge's reload ignored `viewer_sites`](bug-edge-reload-ignores-viewer-sites.md)
- [the reliable subscribers of an edge lose messages after a short outage](bug-edge-subscribers-share-repair-rate.md)
- [Bug: an edge's uplink budget ignores native viewers and child edges](bug-edge-uplink-ignores-native-viewers-and-children.md)
- [An edge did not pass on a revocation list that it got by a reload](bug-edge-withholds-reloaded-list.md)
- [Edges take a studio's only slot from each other without end](bug-edges-contend-for-slot-without-end.md)
- [Bug: edited music files are refused](bug-edited-music-files-are-refused.md)
- [An empty part blocked the whole merge](bug-empty-part-blocks-merge.md)
- [Bug: a gateway that takes over behind an empty policer never measures it](bug-empty-policer-is-never-measured.md)
- [ended tracks use up a wildcard subscriber's limit](bug-ended-tracks-stay-subscribed.md)
- [A flipped bit in the `.epochs` file yielded a false gap](bug-epoch-file-has-no-checksum.md)
- [An event kept the description of the recovery](bug-event-keeps-figures-of-recovery.md)
- [A new reliable subscriber waited seconds after many publishers had exited](bug-exited-publishers-delay-new-subscriber.md)
- [After an outage of over 65 s, a reliable subscription skipped a publisher's first messages without a gap](bug-expired-subscription-skips-first-messages.md)
- [`export` hid gaps and the end of the take](bug-export-hides-gaps.md)
- [`export` was silent about the gaps that a take only counts](bug-export-hides-unlisted-gaps.md)
- [A video was empty after a stage had moved](bug-export-is-empty-after-stage-moves.md)
- [Near dancers were see-through stripes in an exported video](bug-exported-video-has-stripes.md)
- [a failed installation drops a ticket key that both bundles list](bug-failed-edge-install-drops-ticket-key.md)
- [a failed installation leaves an edge with only the withdrawn ticket key](bug-failed-edge-install-swaps-ticket-keys.md)
- [A failed rename left a part of an exported directory](bug-failed-rename-leaves-part-of-export.md)
- [An outage at a site that only watches failed the take](bug-fault-at-viewing-site-fails-take.md)
- [Firefox freezes at Play on the take page](bug-firefox-deadlocks-on-output-latency.md)
- [In Firefox, a director's tone exceeded the voice track's rate](bug-firefox-voice-exceeds-track-rate.md)
- [Bug: a fixed structured-light camera is reported as moved](bug-fixed-camera-is-reported-as-moved.md)
- [A full connection table stalled the listener](bug-full-connection-table-stalls-listener.md)
- [The dashboard blamed a full downlink on other studios](bug-full-downlink-is-blamed-on-links.md)
- [Full downlinks overflow, and lose frames of every layer](bug-full-downlinks-overflow.md)
- [Bug: a full edge redirects the link to a dead edge](bug-full-edge-redirects-to-dead-edge.md)
- [A full or stalled edge raised no problem](bug-full-or-stalled-edge-raises-no-problem.md)
- [A stalled gateway lost its browsers' demand](bug-full-task-queue-loses-browser-demand.md)
- [ticket ids after a line's first comma are silently not revoked](bug-further-ticket-ids-on-line-stay-valid.md)
- [Bug: a viewer that never gets a key frame in time breaks the other streams' chains](bug-futile-key-frames-break-other-chains.md)
- [After many restarts, `air off` named a gateway that had stopped gracefully](bug-graceful-stop-is-forgotten-after-many-restarts.md)
- [A load balancer's health check got 403](bug-health-check-is-refused-for-its-host.md)
- [A full edge's `/healthz` and first refusals waited behind the retries](bug-health-checks-wait-behind-handshakes.md)
- [Bug: a foot whose ankle is hidden is removed](bug-hidden-foot-is-removed.md)
- [an exception discards a viewer hub's inputs](bug-hub-continues-without-its-inputs.md)
- [a hung driver behind a shell script is never replaced](bug-hung-driver-behind-script.md)
- [Bug: idle line reported full](bug-idle-line-reported-full.md)
- [Bug: ordinary image files are misread or refused](bug-image-files-are-misread-or-refused.md)
- [Bug: with independent sites, `viewcast viewer` alternates between cameras during a view change](bug-independent-viewer-alternates-cameras.md)
- [an inside subscriber gets `withheld` after a cut](bug-inside-subscriber-gets-withheld.md)
- [The installer reported a missing token when TLS was first enabled](bug-installer-reports-missing-token.md)
- [The edge's installer and `systemctl reload` succeeded for a refused reload](bug-installer-reports-refused-reload.md)
- [an installation after a package's upgrade restarts the earlier release's process](bug-installer-restarts-process-of-earlier-package.md)
- [the installers confirm a bundle that lacks a file](bug-installers-accept-incomplete-bundle.md)
- [Bug: instants wait until their deadline for a layer that is still joining](bug-instants-wait-for-joining-layer.md)
- [Intact music files are refused, or start too early](bug-intact-music-files-are-refused.md)
- [Bug: keys of an intrinsics file are ignored or refused](bug-intrinsics-keys-are-ignored.md)
- [Bug: intrinsics of another resolution give wrong points](bug-intrinsics-of-another-resolution.md)
- [An error in the gateway's file blocks `air off`](bug-invalid-gateway-file-blocks-air-off.md)
- [Bug: a TIFF file with JPEG compression gives black colours](bug-jpeg-compressed-tiff-is-black.md)
- [An index of over 64 MiB counted as damage](bug-large-index-is-ignored.md)
- [Bug: a track stays on a detour whose frames every viewer drops as late](bug-late-detour-looks-timely.md)
- [the OSC bridge loses cues that should wait their turn](bug-late-messages-bypass-track-rate.md)
- [A reliable subscriber that polled late lost messages without a gap](bug-late-poll-drops-publishers.md)
- [Messages that expire before the poll do not make a track lossy](bug-late-poll-loss-is-not-reported.md)
- [`--learn-room` refused a FIFO whose writer ended within 8 s](bug-learn-room-refuses-short-fifo.md)
- [Bug: a person during `--learn-room` erases the dancers](bug-learned-room-keeps-passer-by.md)
- [Bug: `--learn-room` erases a person who stays in one place](bug-learned-room-keeps-still-person.md)
- [A camera of `camera_count` that never started was not missed](bug-listed-camera-is-not-missed.md)
- [A dashboard that was opened as `localhost` did not fail over](bug-localhost-dashboard-misses-sibling.md)
- [A long gap stalled a reliable subscription that had no live packets](bug-long-gap-stalls-subscription-without-live-route.md)
- [A damaged MP3 file, or a WAV file of over 4 GiB, was cut short without a message](bug-long-or-damaged-piece-is-cut-short.md)
- [An outage of 10 minutes or a power cut hid a publisher's last messages, without a gap](bug-long-outage-or-power-cut-hides-last-messages.md)
- [A dip of several seconds behind a short queue blanks the viewer after it has ended](bug-long-uplink-dip-blanks-viewer.md)
- [Longer routes with heavy loss refuse a track that fits](bug-longer-lossy-routes-refuse-track.md)
- [Longer routes are taken for a full downlink](bug-longer-routes-raise-downlink-headroom.md)
- [a gap is `lost` although another gateway has the messages](bug-lost-gap-ignores-other-caches.md)
- [`merge` dropped audio after a read error](bug-merge-drops-audio-after-read-error.md)
- [`merge` misstated damage, and repeated gaps](bug-merge-misstates-damage.md)
- [A take was complete although a site started 1.6 s late](bug-merge-omits-late-start-of-site.md)
- [Bug: a track's stated rate follows a moderate step only after seconds](bug-moderate-rate-step-is-followed-slowly.md)
- [An MP4 export on a full disk exited with 0](bug-mp4-export-on-full-disk-exits-0.md)
- [The pictures of an MP4 file drifted from its sound](bug-mp4-picture-drifts-from-sound.md)
- [a timed `cancel` discards later commands](bug-music-cancel-discards-later-commands.md)
- [a controller's button gives a count-in of one beat](bug-music-count-in-button-gives-one-beat.md)
- [the player ignores `pause` while a piece loads](bug-music-load-blocks-pause.md)
- [`music load NUMBER` loads another piece than the one that `status` lists](bug-music-load-number-selects-other-piece.md)
- [a piece that does not fit the memory ends the player](bug-music-long-piece-ends-player.md)
- [the music's status repeats a command that was refused off the air](bug-music-status-repeats-off-air-command.md)
- [`music play --at 20:00` was refused with a numeric range](bug-music-time-of-day-error.md)
- [Outside viewers behind a near, jittery tunnel take layers from other studios](bug-near-tunnel-viewers-take-the-uplink.md)
- [A new reliable subscriber gets old messages of an epoch that leaves the catalog](bug-new-subscriber-gets-unlisted-epoch.md)
- [A refused music command has no `/viewcast/error`](bug-next-music-command-hides-refusal.md)
- [one spectator's request can stop all sound on an edge](bug-nonexistent-tracks-displace-real-ones.md)
- [A notice outlasted its cause by 5 s](bug-notice-outlasts-its-cause.md)
- [Notices tested the stage's centre, and the ranker the dancer](bug-notices-ignore-dancer-positions.md)
- [Bug: depths that a nearer dancer hides from the colour camera get her colours](bug-occluded-depths-get-wrong-colors.md)
- [a publisher that exits off the air leaves no `withheld` gap](bug-off-air-exit-leaves-no-withheld-gap.md)
- [A take command that was given off the air acted in every studio after `air on`](bug-off-air-take-command-acts-after-air-on.md)
- [A forgotten page takes the ticket back, and reconnecting shares one](bug-old-device-takes-ticket-back.md)
- [An old `.epochs` file made a reliable subscriber get messages twice](bug-old-epoch-file-repeats-messages.md)
- [a message that is resent after 60 s has a false capture time](bug-old-repair-has-false-capture-time.md)
- [An older bundle restored a withdrawn ticket key or a gateway's earlier settings](bug-older-bundle-restores-access.md)
- [an older bundle restores a token that `http.token_file` replaced](bug-older-bundle-restores-withdrawn-token.md)
- [one camera's fault ends the whole rig](bug-one-camera-ends-rig.md)
- [The only recorder of a space did not resume its take after a crash](bug-only-recorder-forgets-its-take.md)
- [a new link in an open page's tab sent the new token to a revoked gateway](bug-open-page-passes-new-token-to-removed-gateway.md)
- [Directories with other libraries' keys or files are refused](bug-ordinary-intrinsics-are-refused.md)
- [A short outage of the origin makes every browser change edges](bug-origin-outage-moves-whole-audience.md)
- [a bridge with a wildcard listener sends to itself](bug-osc-bridge-sends-to-itself.md)
- [a broadcast `--send-to` loses every cue](bug-osc-broadcast-loses-cues.md)
- [with `--delay-ms`, a takeover swaps cues](bug-osc-delay-reorders-cues.md)
- [a bundle with a long-past time tag is refused](bug-osc-old-time-tag-is-refused.md)
- [output latency silences distant voices](bug-output-latency-silences-voices.md)
- [Bug: an edge without CPU time admits and evicts spectators in a cycle, and reports that it has room](bug-overloaded-edge-evicts-and-readmits.md)
- [The viewer page misled spectators](bug-page-misleads-spectators.md)
- [The page showed no take while one was being recorded](bug-page-misreports-the-take.md)
- [a page resends an off-air command as on-air data](bug-page-resends-off-air-command.md)
- [The page sends a new token to a removed gateway, and forgets the other edges](bug-page-sends-new-token-to-removed-gateway.md)
- [A page whose own edge is down does not learn why another refuses it](bug-page-without-own-edge-hides-refusal.md)
- [URLs with a proxy's path prefix were refused](bug-path-prefix-is-refused.md)
- [a stalled OSC bridge sends off-air cues to the other studios](bug-paused-osc-bridge-leaks-off-air-cues.md)
- [An AIFF file that was written to a pipe was refused](bug-piped-aiff-file-is-refused.md)
- [`plan --spectators` recommended more edges than a space can have](bug-plan-recommends-too-many-edges.md)
- [A restarted player drops all its waiting commands](bug-player-restart-drops-waiting-commands.md)
- [Bug: a PNG file whose colour profile is damaged is refused](bug-png-with-damaged-profile-is-refused.md)
- [the C# receiver shows a stream's last points for good once its frames are undecodable](bug-point-cloud-receiver-freezes-undecodable-stream.md)
- [Behind a proxy, the dashboard's `off` did not go to the sibling](bug-proxied-dashboard-off-does-not-fail-over.md)
- [a ticket key that was replaced after a public show could return](bug-public-show-hides-withdrawn-ticket-key.md)
- [Quoted ids in `revoked_tickets` revoked nothing](bug-quoted-ticket-ids-revoke-nothing.md)
- [`record` accepted the loss of a stream's first 3 s](bug-record-accepts-late-start-of-running-camera.md)
- [The Record button moves under the pointer](bug-record-button-moves-under-pointer.md)
- [`record` counted an exited publisher's fetched messages as lost](bug-record-counts-fetched-message-as-lost.md)
- [`record` lacked the first 0.5 s of music that was playing](bug-record-lacks-playing-music.md)
- [`record` with a wildcard missed an outage in which the site's gateway restarted](bug-record-wildcard-misses-outage-with-restart.md)
- [`record` with a wildcard missed an outage of up to 5 s](bug-record-wildcard-misses-short-outage.md)
- [A wrong clock of the recording machine shifted replayed cues](bug-recorder-clock-shifts-replayed-cues.md)
- [Recorders followed different takes](bug-recorders-follow-different-takes.md)
- [A refused installation left a file with which `air off` failed](bug-refused-installation-breaks-air-off.md)
- [A refused WAV export left 4.3 GB](bug-refused-long-wav-export-leaves-file.md)
- [Refused spectators are told `unreachable` or `site_down`](bug-refused-spectators-read-unreachable.md)
- [Refused spectators repeat their handshakes every 2 s, however many they are](bug-refused-spectators-retry-every-2-s.md)
- [a track that overloads the uplink is refused on one link after another](bug-refused-track-overloads-uplink-through-relays.md)
- [Bug: `viewcast_edge_refused_viewers_total` stays 0](bug-refused-viewers-metric-stays-zero.md)
- [A relay without edges had the notice that it is off the air](bug-relay-has-off-air-notice.md)
- [a relayed site never fetches the last messages of a publisher that has exited](bug-relayed-subscriber-loses-last-messages.md)
- [a reliable subscriber never learns of a short-lived publisher](bug-reliable-subscriber-misses-short-lived-publisher.md)
- [A reliable subscriber gets nothing over a route that exceeds the deadline](bug-reliable-subscriber-on-slow-route-gets-nothing.md)
- [a reliable subscription that starts in an outage begins too early](bug-reliable-subscription-starts-early.md)
- [A reload with a long list of revoked tickets stopped all frames](bug-reload-of-long-ticket-list-stops-frames.md)
- [The warning for a removed edge or gateway names the wrong credential](bug-removed-machine-keeps-access.md)
- [`takes/on-air/` holds messages from an off period](bug-repair-lacks-private-mark.md)
- [A closed publisher's late messages were lost, some without a gap](bug-repaired-last-messages-are-not-listed.md)
- [A program gets each cue twice](bug-replaced-bridge-duplicates-cues.md)
- [A recorder on a spare disk repeated its site's part number](bug-replacement-recorder-repeats-part-number.md)
- [Replayed cues leave early](bug-replay-sends-timed-cues-early.md)
- [Replaying a take stopped the take that was being recorded](bug-replayed-cues-stop-live-take.md)
- [Saving the shop's public key with other line ends ended every spectator's session](bug-resaved-ticket-key-ends-sessions.md)
- [A successor's resent track messages overfill a downlink](bug-resent-messages-fill-downlink.md)
- [a restarted OSC bridge drops its timed cues, and a restarted player its position](bug-restart-drops-cues-and-music-position.md)
- [A restart after 10 minutes off the air dropped a `withheld` gap](bug-restart-off-air-drops-withheld-gap.md)
- [a gateway does not start after an installation with `--restart`](bug-restart-with-unreadable-file-stops-gateway.md)
- [a restarted OSC bridge judged its stored cues by the machine's clock](bug-restarted-bridge-ignores-space-clock.md)
- [One gateway's restart gave reliable subscribers a gap for a message that never existed](bug-restarted-gateway-invents-track-gap.md)
- [A restarted gateway misdates repaired messages](bug-restarted-gateway-misdates-repaired-messages.md)
- [A restarted gateway listed two publishers of a track in the wrong order](bug-restarted-gateway-swaps-epochs.md)
- [A restarted player is paused at a later position](bug-restarted-player-pauses-at-wrong-position.md)
- [a restarted publisher's cues overtake its predecessor's](bug-restarted-publisher-overtakes-predecessor.md)
- [A restore does not recover the edges' credentials](bug-restore-forgets-edge-credentials.md)
- [after a restore, `bundle` does not name a removed machine's credential](bug-restore-hides-removed-machine.md)
- [A restored epoch made a gateway declare a running publisher's messages lost](bug-restored-epoch-causes-false-loss.md)
- [A new bundle from a restored disk image or an older space file restored wider access](bug-restored-space-file-restores-access.md)
- [A publisher that returns after a temporary replacement gets no repairs](bug-returned-publisher-is-never-repaired.md)
- [a browser's revocation check fails open](bug-revocation-check-fails-open.md)
- [a rig file with one of the two volume keys is refused](bug-rig-file-requires-both-volume-keys.md)
- [The documented rollback to 0.4.0 left gateways that could not start](bug-rollback-to-0.4.0-fails.md)
- [Every take raised a warning about its recorder](bug-running-take-raises-false-warning.md)
- [a machine's second RealSense never opens](bug-second-realsense-never-opens.md)
- [A second recorder at a site doubled every frame and the sound](bug-second-recorder-duplicates-frames.md)
- [Bug: `set_layout(get_layout())` turns a studio's dancers](bug-set-layout-turns-dancers.md)
- [The music has a hole after a stall of the player that is shorter than the deadline](bug-short-player-stall-drops-music.md)
- [Each short silence of a busy edge starts and aborts a handshake with another](bug-short-silences-restart-handshakes.md)
- [A silent connection to an edge never timed out](bug-silent-standby-never-times-out.md)
- [`viewcastsink` takes the arrival times of a source behind a mixer as exact](bug-sink-misses-source-behind-mixer.md)
- [A reliable subscriber gets neither messages nor a gap for a publisher that its site has forgotten](bug-site-forgets-exited-publishers.md)
- [A link with a site's token was rejected at the end of a sentence](bug-site-token-link-keeps-full-stop.md)
- [A message that was fetched late had a capture time outside its stated error](bug-skewed-oscillator-misdates-repaired-messages.md)
- [A browser on a slow line lost streams that fit, for up to 8 s](bug-slow-browser-loses-streams-after-probe.md)
- [A browser keeps a slow edge, and an edge needs 4 to 8 s to leave a slow parent](bug-slow-edge-or-parent-is-kept.md)
- [At 0.1 frames per second, every take was incomplete](bug-slow-frame-rate-fails-every-take.md)
- [Bug: key frames that a thin uplink makes late are refused as `unreachable`](bug-slow-key-frames-are-called-unreachable.md)
- [Bug: schedules that miss the recovery within 1 s, by cause (open)](bug-slow-recoveries-by-cause.md)
- [Bug: a slow renderer gets only a lower rank](bug-slow-renderer-loses-top-rank.md)
- [A takeover took over 1 s in a large space](bug-slow-takeover-in-large-space.md)
- [A full source evicts a camera's only copy for another camera's second one (open)](bug-source-evicts-only-copy-of-tree.md)
- [A source in a container hung after Ctrl-C or SIGTERM](bug-source-in-container-hangs-after-signal.md)
- [A spectator stays on an edge that no longer receives its packets](bug-spectator-stays-on-edge-after-one-way-cut.md)
- [Bug: the stage is ignored if a ranking spells the site in another letter case](bug-stage-ignored-for-other-letter-case.md)
- [`stage=SITE` showed a studio edge-on](bug-stage-is-shown-edge-on.md)
- [A page that stalls answers a view change late](bug-stalled-page-answers-view-late.md)
- [A restarted publisher overtakes its predecessor if the standby admits it first](bug-standby-epoch-precedes-running-one.md)
- [other sites miss the first message of a returning publisher](bug-standby-packet-overtakes-admission.md)
- [A disk error of a take that `start` ended was reported nowhere](bug-start-hides-disk-error-of-earlier-take.md)
- [A browser's statuses filled its slow line](bug-status-fills-slow-browser-line.md)
- [The tally light and the list of watchers deny the audience](bug-status-omits-audience.md)
- [The status omits a full state directory](bug-status-omits-full-state-disk.md)
- [A gateway's status requests blocked its browsers' frames](bug-status-requests-block-browser-frames.md)
- [`take stop` confirmed a take that one studio had left off the air](bug-stop-confirms-privately-ended-part.md)
- [`take stop` and the page confirmed a take whose recorder had crashed](bug-stop-confirms-take-of-restarted-recorder.md)
- [`take stop` returned while the previous take was not on the disk](bug-stop-ignores-unwritten-earlier-take.md)
- [A restarted player plays, although it had confirmed `pause`](bug-stopped-player-forgets-pause.md)
- [A take that was stopped off the air resumed at `air on`](bug-stopped-take-resumes-at-air-on.md)
- [a stored `load` ended every restarted music player](bug-stored-load-ends-every-player.md)
- [A studio without camera poses fed up to 16 edges](bug-studio-without-poses-feeds-every-edge.md)
- [After a recorder's machine was suspended, no studio could stop the take](bug-suspended-recorder-undoes-take-stop.md)
- [a failed fsync deletes credentials that the ledger lists](bug-sync-error-deletes-issued-credentials.md)
- [A take was complete although a recorder had missed a whole track](bug-take-ignores-outage-of-recorder-without-cameras.md)
- [A take lacked a timed cue that was sent over 2 s before it](bug-take-lacks-cue-sent-long-before.md)
- [A take lacks the first 0.4 s of its music, and is `complete`](bug-take-lacks-opening-of-music.md)
- [A take without a gracefully stopped studio was complete](bug-take-omits-gracefully-stopped-studio.md)
- [A take was complete without a studio that runs a recorder](bug-take-omits-unreachable-studio-with-recorder.md)
- [The take page called a take with a damaged chunk complete](bug-take-page-calls-damaged-take-complete.md)
- [The take page's command exported another view](bug-take-page-command-shows-other-view.md)
- [The take page misstated damage](bug-take-page-misstates-damage.md)
- [`take start` reported gaps in a complete take](bug-take-start-reports-false-gaps.md)
- [`take stop` exits with 0, although the part is not on the disk](bug-take-stop-confirms-deleted-part.md)
- [Talk cannot be switched on after her gateway dies](bug-talk-needs-dead-gateway.md)
- [`ticket` signed tickets for a show that no edge can have](bug-ticket-accepts-invalid-show.md)
- [The opening of a piece is not heard](bug-timed-load-cuts-opening-of-piece.md)
- [a timed OSC take command from the off period is published as on-air data](bug-timed-osc-take-command-leaves-studio.md)
- [TLS records exceeded the negotiated length, and alerts were not sent](bug-tls-records-exceed-negotiated-length.md)
- [A site never got a top layer above a layer of the auction](bug-top-layer-never-planned-above-auction-layer.md)
- [A track that stops just before a take makes it incomplete](bug-track-stopped-before-take-fails-it.md)
- [New tracks and repeated track requests stalled a frame loop](bug-track-subscriptions-stall-frame-loop.md)
- [Bug: copies move from relay to relay for ever on thin uplinks](bug-transits-seem-faster-than-holders.md)
- [Bug: the reported tree of a layer had a loop](bug-tree-status-has-a-loop.md)
- [An unoptimized `viewcast` crashed in `init` and `bundle`](bug-two-classes-share-a-name.md)
- [A loss after 100 withheld gaps left a take complete](bug-unlisted-loss-leaves-take-complete.md)
- [Bug: images named by seconds and unpadded nanoseconds play out of order](bug-unpadded-nanoseconds-reorder-images.md)
- [a TLS key that the service cannot read stops a running gateway](bug-unreadable-tls-key-stops-gateway.md)
- [A recorder resumed a take whose stop it could not store](bug-unstored-stop-resumes-take.md)
- [Bug: a relay kept receiving an upper layer that nobody could use](bug-upper-layer-lingers-without-its-base.md)
- [A signed ticket with another `typ`, or a large claim, was refused](bug-valid-tickets-are-refused.md)
- [intrinsics that vary between frames defeat `--learn-room`, and cost frames](bug-varying-intrinsics-stall-capture.md)
- [Bug: `viewcast viewer` writes undecodable frames of a depth camera](bug-viewer-writes-undecodable-rgbd-layer.md)
- [Bug: an idle edge refuses every newcomer for bandwidth while its audience waits with sound](bug-waiting-audience-with-sound-fills-idle-edge.md)
- [A take command from off the air left the studio if it waited for its gateway](bug-waiting-take-command-leaves-studio.md)
- [Walls followed the director who began to lead later](bug-walls-follow-later-director.md)
- [Bug: one newcomer with a wide view ends spectators who were admitted before it](bug-wide-newcomer-ends-admitted-spectators.md)
- [Bug: a viewer on the studio's busy Wi-Fi is charged to the uplink](bug-wifi-viewer-is-charged-to-the-uplink.md)
- [`record` with a wildcard misses an outage of 2 to 3.2 s](bug-wildcard-recording-misses-idle-link-outage.md)

## The work on 0.4.0

One row for each of the 490 `bug-*` files, open ones first. Some files cover several bugs of one cause, and some a
regression that no release had. A model assigned each result from the file's text. "Shown impossible" means that the file
gives an argument, usually two runs with the same input that need different answers. The
[known issues](../../docs/known-issues.md) have the triggers and tests of the open bugs.

| Bug | Result |
| --- | --- |
| [Graceful stop loses frames](bug-graceful-stop-loses-frames.md) | Tried and failed |
| [Idle line reported full](bug-idle-line-reported-full.md) | Tried and failed |
| [A dip of several seconds behind a short queue blanks the viewer after it has ended](bug-long-uplink-dip-blanks-viewer.md) | Tried and failed |
| [Lower ranks get an upper layer that the top rank lacks](bug-lower-rank-admitted-instead-of-higher.md) | Tried and failed |
| [A stream that barely fits displaces a small one that does](bug-marginal-stream-displaces-small-stream.md) | Tried and failed |
| [A replay aligns the ticks to a free-running camera that started later](bug-replay-aligns-ticks-to-later-camera.md) | Tried and failed |
| [Cameras of 15 and 30 fps on one sync master do not share an instant](bug-selected-exposures-miss-rig-partner.md) | Tried and failed |
| [Site scope needs reference](bug-site-scope-needs-reference.md) | Tried and failed |
| [Starved gateways lose frames of the top rank](bug-starved-gateways-lose-top-rank.md) | Tried and failed |
| [A small track loses messages beside two tracks with large ones](bug-large-messages-displace-small-track.md) | Not reached |
| [Slow recoveries and a stale reason under lasting faults](bug-lasting-faults-leave-low-quality.md) | Not reached |
| [What the schedules with low quality or a false `uplink_full` wait for](bug-low-quality-schedules-by-cause.md) | Not reached |
| [Open bugs that had no test](bug-open-without-tests.md) | Not reached |
| [Siblings that reconnect lose track messages](bug-reconnecting-siblings-lose-track-messages.md) | Not reached |
| [A replay leaves the ticks where the take's ticks moved](bug-replay-keeps-recorded-phase-change.md) | Not reached |
| [A successor's resent track messages overfill a downlink](bug-resent-messages-fill-downlink.md) | Not reached |
| [Scope `site` refuses a timely second rank](bug-site-scope-refuses-timely-second-rank.md) | Not reached |
| [A camera's slow link is reported as late publication](bug-slow-link-is-blamed-on-camera.md) | Not reached |
| [A takeover takes over 1 s in a large space](bug-slow-takeover-in-large-space.md) | Not reached |
| [A takeover forgets the subscription to a stalled track](bug-takeover-forgets-stalled-track.md) | Not reached |
| [One gateway crash ends guests' views if the other site is dead](bug-dead-site-makes-failover-refuse-guests.md) | Shown impossible |
| [Reason changes within 5 s](bug-reason-changes-within-5-s.md) | Shown impossible |
| [Two route changes cost streams that release 0.3.0 delivered](bug-route-changes-that-match-clock-faults.md) | Shown impossible |
| [Slow recovery with large keyframes](bug-slow-recovery-with-large-keyframes.md) | Shown impossible |
| [A stopped rig is not `offline` for 10 s](bug-stopped-rig-is-not-offline.md) | Shown impossible |
| [Two active gateways together exceed `uplink_limit_mbps`](bug-two-active-gateways-exceed-limit.md) | Shown impossible |
| [A blank viewer is outbid by viewers that have a stream](bug-blank-viewer-outbid-at-its-limit.md) | Partly fixed; the rest tried and failed |
| [A distant browser on a slow link loses base layers](bug-distant-slow-browser-loses-base-layers.md) | Partly fixed; the rest tried and failed |
| [A faster pipe breaks a top rank of 24 fps](bug-faster-pipe-breaks-24-fps-top-rank.md) | Partly fixed; the rest tried and failed |
| [A pipe's frame expires while the camera holds it](bug-held-pipe-frame-misses-deadline.md) | Partly fixed; the rest tried and failed |
| [Viewers are blank for seconds on thin uplinks](bug-known-blank-views-on-thin-uplinks.md) | Partly fixed; the rest tried and failed |
| [A large track message overflows a short queue](bug-large-message-overflows-short-queue.md) | Partly fixed; the rest tried and failed |
| [Late frames on a full thin uplink without a time source](bug-late-frames-on-full-thin-uplink.md) | Partly fixed; the rest tried and failed |
| [Viewers behind a shared link with a long queue go blank](bug-long-shared-queue-blanks-viewers.md) | Partly fixed; the rest tried and failed |
| [A gateway that loses only its nearest site counts as isolated](bug-loss-of-nearest-site-counts-as-isolation.md) | Partly fixed; the rest tried and failed |
| [An outside subscriber gets no messages of a track that fits its line](bug-outside-subscriber-gets-no-messages.md) | Partly fixed; the rest tried and failed |
| [Pacing makes timely track messages late](bug-pacing-makes-messages-late.md) | Partly fixed; the rest tried and failed |
| [Frames that reach a pipe in pairs are lost](bug-paired-pipe-frames-break-chain.md) | Partly fixed; the rest tried and failed |
| [Probes of a link without frames drop track messages](bug-probes-drop-track-messages.md) | Partly fixed; the rest tried and failed |
| [Removed site stays in space](bug-removed-site-stays-in-space.md) | Partly fixed; the rest tried and failed |
| [Repaired frames dropped without count](bug-repaired-frames-dropped-without-count.md) | Partly fixed; the rest tried and failed |
| [A pause in a replayed stream ends its main layer](bug-replay-loses-main-layer-after-pause.md) | Partly fixed; the rest tried and failed |
| [Opposite route changes were taken for a small clock step](bug-route-changes-taken-for-small-step.md) | Partly fixed; the rest tried and failed |
| [With sync scope `site`, a faster camera displaces its site's other cameras](bug-site-scope-faster-camera-displaces-its-site.md) | Partly fixed; the rest tried and failed |
| [A slow browser loses frames of a distant top rank](bug-slow-browser-loses-distant-top-rank.md) | Partly fixed; the rest tried and failed |
| [Spread copies reach a distant outside subscriber too late](bug-spread-copies-reach-subscriber-late.md) | Partly fixed; the rest tried and failed |
| [A standby that reaches only an outside viewer takes over, and blanks its studio](bug-standby-without-cameras-takes-over.md) | Partly fixed; the rest tried and failed |
| [A site that started during a download had instants of 86 ms](bug-start-during-download.md) | Partly fixed; the rest tried and failed |
| [The top rank loses frames behind a policer or beside TCP](bug-top-rank-loses-frames-on-shared-lines.md) | Partly fixed; the rest tried and failed |
| [Tracks keep overfilling a line that has become slower](bug-tracks-overfill-fallen-downlink.md) | Partly fixed; the rest tried and failed |
| [Inter-coded streams of several sites at 60 frames per second](bug-view-change-breaks-chains-at-60-fps.md) | Partly fixed; the rest tried and failed |
| [A viewer gets no remote stream while others get their second rank](bug-viewer-stays-blank-behind-other-viewers.md) | Partly fixed; the rest tried and failed |
| [The advice ignores the camera's own link](bug-advice-ignores-camera-link.md) | Partly fixed; the rest not reached |
| [The wait for a backup route delays audio](bug-backup-route-wait-delays-audio.md) | Partly fixed; the rest not reached |
| [A browser with a track subscription stays blank after its link recovers](bug-browser-stays-blank-after-dip.md) | Partly fixed; the rest not reached |
| [With sync scope `site`, a distant lower rank costs higher ranks their frames](bug-distant-lower-rank-costs-higher-ranks.md) | Partly fixed; the rest not reached |
| [Failing fault schedules](bug-failing-fault-schedules.md) | Partly fixed; the rest not reached |
| [False reasons and causes of refusals, by cause](bug-false-reasons-by-cause.md) | Partly fixed; the rest not reached |
| [A source faster than its FLV timestamps stayed blank after a pause](bug-fast-source-blank-after-pause.md) | Partly fixed; the rest not reached |
| [Granted key frames never arrive](bug-granted-keyframes-never-arrive.md) | Partly fixed; the rest not reached |
| [A flood of Hellos delays new sessions (partly open)](bug-handshake-flood-from-many-addresses.md) | Partly fixed; the rest not reached |
| [In an outage, the cameras follow a rival without viewers](bug-isolated-rival-without-viewers-takes-cameras.md) | Partly fixed; the rest not reached |
| [Late frames on an asymmetric route without a time source](bug-late-frames-after-asymmetric-route-heals.md) | Partly fixed; the rest not reached |
| [The restart of a site's only gateway swaps the admitted tracks](bug-lone-restart-swaps-admitted-tracks.md) | Partly fixed; the rest not reached |
| [Cues from off periods leave a track listed as unreachable](bug-off-air-cues-make-track-unreachable.md) | Partly fixed; the rest not reached |
| [A takeover during an off period swaps outside subscribers](bug-off-air-takeover-swaps-subscribers.md) | Partly fixed; the rest not reached |
| [One queued packet hides a healed route](bug-one-queued-packet-hides-healed-route.md) | Partly fixed; the rest not reached |
| [Two sites stay blank if only their standbys reach each other](bug-only-standbys-reach-each-other.md) | Partly fixed; the rest not reached |
| [Other sites lose a track's first messages after its publisher was paused](bug-paused-publisher-loses-messages.md) | Partly fixed; the rest not reached |
| [A link's prior survives its first overflow](bug-prior-survives-overflow.md) | Partly fixed; the rest not reached |
| [A site closes its link to a rival for a relay that leaves no time for encoding](bug-relay-leaves-no-time-for-encoding.md) | Partly fixed; the rest not reached |
| [A render loop loses the first cue after a gap](bug-render-loop-loses-cue-after-gap.md) | Partly fixed; the rest not reached |
| [A gateway that a rival replaces misses track messages](bug-replaced-gateway-misses-track-messages.md) | Partly fixed; the rest not reached |
| [`replay` exits with 0 after an outage of about a second](bug-replay-misses-short-outage.md) | Partly fixed; the rest not reached |
| [A fallen uplink with a short queue is never measured, and its only stream stays blank](bug-short-queue-hides-uplink-drop.md) | Partly fixed; the rest not reached |
| [A site follows a rival without cameras, instead of a relay](bug-site-keeps-rival-without-cameras.md) | Partly fixed; the rest not reached |
| [Sync scope `site` drops the middle one of a site's three slower cameras](bug-site-scope-drops-middle-slower-camera.md) | Partly fixed; the rest not reached |
| [With sync scope `site`, a local camera's phase costs a distant top rank its frames](bug-site-scope-loses-distant-top-rank.md) | Partly fixed; the rest not reached |
| [With sync scope `site`, an inter-coded stream near the deadline never enters](bug-site-scope-never-defers-joining-stream.md) | Partly fixed; the rest not reached |
| [A slow browser loses track messages](bug-slow-browser-loses-track-messages.md) | Partly fixed; the rest not reached |
| [A site closes its link to a rival for a relay that is too slow](bug-slow-relay-replaces-link-to-rival.md) | Partly fixed; the rest not reached |
| [A slow renderer gets only a lower rank](bug-slow-renderer-loses-top-rank.md) | Partly fixed; the rest not reached |
| [Slow takeover after one way cut (partly fixed)](bug-slow-takeover-after-one-way-cut.md) | Partly fixed; the rest not reached |
| [`viewcastsrc` flickers to a lower rank](bug-source-flickers-to-lower-rank.md) | Partly fixed; the rest not reached |
| [A stored credential turns a stopped site into a site that is down](bug-stored-credential-marks-stopped-site-down.md) | Partly fixed; the rest not reached |
| [A stream stays refused beside an idle relay](bug-stream-stays-refused-beside-idle-relay.md) | Partly fixed; the rest not reached |
| [An `available` track delivers nothing near its deadline](bug-timely-track-messages-are-dropped.md) | Partly fixed; the rest not reached |
| [Extra copies of a track that fits overfill a downlink](bug-track-copies-overfill-downlink.md) | Partly fixed; the rest not reached |
| [A late frame of a pipe costs the rest of its group of pictures](bug-two-frames-in-one-tick-break-chain.md) | Partly fixed; the rest not reached |
| [`audio send` muted cymbals](bug-audio-send-mutes-cymbals.md) | Partly fixed; the rest shown impossible |
| [Hidden pictures leave an encoder with lookahead after `air on`](bug-encoder-lookahead-leaks-after-air-on.md) | Partly fixed; the rest shown impossible |
| [Fast clock hides renewed credential](bug-fast-clock-hides-renewed-credential.md) | Partly fixed; the rest shown impossible |
| [Firefox waits behind a frozen gateway](bug-firefox-waits-behind-frozen-gateway.md) | Partly fixed; the rest shown impossible |
| [A pause next to a late frame blanks an FLV camera for 64 frames](bug-flv-pause-after-late-frame-blanks-camera.md) | Partly fixed; the rest shown impossible |
| [An isolated gateway trusted a restored disk (partly open)](bug-isolated-old-disk-forgets-air-off.md) | Partly fixed; the rest shown impossible |
| [The frames of an encoder that caught up slowly were stamped as fresh](bug-lagging-encoder-frames-stamped-fresh.md) | Partly fixed; the rest shown impossible |
| [`camera --live` states a capture time after the exposure](bug-live-capture-time-is-late.md) | Partly fixed; the rest shown impossible |
| [A pause that all of a site's processes shared gave false verified times](bug-machine-pause-shared-by-clients.md) | Partly fixed; the rest shown impossible |
| [A one-way detour of one link cost a stream among three sites](bug-one-way-detour-refuses-stream.md) | Partly fixed; the rest shown impossible |
| [A burst of cues made a complete take incomplete](bug-record-fails-after-cue-burst.md) | Partly fixed; the rest shown impossible |
| [A wildcard hid a track that delivered nothing](bug-record-wildcard-ignores-undelivered-track.md) | Partly fixed; the rest shown impossible |
| [Renaming a site ended its `air off`](bug-renamed-site-forgets-air-off.md) | Partly fixed; the rest shown impossible |
| [A replaced gateway keeps sending after a confirmed `air off`](bug-replaced-gateway-leaks-after-air-off.md) | Partly fixed; the rest shown impossible |
| [A restarted camera trusted a revoked gateway](bug-restarted-camera-trusts-revoked-gateway.md) | Partly fixed; the rest shown impossible |
| [A running site is `site_down`](bug-restarted-site-called-down.md) | Partly fixed; the rest shown impossible |
| [Revoked gateway confirms air off](bug-revoked-gateway-confirms-air-off.md) | Partly fixed; the rest shown impossible |
| [The space clock exceeded its stated error after an NTP route change](bug-space-clock-error-after-ntp-route-change.md) | Partly fixed; the rest shown impossible |
| [A stale peer address fails every wildcard recording](bug-stale-peer-address-fails-wildcard-recording.md) | Partly fixed; the rest shown impossible |
| [`audio send --live` dates the samples behind a stall as new](bug-stalled-audio-stamped-fresh.md) | Partly fixed; the rest shown impossible |
| [A third site brought back an ended `air off`](bug-third-site-returns-ended-off.md) | Partly fixed; the rest shown impossible |
| [`air on` exits with 0, and the studio stays off the air](bug-air-on-misses-cut-off-sibling.md) | Fixed, except beside 0.3.0 |
| [Two sites' reports about different rivals blank a viewer](bug-crossed-rival-reports-blank-site.md) | Fixed, except beside 0.3.0 |
| [A standby that returns from isolation takes the site over](bug-isolated-standby-costs-track-messages.md) | Fixed, except beside 0.3.0 |
| [A site that hears late of an `air on` drops frames and messages](bug-late-air-on-drops-relayed-messages.md) | Fixed, except beside 0.3.0 |
| [A standby on 0.3.0 makes `record` call a complete take incomplete](bug-older-standby-stops-idle-reports.md) | Fixed, except beside 0.3.0 |
| [An outage moves the cameras away from a studio's viewers](bug-outage-moves-cameras-from-viewers.md) | Fixed, except beside 0.3.0 |
| [A credential newer than the backup could not be revoked](bug-restored-backup-cannot-revoke-renewed-credential.md) | Fixed, except beside 0.3.0 |
| [A cut between the two active gateways is never repaired](bug-active-gateways-cut-off-without-takeover.md) | Fixed |
| [The advised frame size exceeds the payload limit](bug-advice-exceeds-payload-limit.md) | Fixed |
| [Advice resets while stream is refused](bug-advice-resets-while-stream-is-refused.md) | Fixed |
| [Advised rate exceeds uplink](bug-advised-rate-exceeds-uplink.md) | Fixed |
| [`air off` refused a camera that had not connected](bug-air-off-refuses-bundled-camera.md) | Fixed |
| [A delayed `on` undid a later `off`](bug-air-on-delayed-by-pause-undoes-later-off.md) | Fixed |
| [`air on` failed beside a gateway of 0.2.0](bug-air-on-fails-in-mixed-site-of-three.md) | Fixed |
| [The last Annex B frame before a pause was dated at the resumption](bug-annex-b-frame-before-pause-is-dated-late.md) | Fixed |
| [The last picture of an off period leaves after `air on`](bug-annex-b-frame-leaks-after-air-on.md) | Fixed |
| [`audio receive --delay-ms` dropped late samples without a warning](bug-audio-delay-drops-samples-without-warning.md) | Fixed |
| [`audio receive --exclude` ignored patterns](bug-audio-exclude-ignores-patterns.md) | Fixed |
| [Audio receive fast sound card](bug-audio-receive-fast-sound-card.md) | Fixed |
| [Less than a packet of off-air sound leaves after `air on`](bug-audio-remainder-leaks-after-air-on.md) | Fixed |
| [Audio send exceeds own declared rate](bug-audio-send-exceeds-own-declared-rate.md) | Fixed |
| [An unreadable first block hides a whole recording](bug-bad-first-sector-hides-recording.md) | Fixed |
| [One unreadable block hides the rest of a recording](bug-bad-sector-ends-recording.md) | Fixed |
| [Batched exposures are never selected](bug-batched-exposures-are-never-selected.md) | Fixed |
| [Browser collapses after its round trip rises](bug-browser-collapses-after-round-trip-rises.md) | Fixed |
| [The browser decodes malformed payloads](bug-browser-decodes-malformed-payload.md) | Fixed |
| [The browser misplaces the points of a rounded pose](bug-browser-misplaces-rounded-pose.md) | Fixed |
| [The browser rotates colours by their EXIF orientation](bug-browser-rotates-colors-by-exif.md) | Fixed |
| [A browser test fails now and then while it removes its directory](bug-browser-test-removes-directory-in-use.md) | Fixed |
| [`bundle` wrote a file that the gateway refuses](bug-bundle-accepts-invalid-http-table.md) | Fixed |
| [A renewal dropped a viewer's limits](bug-bundle-renewal-drops-site-limits.md) | Fixed |
| [Bundles had a list older than the ledger](bug-bundle-ships-list-older-than-ledger.md) | Fixed |
| [A busy browser in the studio counts as outside](bug-busy-inside-browser-becomes-outside.md) | Fixed |
| [Cameras follow a gateway that reaches no other site](bug-cameras-follow-isolated-gateway.md) | Fixed |
| [Check accepts frames out of rank order](bug-check-accepts-frames-out-of-rank-order.md) | Fixed |
| [Check accepts truncated history](bug-check-accepts-truncated-history.md) | Fixed |
| [Clean viewer exit reported as fault](bug-clean-viewer-exit-reported-as-fault.md) | Fixed |
| [A restart forgot a clock step](bug-clock-step-forgotten-beside-sibling.md) | Fixed |
| [A restart in another time namespace forgot a clock step](bug-clock-step-forgotten-in-new-time-namespace.md) | Fixed |
| [A lone gateway that restarted without a record of a clock fault trusted its source](bug-clock-step-forgotten-with-empty-disk.md) | Fixed |
| [Clock votes spoiled a symmetric route](bug-clock-votes-cause-late-frames.md) | Fixed |
| [Other clients blocked `air off`](bug-closing-websockets-block-air-off.md) | Fixed |
| [The copies for a crashed gateway overfill its downlink](bug-copies-for-crashed-gateway-fill-downlink.md) | Fixed |
| [A copy stays refused beside a parent that has room for it](bug-copy-refused-beside-idle-holder.md) | Fixed |
| [A corrected offset triples chronyd's error for about 70 polls](bug-corrected-offset-triples-chrony-error.md) | Fixed |
| [SIGILL where the kernel has disabled AVX](bug-cpu-without-xsave-crashes.md) | Fixed |
| [An application crashed when it exited while a thread created its first client](bug-crash-at-exit-during-create.md) | Fixed |
| [An application crashed when it exited with an open client](bug-crash-at-exit-during-handshake.md) | Fixed |
| [One guest multiplied its bids](bug-credential-multiplies-its-bids.md) | Fixed |
| [Two sites take over in lockstep, and stay blank](bug-crossed-paths-cause-endless-takeovers.md) | Fixed |
| [A cut FLV tag was published as a damaged frame](bug-cut-flv-tag-is-published.md) | Fixed |
| [A damaged, renamed or missing state meant on the air](bug-damaged-air-file-overwritten-as-on-air.md) | Fixed |
| [A damaged air file of another index undoes `air on`](bug-damaged-leftover-air-file-undoes-air-on.md) | Fixed |
| [A damaged list was ignored at the start](bug-damaged-revocation-list-ignored-at-start.md) | Fixed |
| [A dead camera behind a thin relay stays refused for bandwidth](bug-dead-camera-behind-relay-stays-bandwidth.md) | Fixed |
| [Dead cameras keep their ranks](bug-dead-cameras-keep-their-ranks.md) | Fixed |
| [Dead site stays in layout](bug-dead-site-stays-in-layout.md) | Fixed |
| [Dead slow camera stays between captures](bug-dead-slow-camera-stays-between-captures.md) | Fixed |
| [Dead viewer listed as watching](bug-dead-viewer-listed-as-watching.md) | Fixed |
| [One delay spike yields the viewers' line to a download for 30 s](bug-delay-spike-yields-line-to-download.md) | Fixed |
| [A short detour before an outage leaves a site refused on symmetric routes](bug-detour-before-outage-refuses-site.md) | Fixed |
| [A site that only dials hides an unreachable peer from `record`](bug-dial-out-site-hides-unreachable-peer.md) | Fixed |
| [Distant browser is coarse](bug-distant-browser-is-coarse.md) | Fixed |
| [Distant idle viewers cause takeovers](bug-distant-idle-viewers-cause-takeovers.md) | Fixed |
| [A replay far from its gateway delivers nothing, and exits with 0](bug-distant-replay-delivers-nothing.md) | Fixed |
| [Distant viewer blames camera clock](bug-distant-viewer-blames-camera-clock.md) | Fixed |
| [doctor failed beside a healthy gateway without IPv6](bug-doctor-fails-with-ipv6-disabled.md) | Fixed |
| [doctor hid a settings mismatch](bug-doctor-hides-settings-mismatch.md) | Fixed |
| [doctor ignored the [http] files and the state directory](bug-doctor-ignores-http-files.md) | Fixed |
| [`doctor` overstates round trips, and blames the studio's network](bug-doctor-overstates-round-trip.md) | Fixed |
| [`doctor` calls an expired TLS certificate valid](bug-doctor-passes-expired-certificate.md) | Fixed |
| [doctor passed a revoked gateway](bug-doctor-passes-revoked-gateway.md) | Fixed |
| [`doctor` passes an HTTP address that cannot be bound](bug-doctor-passes-unusable-http-address.md) | Fixed |
| [`doctor` reports the running gateway's own HTTP port as an error](bug-doctor-rejects-own-http-listener.md) | Fixed |
| [`doctor` rejected the service's state directory](bug-doctor-rejects-service-state-directory.md) | Fixed |
| [A fallen downlink interrupts a small track to keep a large one](bug-downlink-limit-interrupts-small-track.md) | Fixed |
| [A download on a shared line blanks a viewer](bug-download-blanks-viewer.md) | Fixed |
| [A dropped frame holds every instant until its deadline](bug-dropped-frames-delay-instants.md) | Fixed |
| [Eighteenth site disables relaying](bug-eighteenth-site-disables-relaying.md) | Fixed |
| [An empty FLV sequence header ended `viewcast camera`](bug-empty-flv-sequence-header.md) | Fixed |
| [Streams were refused after a detour had ended](bug-ended-detour-refuses-streams.md) | Fixed |
| [A viewer stays blank after another site's outage has ended](bug-ended-outage-leaves-viewer-blank.md) | Fixed |
| [`export` and `replay` exit with 0 after a read error](bug-export-ignores-late-read-error.md) | Fixed |
| [One flipped bit cost the rest of a recording, with exit code 0](bug-export-of-damaged-file-exits-0.md) | Fixed |
| [False camera warnings after sibling cut](bug-false-camera-warnings-after-sibling-cut.md) | Fixed |
| [False offline when layer is omitted](bug-false-offline-when-layer-is-omitted.md) | Fixed |
| [False slow camera after takeover](bug-false-slow-camera-after-takeover.md) | Fixed |
| [Far dancer is not located](bug-far-dancer-is-not-located.md) | Fixed |
| [A viewer stayed inside for good](bug-far-viewer-inside-after-clock-step.md) | Fixed |
| [Fast source exceeds declared message rate](bug-fast-source-exceeds-declared-message-rate.md) | Fixed |
| [A fast track stops for good after a long stall](bug-fast-track-stops-after-long-stall.md) | Fixed |
| [First track message lost at own site](bug-first-track-message-lost-at-own-site.md) | Fixed |
| [One flipped bit in a compression name made a recording unreadable](bug-flipped-compression-name-loses-recording.md) | Fixed |
| [A pause of 0.4 s in a pipe blanked its stream for 4.7 s](bug-flv-capture-time-from-frame-count.md) | Fixed |
| [Frames before first connection expire early](bug-frames-before-first-connection-expire-early.md) | Fixed |
| [Gateway stall drops timely track messages](bug-gateway-stall-drops-timely-track-messages.md) | Fixed |
| [Gateway with source none isolates site](bug-gateway-with-source-none-isolates-site.md) | Fixed |
| [A site never rejoins after SIGTERM](bug-graceful-restart-never-rejoins.md) | Fixed |
| [Grid phases stay apart after outage](bug-grid-phases-stay-apart-after-outage.md) | Fixed |
| [A guest could force a takeover](bug-guest-forces-takeover.md) | Fixed |
| [A guest's link without limits counts as inside](bug-guest-link-without-limits-is-inside.md) | Fixed |
| [A guest could request key frames of a forbidden camera](bug-guest-requests-forbidden-keyframes.md) | Fixed |
| [A link that heals withdraws a relayed track](bug-healed-link-withdraws-track.md) | Fixed |
| [Hidden dashboard blames gateway](bug-hidden-dashboard-blames-gateway.md) | Fixed |
| [A holdover extrapolated a false skew](bug-holdover-from-two-readings.md) | Fixed |
| [Idle reports displace the messages of other tracks](bug-idle-reports-displace-track-messages.md) | Fixed |
| [A change of gateway.index forgot the revocations](bug-index-change-forgets-revocations.md) | Fixed |
| [An inherited holdover lasted 30 s](bug-inherited-holdover-expires-early.md) | Fixed |
| [An inherited holdover still lasted 30 s](bug-inherited-holdover-still-expires-early.md) | Fixed |
| [An empty list in a bundle erased the revocations](bug-install-bundle-damaged-list-erases-revocations.md) | Fixed |
| [A dangling symbolic link aborted the installer](bug-install-bundle-fails-on-dangling-link.md) | Fixed |
| [The installer checked files that it did not install](bug-install-bundle-ignores-checked-files.md) | Fixed |
| [The installer never synchronized its files](bug-install-bundle-never-syncs.md) | Fixed |
| [The installer reported a reload that the gateway refused](bug-install-bundle-reports-refused-reload.md) | Fixed |
| [A bundle restored a withdrawn token](bug-install-bundle-restores-withdrawn-token.md) | Fixed |
| [An older bundle reverted the stored list](bug-install-older-bundle-reverts-stored-list.md) | Fixed |
| [The installer keeps another site's token](bug-installer-keeps-other-sites-token.md) | Fixed |
| [An inter-coded layer stays on a lossy relay beside an idle one](bug-inter-coded-layer-stays-on-lossy-relay.md) | Fixed |
| [An interrupted bundle command could not be repeated](bug-interrupted-bundle-cannot-be-repeated.md) | Fixed |
| [A repeated installation keeps a withdrawn token](bug-interrupted-install-keeps-withdrawn-token.md) | Fixed |
| [Other sites follow the rival with fewer clients](bug-isolated-standby-takes-site-with-fewer-clients.md) | Fixed |
| [Keyframe requests exceed limit](bug-keyframe-requests-exceed-limit.md) | Fixed |
| [A gateway that missed a confirmed `off` sent](bug-known-leak-from-cut-off-gateway.md) | Fixed |
| [The top rank never enters beside another site](bug-known-stream-locked-out-by-coarse-reference.md) | Fixed |
| [An outdated key-frame size keeps a layer refused](bug-large-keyframe-locks-out-upper-layer.md) | Fixed |
| [A track with large, rare messages delivers nothing](bug-large-messages-exceed-gateway-burst.md) | Fixed |
| [A late expiry made the ledger unreadable](bug-late-expiry-makes-ledger-unreadable.md) | Fixed |
| [One late message hides a stalled track from `record`](bug-late-message-hides-stalled-track.md) | Fixed |
| [A late change of the ranking fails a complete take](bug-late-ranking-fails-complete-recording.md) | Fixed |
| [A viewer of whole frames waits for a key frame that never comes](bug-layer-key-frames-stay-out-of-phase.md) | Fixed |
| [Layer limit ignored during view change](bug-layer-limit-ignored-during-view-change.md) | Fixed |
| [The main layer returns seconds after a layer limit ends](bug-lifted-layer-limit-leaves-preview.md) | Fixed |
| [Link local viewer gets no answer](bug-link-local-viewer-gets-no-answer.md) | Fixed |
| [`audio send --live` lost the first samples after a pause of its source](bug-live-audio-lost-after-source-gap.md) | Fixed |
| [`camera --live` loses two thirds of the frames that arrive in bursts of three](bug-live-bursts-lose-frames.md) | Fixed |
| [`--live` dropped most frames of a fast input](bug-live-fast-input-skips-frames.md) | Fixed |
| [A machine's pause still breaks synchronization on short links](bug-machine-pause-breaks-sync-on-short-links.md) | Fixed |
| [Instants were out of sync just after a machine's pause](bug-machine-pause-breaks-sync.md) | Fixed |
| [A pause above the one-way delay put verified instants out of sync](bug-machine-pause-on-short-links.md) | Fixed |
| [Many dial out sites](bug-many-dial-out-sites.md) | Fixed |
| [A camera without key frames is blamed on the viewer's network](bug-missing-keyframes-blamed-on-viewer.md) | Fixed |
| [Mistyped stage called disconnected](bug-mistyped-stage-called-disconnected.md) | Fixed |
| [A moving dancer hides a gap from `record --position`](bug-moving-dancer-hides-recording-gap.md) | Fixed |
| [NAT rebinding strands standby](bug-nat-rebinding-strands-standby.md) | Fixed |
| [Camera and viewer never recover from slow LAN, WAN never recovers from shaper](bug-never-recovers-from-shaper.md) | Fixed |
| [A new client can hang in a child that was forked during the parent's handshake](bug-new-client-hangs-in-forked-child.md) | Fixed |
| [A new state directory was not synchronized](bug-new-state-directory-is-not-synced.md) | Fixed |
| [No exposure selected after rate drop](bug-no-exposure-selected-after-rate-drop.md) | Fixed |
| [No notice for stage at picture edge](bug-no-notice-for-stage-at-picture-edge.md) | Fixed |
| [No problem while sites are down](bug-no-problem-while-sites-are-down.md) | Fixed |
| [Revoking a gateway did not mention an explicit token](bug-no-warning-for-explicit-token.md) | Fixed |
| [Non polling viewer starves others](bug-non-polling-viewer-starves-others.md) | Fixed |
| [Hidden pictures left after `air on`](bug-off-air-frames-delivered-after-air-on.md) | Fixed |
| [Old source address after route change](bug-old-source-address-after-route-change.md) | Fixed |
| [Omitted layer blanks older site](bug-omitted-layer-blanks-older-site.md) | Fixed |
| [One tick of large frames breaks a chain](bug-one-large-tick-breaks-chain.md) | Fixed |
| [A change of one link widened a site's reference](bug-one-young-session-is-a-majority.md) | Fixed |
| [A setting in openssl.cnf aborted gateways and applications](bug-openssl-policy-aborts-process.md) | Fixed |
| [Outdated refusal causes](bug-outdated-refusal-causes.md) | Fixed |
| [The air state was shown wrongly](bug-outside-subscriber-not-told-off-air.md) | Fixed |
| [Outside subscribers fill uplink](bug-outside-subscribers-fill-uplink.md) | Fixed |
| [An outside viewer's line is blamed for the studio's full uplink](bug-outside-viewer-blamed-for-full-uplink.md) | Fixed |
| [Outside viewer loses layer 0 share](bug-outside-viewer-loses-layer-0-share.md) | Fixed |
| [Outside viewers cost other site frames](bug-outside-viewers-cost-other-site-frames.md) | Fixed |
| [Own host name announced as loopback](bug-own-host-name-announced-as-loopback.md) | Fixed |
| [Own track starved by relayed track](bug-own-track-starved-by-relayed-track.md) | Fixed |
| [A half-used uplink is called full on a long path](bug-own-transfer-counted-as-queue.md) | Fixed |
| [The packaged manual had broken links](bug-packaged-manual-has-broken-links.md) | Fixed |
| [Bugs of the pages that have no test yet](bug-page-statements-without-tests.md) | Fixed |
| [A cut between two active gateways is not repaired beside a third site](bug-pair-cut-beside-a-third-site.md) | Fixed |
| [A pause beside a longer route leaves verified instants out of sync](bug-pause-with-longer-route-breaks-sync.md) | Fixed |
| [A paused machine gave verified instants of 120 ms](bug-paused-gateway-clock-breaks-sync.md) | Fixed |
| [Both gateways of a site pause, and lose messages that are still timely](bug-paused-gateways-lose-track-messages.md) | Fixed |
| [Payload error outlasts its camera](bug-payload-error-outlasts-its-camera.md) | Fixed |
| [Peers could abort a gateway or exhaust it](bug-peer-messages-without-bounds.md) | Fixed |
| [A peer's restart ends a gateway that dialed it from a fallback socket](bug-peer-restart-crashes-fallback-dialer.md) | Fixed |
| [`plan` counts streams that a guest may not receive](bug-plan-counts-forbidden-streams.md) | Fixed |
| [`plan` counts the ticks between a slower camera's captures as lost](bug-plan-counts-slower-camera-as-loss.md) | Fixed |
| [plan left out a standby's own studio](bug-plan-from-standby-omits-own-site.md) | Fixed |
| [Plan ignores advised rates](bug-plan-ignores-advised-rates.md) | Fixed |
| [Plan ignores layer limits](bug-plan-ignores-layer-limits.md) | Fixed |
| [Plan ignores outside viewers](bug-plan-ignores-outside-viewers.md) | Fixed |
| [`plan` ignores a slower camera's frame size](bug-plan-ignores-slower-camera.md) | Fixed |
| [Plan ignores sync scope](bug-plan-ignores-sync-scope.md) | Fixed |
| [`plan` simulates a rate that the operator has lowered](bug-plan-keeps-lowered-camera-rate.md) | Fixed |
| [`plan` says that a slower camera follows its advice, and overstates its rate](bug-plan-overstates-slower-camera-rate.md) | Fixed |
| [`plan` refuses a space with a camera index above 255](bug-plan-refuses-high-camera-index.md) | Fixed |
| [Point cloud receiver flickers](bug-point-cloud-receiver-flickers.md) | Fixed |
| [Point cloud receiver forgets refusal](bug-point-cloud-receiver-forgets-refusal.md) | Fixed |
| [Point cloud receiver keeps an unranked refusal](bug-point-cloud-receiver-keeps-unranked-refusal.md) | Fixed |
| [The end of a preview ended the camera](bug-preview-end-drops-main-frames.md) | Fixed |
| [The preview of a faster camera excludes another camera of its rig](bug-preview-of-faster-camera-refuses-rig-partner.md) | Fixed |
| [A preview that lacked its first frame was paired with the wrong captures](bug-preview-paired-with-wrong-capture.md) | Fixed |
| [A preview never paired with a main input that had sound](bug-preview-unpaired-when-main-has-audio.md) | Fixed |
| [Outside viewers counted as inside](bug-public-ipv4-viewer-counts-as-inside.md) | Fixed |
| [The Python package cannot be imported with the library of 0.3.0](bug-python-import-fails-with-older-library.md) | Fixed |
| [The recommended key-frame size does not arrive](bug-recommended-keyframe-size-does-not-fit.md) | Fixed |
| [An offline camera outside the view fails a complete recording by pose](bug-record-by-pose-blames-offline-camera-out-of-view.md) | Fixed |
| [A late studio outside the view fails a complete recording by pose](bug-record-by-pose-blames-studio-out-of-view.md) | Fixed |
| [A recording by pose exits with 0 after a camera dies](bug-record-by-pose-misses-dead-camera.md) | Fixed |
| [A recording by pose exits with 0 if a studio starts late](bug-record-by-pose-misses-late-studio.md) | Fixed |
| [Recordings with long gaps exited with 0](bug-record-gap-after-stall.md) | Fixed |
| [A recording that lost its music exited with 0](bug-record-gap-in-track.md) | Fixed |
| [`record` calls a take complete that lost its last cues in an outage](bug-record-misses-cues-in-short-outage.md) | Fixed |
| [`record` exits with 0 without a new track's first cue](bug-record-misses-first-cue-of-new-track.md) | Fixed |
| [A take that lost half of its cues was reported as complete](bug-record-misses-lost-cues.md) | Fixed |
| [A hangup ended a recording under nohup](bug-record-stops-under-nohup.md) | Fixed |
| [Output files were not synced, and deferred write errors were ignored](bug-recording-directory-is-not-synced.md) | Fixed |
| [Recovered camera reported failing](bug-recovered-camera-reported-failing.md) | Fixed |
| [A connected site is alerted as disconnected](bug-recovered-site-raises-critical-alert.md) | Fixed |
| [Reference of 16 ms refuses sites](bug-reference-of-16-ms-refuses-sites.md) | Fixed |
| [A refused track takes a running track's share after an outage](bug-refused-track-displaces-running-track.md) | Fixed |
| [A track that a fallen uplink does not hold is listed as available](bug-refused-track-listed-available.md) | Fixed |
| [A rejected track message read as a loss](bug-rejected-track-message-reads-as-loss.md) | Fixed |
| [Relay path blocked by route hysteresis](bug-relay-path-blocked-by-route-hysteresis.md) | Fixed |
| [Relay unused behind full uplink](bug-relay-unused-behind-full-uplink.md) | Fixed |
| [Relay unused for inter coded layers](bug-relay-unused-for-inter-coded-layers.md) | Fixed |
| [A relayed catalog that preceded its route was dropped](bug-relayed-catalog-before-its-route.md) | Fixed |
| [A relayed site with coarse references loses frames to late repairs](bug-relayed-site-repairs-too-late.md) | Fixed |
| [Relayed site without readings](bug-relayed-site-without-readings.md) | Fixed |
| [An unverified capture time exceeds its stated error](bug-relayed-track-exceeds-stated-time-error.md) | Fixed |
| [Reload accepts invalid browser credential](bug-reload-accepts-invalid-browser-credential.md) | Fixed |
| [Removed camera stays offline](bug-removed-camera-stays-offline.md) | Fixed |
| [A rename ignores an unreadable air file](bug-rename-ignores-unreadable-air-file.md) | Fixed |
| [A rename skips two kinds of air files](bug-rename-skips-air-files.md) | Fixed |
| [Renewed gateway refuses guests](bug-renewed-gateway-refuses-guests.md) | Fixed |
| [Repeating an interrupted installation restores a withdrawn token](bug-repeated-install-restores-withdrawn-token.md) | Fixed |
| [A gateway stayed closed after its duplicate had stopped](bug-replaced-gateway-stays-closed-without-peer.md) | Fixed |
| [Two replaced gateways reopened each other after a confirmed `air off`](bug-replaced-siblings-reopen-after-air-off.md) | Fixed |
| [Replaced track blames gateway](bug-replaced-track-blames-gateway.md) | Fixed |
| [`replay` freezes when several cameras start together within a take](bug-replay-freezes-when-cameras-start-together.md) | Fixed |
| [`replay` skips frames while it has no session, and exits with 0](bug-replay-ignores-lost-session.md) | Fixed |
| [Replay loses a stream that starts late](bug-replay-loses-late-stream.md) | Fixed |
| [A replay delivered only previews](bug-replay-loses-main-layer.md) | Fixed |
| [Replay loses a stream after a stall](bug-replay-loses-stream-after-stall.md) | Fixed |
| [A replay moves a triggered camera off the ticks](bug-replay-moves-triggered-camera-off-ticks.md) | Fixed |
| [A replay of cameras with two rates lost a main layer](bug-replay-of-mixed-rates-loses-main-layer.md) | Fixed |
| [Replay of older recording runs slow](bug-replay-of-older-recording-runs-slow.md) | Fixed |
| [A take of a slightly slower camera replays too fast](bug-replay-of-slower-camera-runs-fast.md) | Fixed |
| [Replayed pictures lagged the music, and a stall aborted the replay](bug-replay-video-lags-audio.md) | Fixed |
| [Report charges wrong event](bug-report-charges-wrong-event.md) | Fixed |
| [A restart ends a replaced gateway's isolation](bug-restart-ends-isolation.md) | Fixed |
| [A restart forgets a dead camera](bug-restart-forgets-dead-camera.md) | Fixed |
| [A restart forgets a dead site that only dials out](bug-restart-forgets-dead-dial-out-site.md) | Fixed |
| [Resting pose is extrapolated](bug-resting-pose-is-extrapolated.md) | Fixed |
| [Restore in place hides renewed credential](bug-restore-in-place-hides-renewed-credential.md) | Fixed |
| [A restore revoked a renewed member](bug-restore-revokes-renewed-member.md) | Fixed |
| [The restore steps failed after a change of authority](bug-restore-steps-copy-foreign-list.md) | Fixed |
| [The restore steps return a withdrawn token, and omit a revocation](bug-restore-steps-undo-withdrawals.md) | Fixed |
| [A restored backup restored a withdrawn token](bug-restored-backup-restores-withdrawn-token.md) | Fixed |
| [A restored backup undid a revocation](bug-restored-backup-undoes-revocation.md) | Fixed |
| [A restored space issues a credential that is already revoked](bug-restored-space-issues-revoked-credential.md) | Fixed |
| [Resumed gateway loses track messages](bug-resumed-gateway-loses-track-messages.md) | Fixed |
| [Returning layer loses first frame](bug-returning-layer-loses-first-frame.md) | Fixed |
| [A list was not stored after a briefly full disk](bug-revocation-list-not-stored-after-full-disk.md) | Fixed |
| [Storing a list stalled frames](bug-revocation-write-stalls-gateway.md) | Fixed |
| [Revoked gateway hides listed site](bug-revoked-gateway-hides-listed-site.md) | Fixed |
| [Revoked siblings end their refusals](bug-revoked-siblings-end-their-refusals.md) | Fixed |
| [A revoked site kept its token](bug-revoked-site-keeps-token.md) | Fixed |
| [A starting gateway stopped waiting too early](bug-revoked-site-served-by-starting-gateway.md) | Fixed |
| [The RGB-D encoder dropped the largest depths](bug-rgbd-encoder-drops-largest-depths.md) | Fixed |
| [Rgbd encoder misses target size](bug-rgbd-encoder-misses-target-size.md) | Fixed |
| [A cut JPEG decoded to wrong colours](bug-rgbd-malformed-color-is-accepted.md) | Fixed |
| [The exposures for a rig partner overfill an uplink](bug-rig-partner-exposures-overfill-uplink.md) | Fixed |
| [Release 0.2.0 could not open a ledger that had a guest](bug-rollback-cannot-revoke-after-guest.md) | Fixed |
| [Rolling back a rename to 0.3.0 ends `air off`](bug-rollback-of-rename-ends-air-off.md) | Fixed |
| [A restart made the error of a healed route permanent](bug-rolling-restart-forgets-healed-route.md) | Fixed |
| [A rolling restart withholds a live camera](bug-rolling-restart-withholds-live-camera.md) | Fixed |
| [A rolling upgrade blanks outside viewers](bug-rolling-upgrade-blanks-outside-viewers.md) | Fixed |
| [Opposite changes of one link's directions were taken for a pause](bug-route-change-taken-for-pause.md) | Fixed |
| [Routed layers not shed after uplink drop](bug-routed-layers-not-shed-after-uplink-drop.md) | Fixed |
| [A running track is refused after a lone gateway's restart](bug-running-track-refused-after-restart.md) | Fixed |
| [Second address unused for 10 s](bug-second-address-unused-for-10-s.md) | Fixed |
| [Two gateways with one credential evict each other](bug-second-gateway-never-replaces-first.md) | Fixed |
| [Revoking by name misses a newer generation](bug-second-restore-hides-renewed-credential.md) | Fixed |
| [`systemctl reload` cannot withdraw a token beside a revoked browser credential](bug-service-reload-keeps-withdrawn-token.md) | Fixed |
| [The service's reload kills a gateway that has just started](bug-service-reload-kills-starting-gateway.md) | Fixed |
| [Shared last hop never refused](bug-shared-last-hop-never-refused.md) | Fixed |
| [Short downlink queue breaks top rank](bug-short-downlink-queue-breaks-top-rank.md) | Fixed |
| [A short dip of an uplink blanks the viewer for seconds after it has ended](bug-short-uplink-dip-blanks-viewer.md) | Fixed |
| [A track's stated time error is too small after an asymmetric route gets shorter](bug-shorter-route-exceeds-stated-time-error.md) | Fixed |
| [A silent camera stays refused for bandwidth](bug-silent-camera-stays-refused-for-bandwidth.md) | Fixed |
| [`viewcastsink` keeps a pipeline from starting if another sink shares its encoder](bug-sink-blocks-preroll-of-other-sink.md) | Fixed |
| [`viewcastsink` exceeds the advised rate with VP9](bug-sink-exceeds-advice-with-vp9.md) | Fixed |
| [`viewcastsink` exits after its process was stopped](bug-sink-exits-after-suspension.md) | Fixed |
| [Sink fails on scene change](bug-sink-fails-on-scene-change.md) | Fixed |
| [Sink ignores stalled source](bug-sink-ignores-stalled-source.md) | Fixed |
| [Sink publishes stale frames after pause](bug-sink-publishes-stale-frames-after-pause.md) | Fixed |
| [A viewer's `site_down` names no site](bug-site-down-names-no-site.md) | Fixed |
| [Other sites follow an active gateway that no longer receives their packets](bug-site-follows-rival-that-cannot-receive.md) | Fixed |
| [A studio that is revoked during a gateway's restart keeps its alarm](bug-site-revoked-at-hub-restart-stays.md) | Fixed |
| [Sync scope `site` loses frames beside a camera of 10 fps](bug-site-scope-loses-frames-of-10-fps-camera.md) | Fixed |
| [Sync scope `site` loses frames if every ranked camera is slower than the space](bug-site-scope-loses-frames-without-faster-camera.md) | Fixed |
| [Sync scope `site` refuses a site's second slower camera](bug-site-scope-refuses-second-slower-camera.md) | Fixed |
| [A site had "no report" beside its listed viewers](bug-site-without-report-has-viewers.md) | Fixed |
| [`camera_skipping` understates its cost](bug-skipping-camera-cost-is-understated.md) | Fixed |
| [A slow browser that requires all layers gets no frame](bug-slow-browser-gets-no-whole-frame.md) | Fixed |
| [Slow browser link collapses top stream](bug-slow-browser-link-collapses-top-stream.md) | Fixed |
| [A slow last hop is never measured](bug-slow-last-hop-is-never-measured.md) | Fixed |
| [`viewer` ignores new rankings while its output's reader is slow](bug-slow-reader-blocks-ranking-change.md) | Fixed |
| [A route that exceeds the deadline displaces a working backup route](bug-slow-route-displaces-backup-route.md) | Fixed |
| [A space below 1 frame a second answers a ranking late](bug-slow-space-answers-late.md) | Fixed |
| [A slower top rank makes the other streams flicker in `PointCloudReceiver`](bug-slow-top-rank-makes-point-clouds-flicker.md) | Fixed |
| [Slow top rank starves faster stream](bug-slow-top-rank-starves-faster-stream.md) | Fixed |
| [Slower backup route repairs no track loss](bug-slower-backup-route-repairs-no-track-loss.md) | Fixed |
| [A lower rank that cannot enter drops whole ticks](bug-slower-camera-breaks-fast-stream.md) | Fixed |
| [Slower camera called unreachable](bug-slower-camera-called-unreachable.md) | Fixed |
| [A healthy slower camera is reported as a viewer's frame loss](bug-slower-camera-reported-as-frame-loss.md) | Fixed |
| [A slower camera that trails by over 170 ms is never delivered](bug-slower-delayed-camera-never-delivered.md) | Fixed |
| [A small track that fits stays refused on a fallen uplink](bug-small-track-stays-refused.md) | Fixed |
| [Source delivers stale frame after pause](bug-source-delivers-stale-frame-after-pause.md) | Fixed |
| [Source labels every codec h264](bug-source-labels-every-codec-h264.md) | Fixed |
| [Source routing over lossy link](bug-source-routing-over-lossy-link.md) | Fixed |
| [Source stays on preview](bug-source-stays-on-preview.md) | Fixed |
| [A C# span could outlive its memory](bug-span-outlives-finalized-handle.md) | Fixed |
| [Sparse upper layer breaks stream](bug-sparse-upper-layer-breaks-stream.md) | Fixed |
| [A gateway that resumes before its sibling loses timely track messages](bug-staggered-resume-loses-track-messages.md) | Fixed |
| [Stale dancers after gateway restart](bug-stale-dancers-after-gateway-restart.md) | Fixed |
| [Stale nat entry blocks reconnection](bug-stale-nat-entry-blocks-reconnection.md) | Fixed |
| [Stalled track evicts newer track](bug-stalled-track-evicts-newer-track.md) | Fixed |
| [After an outage, a standby without cameras takes over and stays active](bug-standby-without-cameras-wins-after-outage.md) | Fixed |
| [A standby that reaches no other site raises no alert](bug-standby-without-internet-raises-no-alert.md) | Fixed |
| [A standby without viewers replaces an isolated gateway late](bug-standby-without-viewers-takes-over-late.md) | Fixed |
| [A starting site is called down](bug-starting-site-called-down.md) | Fixed |
| [A starting site is chosen as a relay, and drops the frames](bug-starting-site-drops-relayed-frames.md) | Fixed |
| [The status hides a camera that a viewer refuses as slow](bug-status-hides-camera-refused-as-slow.md) | Fixed |
| [The status did not show that outside viewers are refused](bug-status-hides-isolation.md) | Fixed |
| [A steady camera gets the warning `camera_skipping`](bug-steady-slower-pipe-called-skipping.md) | Fixed |
| [A step of 15 ms under a bound of 12 ms was believed](bug-step-within-twice-the-bound.md) | Fixed |
| [A revoked sibling that was stopped ends a gateway's refusal](bug-stopped-revoked-sibling-ends-refusal.md) | Fixed |
| [Stopped studio vanishes from ranking](bug-stopped-studio-vanishes-from-ranking.md) | Fixed |
| [A stopping isolated gateway takes the cameras back](bug-stopping-isolated-gateway-takes-cameras.md) | Fixed |
| [Stopping the unused rival takes its site out of the space](bug-stopping-rival-withdraws-site.md) | Fixed |
| [Stored credential removes renewed site](bug-stored-credential-removes-renewed-site.md) | Fixed |
| [Stream between slower ranks called unreachable](bug-stream-between-slower-ranks-called-unreachable.md) | Fixed |
| [Stream count parameter silently changed](bug-stream-count-parameter-silently-changed.md) | Fixed |
| [Stream name changes case](bug-stream-name-changes-case.md) | Fixed |
| [A takeover loses messages of fast tracks](bug-takeover-burst-overflows-event-queue.md) | Fixed |
| [A takeover drops the frames that are in a camera's pipeline](bug-takeover-drops-delayed-camera.md) | Fixed |
| [A takeover stops a dead camera's outage counter](bug-takeover-stops-camera-outage-counter.md) | Fixed |
| [A takeover gives a running track's share to a refused one](bug-takeover-swaps-admitted-tracks.md) | Fixed |
| [Two of three gateways raise the term without end](bug-three-gateways-one-cut-pair.md) | Fixed |
| [Three hop path unused for upper layer](bug-three-hop-path-unused-for-upper-layer.md) | Fixed |
| [A TLS key open to all users was accepted](bug-tls-key-open-to-all-users-accepted.md) | Fixed |
| [A healthy top rank of 12 fps is called unreachable](bug-top-rank-of-12-fps-called-unreachable.md) | Fixed |
| [Track declared rates not enforced](bug-track-declared-rates-not-enforced.md) | Fixed |
| [Track messages were delivered twice](bug-track-duplicates-after-resubscription.md) | Fixed |
| [Track has no backup route](bug-track-has-no-backup-route.md) | Fixed |
| [Iterating over a Python `TrackClient` raised when it was closed](bug-track-iteration-raises-after-close.md) | Fixed |
| [A track that is late upstream stays `available` and delivers nothing](bug-track-late-at-relay-stays-available.md) | Fixed |
| [Track loss in crash after stalls](bug-track-loss-in-crash-after-stalls.md) | Fixed |
| [Track loss when faster route returns](bug-track-loss-when-faster-route-returns.md) | Fixed |
| [Track loss when only indirect backup remains](bug-track-loss-when-only-indirect-backup-remains.md) | Fixed |
| [A track message had the format of another publisher](bug-track-message-with-wrong-format.md) | Fixed |
| [Track messages dropped after publisher stall](bug-track-messages-dropped-after-publisher-stall.md) | Fixed |
| [Track messages lost in short outage](bug-track-messages-lost-in-short-outage.md) | Fixed |
| [Track publish from two threads](bug-track-publish-from-two-threads.md) | Fixed |
| [Tracks overfill thin downlink](bug-tracks-overfill-thin-downlink.md) | Fixed |
| [Tracks stay `available` after the subscriber's only gateway has died](bug-tracks-stay-available-without-gateway.md) | Fixed |
| [A camera that trails by over 256 frames ruins every stream](bug-trailing-top-rank-overflows-buffer.md) | Fixed |
| [A recording that a full disk cut is called corrupt](bug-truncated-recording-called-corrupt.md) | Fixed |
| [Two pauses of a machine, or one without clients, gave false verified instants](bug-two-machine-pauses-break-sync.md) | Fixed |
| [Shedding an overload had no work budget](bug-unbounded-planner-step.md) | Fixed |
| [A wrong clock step was adopted, and a leap second was not](bug-unconfirmed-clock-step-is-adopted.md) | Fixed |
| [A camera with uneven intervals is reported as a viewer's frame loss](bug-uneven-camera-reported-as-frame-loss.md) | Fixed |
| [Unplugged viewers block gateway socket](bug-unplugged-viewers-block-gateway-socket.md) | Fixed |
| [A very low uplink limit is exceeded](bug-uplink-limit-below-floor-is-exceeded.md) | Fixed |
| [Uplink limit diagnosed as slow line](bug-uplink-limit-diagnosed-as-slow-line.md) | Fixed |
| [Viewer alternates between cameras](bug-viewer-alternates-between-cameras.md) | Fixed |
| [A studio's viewer counts as outside after an outage](bug-viewer-counts-as-outside-after-outage.md) | Fixed |
| [`viewcast viewer` was reported to freeze after a slow top camera died](bug-viewer-freezes-after-slow-camera-dies.md) | Fixed |
| [Viewer never switches stream](bug-viewer-never-switches-stream.md) | Fixed |
| [Any viewer could declare itself inside](bug-viewer-states-its-own-origin.md) | Fixed |
| [Wait returns early on signal](bug-wait-returns-early-on-signal.md) | Fixed |
| [Watchers omit second active gateway](bug-watchers-omit-second-active-gateway.md) | Fixed |
| [The coverage ranker preferred the headset wearer's own body](bug-wearer-outranks-partner.md) | Fixed |
| [Two windows with one version after a partition](bug-window-versions-tie-after-partition.md) | Fixed |
| [On Windows, a wait with a timeout of 0 misses a poll that is due](bug-windows-wait-misses-due-poll.md) | Fixed |
| [A zeroed first block hides a whole recording](bug-zeroed-first-sector-hides-recording.md) | Fixed |
| [A zeroed sector loses a chunk without an error](bug-zeroed-sector-hides-lost-chunk.md) | Fixed |
