# One gateway's restart gave reliable subscribers a gap for a message that never existed

- **Found by:** `search-faults --tracks`, with the seeds 78001926 and 78009610. The [fix of the power cut](bug-long-outage-or-power-cut-hides-last-messages.md) had caused it.
- **Symptom:** A gateway restarted just as a publisher exited. Subscribers had every message, and got a placeholder's gap, although the
  sibling ran throughout and knew the last sequence number.
- **Cause:** The restarted gateway concluded from 3 s on its clock that no sibling knew the end. With 78001926 it was paused for those 3 s.
  With 78009610 the sibling still listed the epoch as running, which lasts up to 3 s after a publisher's silent exit.
- **Fix:** The 3 s count only while the process runs, and while no live sibling lists the epoch as running.
- **Cost:** After a true power cut of a site with several gateways, the placeholder can come up to 1 s later, by reading.
- **Tests:** The stored schedules `pause_after_restart_invents_track_gap` and `restart_before_sibling_ends_epoch`.
- **The checker** took any first gap [1, 2) for the placeholder, so a true one failed seed 78002732. It now compares the gap's epoch with the
  publisher's. A true gap is thus checked like any other, and a gap of a foreign epoch fails unless it is the one permitted placeholder.
  The schedule is stored as `true_gap_of_first_track_message`.

## Open

- **The gap of a power cut can be false.** Two runs that differ in one last message leave the same disks. Only a write before each message is
  forwarded would separate them, and that delays live audio by the disk's latency. For the same reason, a crash during the write that
  follows a silence hides that message. The tests are `ExpectedFailureAPowerCutYieldsAGapAlthoughNoMessageIsLost` and
  `ExpectedFailureACrashDuringTheWriteAfterASilenceHidesItsMessage`.
- **The gap can follow the successor's first messages,** and `complete_time_us` passes it meanwhile. An independent tester (a model) found that on real
  processes with two gateways: 133 to 146 messages preceded it. The catalog cannot state that an end is undecided. Withholding the successor
  for the 3 s would cost live subscribers those messages, and was not built. The test is `ExpectedFailureAnEarlySuccessorOvertakesTheGapOfAPowerCut`.
