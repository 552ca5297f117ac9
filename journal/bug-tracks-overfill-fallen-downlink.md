# Tracks keep overfilling a line that has become slower

- **Found by:** An independent tester (a model).
- **Symptom:** 15 to 25 s after a downlink fell to 1.2 Mbps, a track was `available` while 2 or 3 of 490 messages
  arrived, and a stream of 0.24 Mbps got 1 or 40 of 150 frames. In a third run the track had been refused by then. An
  uplink that fell to 1 Mbps left a viewer blank for all of the 39 s that were recorded.
- **Trigger:** A line falls below its configured rate and the tracks' copies, in a space with relays. With two sites it
  showed in 1 of 5 runs at 1.7 Mbps.
- **Cause, by reading and from the status:** `DataLinkLimiter` compares one link's tracks with that link's estimate, but
  the fastest and the backup route share the line. Links that lost 40% had estimates of 6.5 and 198 Mbps on a line of
  2.2 Mbps. A limited link moves the track to the next relay, over the same line. `DataDownlink` and
  `get_reserved_data_rate` use only the configured rates.
- **Open.** No fix was tried.
- **Test:** `tracks_overfill_fallen_downlink`.
