# Bug: site scope needs reference

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Three sites, 60 ms apart, have triggered cameras and an unsynchronized chronyd. The viewer's sync_scope
  is site.
- **How it showed.** The test expected 135 of 150 frames of each of ['a/0', 'b/0', 'c/0']; got [150, 0, 150], with
  {'a/0': 'granted', 'b/0': 'unreachable/clock_error', 'c/0': 'granted'}.
- **Cause,** by reading. `playout_settings.h` still requires a proof of 33 ms plus a period between sites.
- **Fix.** None. Using the packet estimate between sites where a reference is missing delivered every studio, but
  `DeliveryGateTest.ArbitraryProposalsKeepEveryPromise` then found an instant of 100.6 ms against the promised 99.7. That
  was removed. Setting `time.source = "none"` gets the same delivery, with instants marked as unverified.
- **Why no complete fix exists.** The scope also promises that an instant spans at most one period plus 33 ms, and sites with a time source
  deliver only what is proved. Without readings, packets bound the offset between two sites only to their one-way delay. Beyond 100 ms at
  15 fps, one of the two promises must fail, and refusing keeps the answers right. Below that, the bound of the two sites' own session would
  suffice, but viewers get only their own gateway's bounds. Relaying every pair's bound was not built.
- **Test.** `tests/known_issues/cases/site_scope_needs_reference.py`, an expected failure.
