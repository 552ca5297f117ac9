# The space clock exceeded its stated error after an NTP route change

**Found by** a developer (a model), on real processes: after the routes to the NTP server had swapped their delays, the space clock
was wrong by 16.3 ms and stated 15.2 ms.

**Cause.** chronyd's dispersion includes one standard deviation of its fit, which overshoots after such a change. The replies of 270
instances of chronyd 4.3 were recorded beside the true time, with polls every 0.25 to 4 s, route changes and outages of the server.
833 of 348,700 were outside their bound, by up to 6 ms, and by up to 82 ms if the server then failed.

The tracker had a second mistake. It took the slope of a slewing source for the oscillator's skew. If chronyd stopped within seconds
of a route change, the holdover left its bound within 30 s, and by up to 144 ms after 500 s.

**Fix.** The error adds twice the dispersion or twice chronyd's RMS offset, whichever is less. No recorded reply is outside that bound,
which was [later narrowed](bug-corrected-offset-triples-chrony-error.md).
A holdover also covers the finest recent skew, and adds its two uncertainties
instead of taking the larger. The wider readings are often skipped for a holdover, so the first one after them counts as a step only
if the two intervals are disjoint.

**Failed attempts.** Adding the drift at the residual frequency left 438 replies outside. Tripling the dispersion at all times would
also triple the server's own share of it.

**Cost.** At the median, 0.04 ms of error on steady routes and 0.3 ms over all recordings. A holdover's error grows about 20% faster.

**Open.** The bound is statistical. In 160 further recordings, made after the formula was chosen, 1,286 of 226,111 replies were outside
the old bound, and 124 outside the new one. All 124 are of one outage of the server, 3.5 s after a route change. chronyd had adopted a
frequency that was 83 ppm wrong and stated 13 ppm, so its time left the bound after 12 s, and by 1.2 ms after 40 s. An oscillator that has
really changed its rate gives the same replies. Apart from that outage, 83 of the 574,811 readings would start a holdover that leaves its
bound within 500 s.

**Tests.** `ChronyProtocolTest.ErrorCoversTheOvershootAfterARouteChange`, `ReferenceTrackerTest.HoldoverAfterASlewOfTheSourceIsTrue` and
`.SourceThatMovesWhileItIsCoarseHasNotStepped`. `ChronyProtocolTest.ExpectedFailure*` shows the open part.
