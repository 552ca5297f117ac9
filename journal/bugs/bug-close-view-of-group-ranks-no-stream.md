# Bug: a close view of one of many dancers ranks no stream

- **Found by** an independent tester (a model).
- **How it showed.** With 16 dancers in a studio, a picture of 0.5 rad that showed one dancer's head from 1 m had an
  empty ranking for 2 of the 16. With 20 dancers, so did the 4 that the model leaves out, even at 0.8 rad from 0.7 m.
  The viewer gets neither a frame nor a refusal.
- **Cause.** A site's dancers share one set of samples, of which none may lie in the picture. A site with no weight gets
  no rank, although a dancer's bounding sphere is in view.
- **Fix.** If no camera of a site in view has a gain, the nearest of all its dancers in the picture gets all samples. If the
  picture lies even between those, and its centre is on her trunk or head, her whole near side is weighted.
- **Test.** `close_view_of_group_ranks_no_stream` and `CoverageRankerTest.RanksACloseOrNarrowViewOfEachDancerOfAGroup`.
