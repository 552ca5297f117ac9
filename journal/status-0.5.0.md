# Status of 0.5.0

No issue is resolved. Verdicts are model-labelled. [redesign-notes-0.5.0.md](redesign-notes-0.5.0.md) lists the changed
tests, the external scripts that need a setting, and text that README.md and docs/protocol.md still lack.

## `.ci/run` fails
- `faults`: seed 61 (`clock_error` states its "unknown" value of 60 s), 282 (quality) and 324 (recovery).
- `address`: `round_delays` in peer_clock.cpp rounds an infinite delay after a pause; five tests.
- `platforms`: not traced.
- `tests`: no complete run on the merged code. `render_loop_loses_cue_after_gap`,
  `replay_freezes_when_cameras_start_together` and `expired_guest_reads_reconnecting` failed earlier.
- On b51a5709, `build`, `python`, `web`, `gstreamer` and `tidy` passed, and `unit` but for one patch, since repaired.
  `thread` and `fuzz` last passed on 0e99dcf4.

## Issue 40
| Part | State | Independent test |
| --- | --- | --- |
| Wire version 3, modules, unit tier | Merged; the tier takes 54 s. Privacy keeps its code for mixed releases | Version message only |
| Clocks | Merged. Simulated `studio_day`: 0.698 against 0.697; without a source 0.365 against 0.64 | Read only. `ReasonCheck` and `RecoveryCheck::is_unprovable` are loosened too far |
| Pipes | Merged; no real device was used | Done. The `*held_pipe*` replacement is less strict |
| Privacy | **Not merged**: privacy-redesign.patch, on 240876a8, conflicts in data_sender.*. It lets `restart_ends_isolation` leak 75 frames, and fixes rows 2 and 7 in part. Field finds 1, 2, 6, 16 and 17 wait for it | Read only |
| Recording | Merged | Partial (check-recording.md). Its two fixes of a false exit code 0 have only unit tests |
| Tracks | Merged. **A remote reliable subscription stalls after an off period**, probably because no publisher sets `is_private`. The loss on 170 ms links was not reproduced | None |
| Revocation, proxies | Merged; part of row 53 remains | Done |
| Reasons | Merged. `untold_absence_count` was 0 in the simulator, on its first version. Rows 24, 60, 67, 69 and X10 changed only in wording; X11 is open | None |
| Uplink limit | 1.2 of 2 Mbps in five runs | None |
| 100 outside viewers | The other studio gets 0.70 to 1.00 of its frames, against 0.13, on shared cores. The audience got 0.39 against 0.59 in two unpinned runs | None |
| Dashboard 1 to 8, Viewer 4 and 5 | Merged; Dashboard 1 in part | None |
| Hang after `fork` | Not reproduced in 8,308 forks on two busy cores | |

| Must or target | Figure |
| --- | --- |
| Every W and L row, with a test that fails on a8ae903b | Missed |
| 10,000 schedules without a false reason or safety violation | Missed: 22 and 1 (seed 52009616, `invariant.unbounded_queue`), from seed 52000000, before the last merges |
| A non-author for each redesign | Missed; see above |
| `studio_day` on the testbed | Not run |
| 3,000 lines fewer | Not reached: clocks lost about 900 and pipes 157; tracks and revocation grew |

## Issue 43
Foreground extraction is in C, C++, Python and C#, at 1.2 ms a frame. **One learned image with a person erases later
dancers.** Ignoring readings in front of each pixel's lower quartile fixed that (99% kept), but raised the specks in empty
frames from at most 166 to 1,116 pixels, and is not merged. Next, apply it only to images with many such readings.

The wavelet coder exists, but no payload uses it. [embedded-codec.md](embedded-codec.md) has the figures: size and quality
meet the Musts without the container, and only on the footage that the prototype was tuned to. Decoding takes 0.58 to 0.93
of the prototype's time natively and 0.50 to 0.82 in Chromium, against 0.7. The other parts are not started.

## Issues 41, 42, 44, 45 and 46
Not started, except that `export` uses the index.
