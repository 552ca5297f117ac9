# What the schedules with low quality or a false `uplink_full` wait for (open)

Found by the fault search. A developer (a model) read the viewers' statuses in the last 2 s of each `liveness.quality_*`
schedule that still failed. No fix was tried. The tests are the expected failures in `tests/known_issues/schedules`.

| Standing refusal | Seeds |
| --- | --- |
| `clock_error`, at sites with no time source or a coarse one | 47002428, 47009446, 91003700, 91004574, 91006214 |
| `uplink_full`, on an uplink that barely fits 2 or 3 copies | 790, 91003859 |
| `keyframe`, for layers with key-frame intervals of 30 and 5 | 91000129 |
| `path_lossy`, on a link that still loses 36% | 753 |

A false `uplink_full` has several causes:

- 91002100 and 91004644: a Wi-Fi viewer with over 10 ms of aggregation is refused a local stream. By reading, it lacks
  `LanEvidence`, counts as outside and is charged to the uplink. Round trips cannot tell it from an outside viewer.
- 91008893: the uplink returns from 0.6 to 26.9 Mbps at 5 s, and its estimate stays at 0.5 Mbps until 14 s. The cause
  is not confirmed; the symptom is that of `idle_line_reported_full`.
