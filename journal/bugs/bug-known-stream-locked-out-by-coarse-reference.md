# The top rank never enters beside another site

Found by an independent tester (a model). An inter-coded top rank with an 80 ms reference got no frame while a lower
rank was delivered.

**Cause.** The skipped tick held its key frame, and the lower rank had resumed before the next one.

**Fix.** Instants pause until the top rank's next key frame, for at most two deadlines. For a slower top camera, the
ticks just before each capture are skipped.

**Test.** `CoarseEntryTest.TopRankEntersWithItsNextKeyFrame`, `FastEntryTest.FasterCameraCostsASlowerTopRankNoFrame`.
