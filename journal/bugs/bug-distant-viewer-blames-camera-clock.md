# Bug: distant viewer blames camera clock

- **Found by** an independent tester (a model), on 0.4.0. 0.3.0 has it too.
- **Trigger.** A native viewer is 130 ms from its gateway, and ranks a stream of a site 50 ms from that gateway. Both
  sites have references of 1 ms.
- **How it showed.** The frames arrived after about 180 ms of a 300 ms deadline, and none was delivered. The refusal said
  "the capture times of b are uncertain by 132 ms; it needs a better time reference". No reference at b would help.
- **Cause.** A viewer knows its gateway's clock only to the one-way delay, so the round trip counts against the
  deadline. `StatusReporter::diagnose_delay` attributed that error to the stream's site.
- **Fix.** The last hop's error counts as delay, so the cause is `late_frames`, with the limit that remains.
  docs/time.md states the rule. The frames stay undelivered: the packets allow 260 ms for the way to the viewer, so an
  age of 310 ms cannot be excluded without a reference at the viewer.
- **Test.** `PlayoutTest.NamesNoSitesClockForTheErrorOfALongLastHop`, which failed before the fix. It replaces the
  real-process case, which also passes with the fix.
- **Cost.** None.
