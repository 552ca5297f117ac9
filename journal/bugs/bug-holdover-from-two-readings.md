# A holdover extrapolated a false skew

**Found by** an independent tester (a model): two true readings 3 ms apart, and then none, gave verified instants of 122 ms.

**Cause.** The tracker took any slope for the oscillator's skew, up to 2%, with an error of 0.1%.

**Fix.** A skew needs five readings, and one above 1,000 ppm is the source's own movement, and is not used. The published error also
covers the skew's error until the next update, which a converging chronyd had exceeded.

**Tests.** `ReferenceTrackerTest.TwoReadingsGiveNoSkew` and `.SourceThatMovesFasterThanAnOscillatorGivesNoSkew`.
