# A lower rank that cannot enter drops whole ticks

Found by an independent tester (a model). Rank 1 fell to 4% beside another site's slower camera
(`slower_camera_breaks_fast_stream`), and to 19% beside a site with a coarse reference
(`coarse_site_breaks_healthy_streams`).

**Cause.** Playout skipped the tick whenever an entering frame was not provably later than the last instant. That broke
every chain, and dropped the very frame that the entering stream needed.

**Fix.** A lower rank causes a skip only if it can enter afterwards and no higher rank has a chain. Otherwise it is
refused with `clock_error`. Rank 1 now has all frames in both cases.

**Test.** `FastEntryTest.SlowerCameraCostsAHigherRankNoFrame`,
`CoarseEntryTest.LowerRankThatCannotEnterCostsOnlyItself`.
