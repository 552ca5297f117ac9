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
- **Fix, for the uplink.** A second `DataLinkLimiter` compares the copies on all links with the uplink's estimate. At
  1 Mbps in the simulator, the track is `bandwidth` after 3 to 5 s, the stream returns, and the track follows 1 s after the
  uplink recovers.
- **Partial fix, for the downlink.** `DataDownlinkLimiter` limits the subscriptions once the tracks lose packets after all
  repair and exceed 75% of the downlink's estimate. That estimate rises by itself when the line is not full, so the site
  retries about every 7 s, and overfills the line for about 2 s. The case still shows the bug in 4 of 4 runs on an
  overloaded machine, now with 63 to 115 of 150 frames.
- **Against false refusals,** both limits need every link's round trip to be 10 ms above its minimum. In 200 random
  schedules of short rate drops, outages, stalls, crashes, longer routes, jitter and up to 40% loss, 5 had a refusal of at
  most 2.1 s, none of them under a new limit: they come from a single link's limit. On an older base, 7 had one, against
  6 without the fix; the additional one lasted 0.4 s and was not explained.
- **Still open.** The retries. Nothing is shed on a line whose estimate does not fall (a downlink with a queue of 20 ms,
  an uplink without frames) or that has no queue. An uplink with a queue of 200 ms was limited for only 2 s. By reading,
  the uplink's limit is also disabled once every route has become longer, until a session restarts.
- **Traces of three later runs** show that the estimate also falls late: it stayed at the configured 400 Mbps through 4 to
  6 s in which up to 60% of the track's packets were lost. In one run the standby then took over with that estimate. A
  backoff alone would therefore not pass the case.
- **Failed attempts.**
  - Without the test for a queue, a rate drop of 1 s with 30% random loss refused a track that fitted.
  - The smoothed round trip less the base delays shows no queue: the base absorbs a standing queue within 2 s.
  - Unless the uplink's queue and excess must begin together, longer routes and a stale estimate refused a track.
  - A backoff between retries was not built, since it would refuse a track on a line that has recovered. Ending the
    retries needs a downlink estimate that rises only by measurement.
- **Tests:** `TrackOverloadTest`, with `StaleLineEstimateTest` as the control, and `tracks_overfill_fallen_downlink`.
