# `plan --spectators` recommended more edges than a space can have

- **Found by:** An independent tester (a model).
- **Symptom:** 250,000 spectators "need 85 edges", and `bundle` refuses more than 64.
- **Cause:** Only the space file's reader knew the limit.
- **Fix:** Both use `kMaxSpaceEdgeCount`. `plan` fails beyond it, and says whether the edges need more cores or a faster uplink.
- **Tests:** `Regression.operation.plan_recommends_too_many_edges`, an expected failure until this fix, and
  `AudiencePlanTest.RefusesMoreEdgesThanASpaceCanHave`.
