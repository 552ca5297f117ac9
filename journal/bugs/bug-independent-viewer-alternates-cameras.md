# Bug: with independent sites, `viewcast viewer` alternates between cameras during a view change

- **Found by** an independent tester (a model).
- **How it showed.** While the new view waited for a key frame, the output alternated between both old streams: 81 times
  in 3 changes.
- **Cause.** `StreamSelector` ranked by the last view that was sent, which had neither stream.
- **Fix.** It ranks by the view of the instant. `viewcastsrc` shares it.
- **Test.** `independent_viewer_alternates_cameras` and `StreamSelectorTest.RanksByTheViewOfTheInstant`.
