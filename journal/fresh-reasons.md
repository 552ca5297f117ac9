# Reasons state fresh observations

## The problem

Hold times and a rule of 5 s between changes kept a reason after its evidence had gone. A higher rank could also be absent
from an instant without a status, 125 to 149 times in a simulated `studio_day`.

## The choice

A new observation replaces the last at once, and expires 1 s after its last renewal. A dropped frame has the transient cause
`frame_missing`. A capacity cause is stated only while the source's catalog says that its gateway receives the camera's frames.

| `studio_day`, simulated, seeds 1 to 4 | 0.4.0 | this change alone |
| --- | --- | --- |
| `view_quality` | 0.6425, 0.6427, 0.6458, 0.6424 | 0.6485, 0.6396, 0.6446, 0.6431 |
| `untold_absence_count` | 149, 131, 137, 125 | 0 |
| status changes per viewer-minute | 0.2 to 0.9 | 7.7 to 13.7 |

## What failed

- Ending `bandwidth` as soon as the gateway withdrew it put `no_frames` between a refusal and its grant.
- The first snapshot omitted the catalog's new field, so a standby that took over stated `no_frames` for a full uplink.
- Letting every observation replace the Forest's `no_frames` at once changed the auction: 4 of 800 random spaces did not come to
  rest in 6 s, against 2 before, and one was a seed of the test. The rule now applies only before a track's first frame.

[false-reasons.md](false-reasons.md) traces the false reasons that remained.
