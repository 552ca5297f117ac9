# Bug: outdated refusal causes

**Found by** the fault search, on 0.3.0. Each fixed schedule failed before its fix, and is in
`tests/lab/fault_search/regressions/`.

| Seed | Symptom and cause | Fix | Schedule |
| --- | --- | --- | --- |
| 91008373 | A stream that was ranked again after 8 s was refused with the `phase_gap` of its last instant. | A stream that leaves all views forgets that failure. | `reranked_stream_forgets_its_phase_gap` |
| 47008188 | `slow_camera` stood 1 s after the gateway had withdrawn it. | It ends with the gateway's statement, as `site_down` does. | `withdrawn_slow_camera_cause_ends` |
| 91006048 | A gateway resumed after a pause, and repeated an `offline` that was 2.6 s old. | A frame captured within the camera timeout disproves `camera_offline`. | `resumed_gateway_repeats_an_old_offline_status` |

`StatusReporterTest` also covers the last two. A true `camera_offline` is never sent sooner, so the third fix delays none.

These stay open, without an attempt:

- **91004104 and 91004800.** A camera whose phase changes captures two or three frames at twice its period, and its
  gateway takes that for its rate. A viewer that has just joined cannot contradict it, and says `between_captures` for
  about 40 ms. `TrackMeter` would have to confirm a longer period for a second, as viewers do.
- **91005384.** The stream's relay loses it as `path_too_long`, and it stays refused as `no_frames` to the end. The 5 s
  interval moves that change of reason into the time in which the checker expects none.
- **91001028.** A path of 89 ms is stated as 120 ms while its link is slowed to 0.69 Mbps. Not traced.

[Later traces and fixes](bug-false-reasons-by-cause.md).
