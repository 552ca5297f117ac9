# A reliable subscriber got neither messages nor a gap for a publisher that its site had forgotten

- **Found by:** A developer, by reading; reproduced by an independent tester (a model).
- **Promise:** A subscriber learns of every message that it misses (docs/tracks.md).
- **Symptom:** A publisher sent a cue and exited during a partition. The other site never learned of it if all gateways of the
  publisher's site restarted, or if 32 more publishers of the track exited. A page's command was lost likewise, although it was
  confirmed, if the site's only gateway crashed. `record` with a wildcard exited with 0.
- **Cause:** Only the gateways' memory held the ended epochs, and the catalog lists 32 of a track.
- **Fix:** Each gateway stores its epochs' last sequence numbers, and confirms a page's command after that write. The epochs
  beyond the catalog's limit become one merged epoch. Both yield a gap: [reliable-tracks.md](../reliable-tracks.md#forgotten-epochs)
  has the design.
- **Cost:** One small synchronized write a second while a track has messages, and one for each exit and each page command. A page's
  confirmation waits for its write, for at most 1 s.
- **Tests:** `site_restart_hides_exited_publisher`, `many_exited_publishers_hide_first_ones`,
  `only_gateway_loses_confirmed_page_command`, `wildcard_recording_misses_restarted_site`,
  `ARestartedSiteReportsTheMessagesOfAnExitedPublisherInAGap`, `EachOutageYieldsOneGapForThePublishersThatHaveLeftTheCatalog` and
  `ACommandIsConfirmedOnceTheDiskHasItsSequenceNumberOrHasStalled`.
- **Later:** [Long outages and power cuts](bug-long-outage-or-power-cut-hides-last-messages.md) yield a gap too.
