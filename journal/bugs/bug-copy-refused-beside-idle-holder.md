# A copy stays refused beside a parent that has room for it

- **Found by** developers (models): `HostModelTest.FullUplinksLoseUnderThreePoints*` failed on other seeds.
- **Symptom.** Four uplinks carry exactly twelve copies. The source sent five of its six, and one site lacked rank 4.
- **Cause.** A parent gives up part of its headroom for a request that has nearly fitted for 1 s. The refused site's
  request stood at the parent with the lowest price, so the source never saw it.
- **Fix.** A request stands at a parent whose quote shows that it nearly fits, before any other that has the track.
- **Result.** With scheduling jitter, none of 100 seeds is below 0.97. Without jitter, 2 of 60 still are. There the idle
  uplink lacks the refused track, and another copy would have to move to it first, which the damping of the first
  second's changes prevents for the rest of the 8 s.
- **Test.** `AdmissionTest.ARequestStandsAtTheParentWhereItNearlyFits`.
