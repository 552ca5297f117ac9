# Bug: a viewer stays blank after another site's outage has ended

- **Found by** an independent tester (a model). It is open.
- **Promise.** Only the least useful streams degrade, and a viewer without a remote stream outbids those that have one.
- **Trigger.** The uplink of a carries one stream. One viewer ranks a/1, and two rank a/0, c/0 and c/1. The gateway of c
  is down for 6 s. No view changes afterwards.
- **Expected and actual.** The first viewer should get a/1 again when c returns. It got no frame in 4 of 4 runs, the
  longest for 45 s, while the others had three streams each. Without the outage it got 150 of 150 frames.
- **Cause.** The outage raises the two viewers' blank cost to its limit, and with constant views it never falls. Since
  aadecaba, `find_essential_stream` in `src/core/forest/local_demand.cpp` keeps that cost beside two granted streams in
  small spaces too. The blank viewer has the same limit, so it cannot outbid them.
- **Earlier versions.** It is a regression: f4d88873 recovered in 3 of 3 runs. In one run of 0.3.0, the first viewer had
  no steady a/1 even before the outage.
- **Test.** The case `ended_outage_leaves_viewer_blank`.

**Since fixed** in spaces of up to 17 sites: a viewer with two granted streams again keeps no raised bid. Raising higher
ranks only during a blank was tried first, and failed 3 of 3 runs. Larger spaces keep a bid raised up to four times.
