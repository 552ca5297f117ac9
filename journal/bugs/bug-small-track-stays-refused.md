# A small track that fits stays refused on a fallen uplink

- **Found by:** An independent tester (a model).
- **Symptom:** An uplink with two tracks of 0.8 Mbps and a voice of 128 kbit/s fell to 3 Mbps. The voice stayed
  `bandwidth` in 2 of 6 runs, and in 2 of 6 simulated seeds.
- **Cause:** `DataAllocator` admitted a large track first, which left too little of the limit for the voice. Sorting by
  size [alone](bug-downlink-limit-interrupts-small-track.md) does not suffice: a site does not subscribe to a refused
  track, and `can_admit` offered the voice only the rate that the large track left.
- **Fix:** Under a measured limit, the smallest tracks come first, and `can_admit` counts the rate of the tracks that a
  subscription would displace. The voice then lost nothing in 18 simulated runs.
- **Cost:** A large track that fits only without the small one is refused instead.
- **Tests:** `DataAllocatorTest`, `TrackOverloadTest.ASmallTrackDisplacesALargeOneOnAFallenUplink`, and
  `small_track_stays_refused`.
