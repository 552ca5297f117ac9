# Bug: `viewcastsrc` flickers to a lower rank

- **Found by** an independent tester (a model). It was not tried on 0.3.0.
- **Trigger.** Rank 1 has 14.5 fps in a 15 fps space, and rank 2 is at another site. `viewer --sync-scope site` has it too,
  also if either sensor has 16 fps. There is no fault.
- **How it showed.** In 3 of 3 runs, 12 s of output had 5 or 6 pictures of the other studio. A library viewer got every
  frame of rank 1, and yet was told `no_frames`.
- **Cause** (by reading). `PlayoutSettings::is_slower` is false so near the space's rate, so a tick without a capture is
  not `between_captures`. Nor is the absence that `Synchronizer::move_boundary_to_largest_gap` causes. `StreamSelector`
  stays with its stream only for that cause.
- **Fix.** `StreamSelector` also stays with a granted stream that an instant omits. Once a stream has used the absences
  that promise 2 allows, an instant between two of its frames refuses it with `between_captures`, not `no_frames`.
- **Failed attempt.** That refusal applies only with sync scope `site`. In both scopes, the schedule
  `liveness.quality_91008429` had a false `between_captures` among cameras of equal rates.
- **Still open.** Without time references, a 16 fps sensor above a 30 fps one fails 6 of the sweep's 42 timings, against
  36 before. The cause is unknown.
- **Test.** `source_flickers_to_lower_rank`, and
  `MixedRateSweepTest.ATopRankNearTheSpacesRateIsRefusedOnlyBetweenCaptures` and
  `StreamSelectorTest.StaysWithAnAbsentTopRankUntilItIsUndecodableOrUnranked`.
