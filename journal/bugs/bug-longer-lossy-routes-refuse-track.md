# Longer routes with heavy loss refuse a track that fits

- **Found by:** A developer, who ran `StaleLineEstimateTest` with other seeds.
- **Symptom:** Every link loses 30% of its packets, and all become 20 ms longer. With 5 of 20 runs (10 seeds), a track of 1 Mbps on lines of 200 Mbps has
  the state `bandwidth` for 0.4 to 1.6 s, from 2.3 to 3.8 s after that change.
- **Cause:** The longer routes, and not the test's earlier dip of 1 s, as was first assumed. In the traced run the downlink's estimate fell from 5.1 to between
  1.2 and 2.3 Mbps within 1 s of the change, and returned after 5 s. By reading, `DownlinkEstimator` takes the delay for a standing queue and adopts the
  arrival rate, which each `DataHop` lowers for the same reason. After 2 s of that estimate, `DataLineLimit` refuses the track.
- **Fix:** None. A downlink that has truly fallen to 1.2 Mbps shows the same estimate, rate and delay to `DataLineLimit`, and the loss hides the rest. A limit that waited
  5 s would prolong every true overload by 3 s. The estimator's fix for longer routes changed one of the first 12 runs.
- **Test:** `TrackOverloadTest.ExpectedFailureLongerLossyRoutesRefuseATrack`. `StaleLineEstimateTest` still passes only by its seed.
