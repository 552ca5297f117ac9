# One delay spike yields the viewers' line to a download for 30 s

- **Found by:** An independent tester (a model).
- **Symptom:** Two viewers of 1 Mbps share a line of 10 Mbps with a TCP download and a queue of 50 ms. The delay is
  350 ms for one second. A viewer then had gaps of 5.5 to 32 s, or got at most 124 of 360 frames, in 9 of 9 runs. Before
  the fix of bug-long-shared-queue-blanks-viewers.md, none of 8 runs had that. One run of release 0.3.0 had it too.
- **Cause:** `SharedHopLimiter::detect_shared_queue` suspends the competition for 30 s after one sample of each path
  exceeds the deadline. The download's queue is far below the deadline again, but counts as the paths' own overload.
- **Fix:** Only a queue that has grown past the deadline suspends the competition. A rise of over a sixth of the deadline
  between two samples is a step, and no growth. The fix of bug-download-blanks-viewer.md ends a wrong suspension.
- **Failed attempts:** Subtracting the largest step from the delay cost 14% of the frames of four viewers in their own
  queue of 350 ms. Limits of a half and a quarter of the deadline missed spikes of 125 ms on a queue of 250 ms.
- **Cost:** See bug-long-shared-queue-blanks-viewers.md.
- **Tests:** `LastHopTest.ADelaySpikeDoesNotSuspendTheCompetitionWithADownload` and
  `delay_spike_yields_line_to_download`.
