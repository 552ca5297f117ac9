# The coverage ranker preferred the headset wearer's own body

- **Found by:** An independent tester (a model), as a lead.
- **Symptom:** A dancer who faced a partner 2.5 m away got 4 or 5 of 6 streams from their own studio, the first included.
- **Cause:** Samples are weighted by their solid angle, and the generic body has some a few centimetres from the eye.
- **Fix:** A dancer within 0.25 m of the viewpoint is weighted as if 32 m away. Their cameras still rank when nobody else
  is in view.
- **Failed attempt:** At 8 m they kept 3 ranks, since the partner's later cameras add only redundancy.
- **Test:** `CoverageRankerTest.TheWearersOwnBodyRanksBelowAPartner`.
