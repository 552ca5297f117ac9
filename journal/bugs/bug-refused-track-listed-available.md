# A track that a fallen uplink does not hold is listed as available

- **Found by:** An independent tester (a model), who tested the [uplink's limit](bug-tracks-overfill-fallen-downlink.md).
- **Symptom:** On an uplink that fell to 1 Mbps, two of three tracks of 128 kbit/s delivered nothing for 8 s, and 78 to 84
  of 160 listings called them `available`. It showed in 3 of 3 runs, and in none of 3 before that limit existed.
- **Cause:** `DataAllocator::can_admit` accepts every local track without a subscription, since all of them used to fit
  the uplink's share. Each site subscribes, is refused, unsubscribes, and gets the offer again.
- **Fix:** Compare such a track with what the other local tracks' first subscriptions leave. The case then
  passed in 3 of 3 runs.
- **Test:** `refused_track_listed_available`.
