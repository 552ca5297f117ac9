# A download on a shared line blanks a viewer

- **Found by:** An independent tester (a model).
- **Symptom:** Two viewers of 1 Mbps share a line of 10 Mbps with a queue of 150 ms. A TCP download (Reno) starts. In 9 of
  10 runs, two of them of release 0.3.0, at least one viewer was refused with `last_hop_full` until the run ended, 25 to
  50 s later. For the other viewers the same stream passed that queue in time. With a queue of 50 ms, gaps of seconds occur
  at times.
- **Cause:** In a shared queue, a path's delivery rate is about its own sending rate. The response to an overload sets
  the estimate just below it, so a viewer of one stream is refused. Only the drain and refill tests recognize responsive
  traffic, and both need frames. No probe raises an estimate while a queue stands.
- **Fix:** A measured path without frames competes once a varying queue below the deadline has stood for 1 s, or for 3 s
  during a suspension. Its estimate then rises by 10% every 0.6 s. In 64 simulated runs of two viewers with four streams
  each, the longest gap fell from 17.5 to 2.5 s on average.
- **Failed attempts:** Ending a suspension after 1 or 2 s cost 16% of the frames of four viewers in their own queue of
  1,000 ms. A threshold on `get_min_queue_delay` missed a real queue of 50 ms: it subtracts a serialization time of 15 ms
  at the low estimate.
- **Cost:** On a line that is slower than one stream and carries a download, the viewer is admitted and refused again
  about three times a minute.
- **Tests:** `LastHopTest.ARefusedViewerCompetesWithADownload` and `download_blanks_viewer`.
