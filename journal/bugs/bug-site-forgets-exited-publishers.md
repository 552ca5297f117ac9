# A reliable subscriber gets neither messages nor a gap for a publisher that its site has forgotten

- **Found by:** A developer, by reading; reproduced by an independent tester (a model).
- **Promise:** A subscriber learns of every message that it misses (docs/tracks.md).
- **Symptom:** A publisher sends a cue and exits during a partition. The other site never learns of it if all gateways of the
  publisher's site restart, or if 32 more publishers of the track exit. A page's command is lost likewise, although it was
  confirmed, if the site's only gateway crashes.
- **Cause:** Only the gateways' memory holds the ended epochs and their messages, and the catalog lists 32 of a track.
- **Fix:** Open. It needs epochs that are stored on disk, and a gap event for an unknown number of messages.
- **Test:** `site_restart_hides_exited_publisher`, `many_exited_publishers_hide_first_ones` and
  `only_gateway_loses_confirmed_page_command`, which are expected to fail.
