# A wrong clock step was adopted, and a leap second was not

Also `space-clock-wrong-after-leap-second`.

**Found by** independent testers (models). A step of 60 ms was adopted after 10 minutes against two other sites. After a leap
second, the space clock was 1 s off for 10 minutes and stated 1.6 ms.

**Cause.** The holdover ended by its timer alone, and sites that held the same earlier time corroborated each other. By reading, a
wrong step of half the routes' asymmetry was adopted at once, because packets made it look right.

**Fix.** Plausible packets now only widen the error to both times. `docs/time.md` lists what ends a step. Reports carry the size of
the source's step. Sites that share one first cover both times and accept it 1.5 s later, so their intervals always overlap.

**Cost.** The correction of a reference that was wrong from the start, by less than the shortest delay, costs streams for 10 minutes.
After that the packets decide, which asymmetric routes can mislead. Never deciding would lock out every site whose clock was once corrected.

**Tests.** `ReferenceTrackerTest.UnconfirmedStepIsNeverAccepted`, `ReferenceTimeTest.WrongStepThatMatchesTheAsymmetryBreaksNoPromise`,
`ReferenceStepTest.LeapSecondIsAccepted` and `.StepThatOneSiteNeitherSharesNorWouldNoticeIsNotAccepted`.
