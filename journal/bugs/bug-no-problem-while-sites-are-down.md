# Bug: no problem while sites are down

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Site b dies and is reported. Then site c dies too.
- **How it showed.** The test expected a problem in every status; got a status without one.
- **Cause,** by reading. `diagnosis.cpp` replaces the `site_down` problems by `site_isolated`, and they end before that
  one is confirmed (`space_monitor.cpp`).
- **Fix.** A confirmed `site_down` lasts through the isolation, and a site that is still absent when the isolation ends
  is confirmed at once.
- **Test.** `SpaceMonitor.ListsAFaultThroughoutTheOverlappingOutagesOfBothOtherSites`.
