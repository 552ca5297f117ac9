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
- **Test.** `tests/known_issues/cases/site_scope_needs_reference.py`, an expected failure.
