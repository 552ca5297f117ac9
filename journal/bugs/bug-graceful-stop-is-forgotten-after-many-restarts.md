# After many restarts, `air off` named a gateway that had stopped gracefully

Found by an independent tester (a model). A lone gateway restarted at a new port 38 times, each time after SIGTERM, while
its peer kept running. From the 18th restart, `air off` exited with 3 and named `previous-gateway-0` in 20 of 21 rounds.

**Cause.** A gateway keeps 32 records of each site's processes. A full table discarded the processes that were not yet
replaced first, and so the stop that the current process had just announced.

**Fix.** That record now outlasts the other stopped ones. A process that may still run is discarded last, as before.

**Test.** `ContactTest.AnAnnouncedStopCountsAfterMoreProcessesThanASiteHasRecords`.
