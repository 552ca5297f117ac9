# Two windows with one version after a partition

- **Found by:** An independent tester (a model), by reading. Shown in a unit test, not with real processes.
- **Symptom:** After a partition, two gateways kept ticks 15 ms apart, and each ignored the other's window.
- **Cause:** The side with more rigs keeps its window under the next version, and kept its proposer too. If that
  proposer was on the other side and proposed at that moment, version and proposer were equal.
- **Fix:** The gateway that raises the version becomes the proposer.
- **Test:** `RigWindowTest.AWindowThatIsKeptAfterAPartitionDoesNotTieWithItsProposersNextOne`.
