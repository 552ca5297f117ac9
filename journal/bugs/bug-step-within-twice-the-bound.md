# A step of 15 ms under a bound of 12 ms was believed

**Found by** an independent tester (a model): the space clock was outside its stated error.

**Cause.** Only two disjoint readings counted as a step, so the wall clock could jump by twice its bound.

**Fix.** A jump by more than the bound, and by more than 5 ms, is a step. The error then covers both times.

**Cost.** A source that really moves by that much within its bound gets a wider error for at least 10 minutes.

**Test.** `ReferenceTrackerTest.StepBeyondACoarseBoundIsCoveredThoughTheReadingsOverlap`.
