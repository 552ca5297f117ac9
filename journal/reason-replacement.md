# When one refusal replaces another

## The problem

Of 38 failures in 10,000 fault schedules, 19 were false or alternating reasons. The viewer had five hold times, each added for one seed.
They let `bandwidth` outlast the viewer's own gateway by 2.5 s, and still let it alternate with `unreachable` within 50 ms.

## The design

A reason must end within 2 s of becoming false, and must not change twice in 5 s of steady conditions. Both can hold because the
reasons that make another one false do not occur in steady conditions.

| class | members | rule |
| --- | --- | --- |
| Outage | `offline`, `site_down` | Replaces any reason at once |
| Excess delay | The publish delay and the fastest path exceed the deadline without any margin | The same. The gateway states it in a new field, because `path_too_long` with margins comes and goes |
| Marginal | All others but `keyframe` | One replaces another at most every 5 s |

The first version held a marginal reason for 5 s without exception. It kept `uplink_full` for 2.5 s beside frames that arrived in time
(seed 83000528). Such frames now end it after 1 s. That allows two changes in 5 s, so `unsynchronized` yields to `bandwidth` only after 5 s
without a missed window.

## False causes, by kind

| stated | truth | fix |
| --- | --- | --- |
| `bandwidth` with `no_frames` | No price was known at all | The viewer reports `unreachable`, and the checker rejects the pair |
| `no_frames` | Frames arrive, but the viewer's estimates put frames a period apart into one tick | `clock_error` |
| `no_frames` | Frames arrive after their instant, whose deadline counts from an earlier capture | `late_frames` |
| `no_frames` | Undecodable frames were always queued, and a queued frame postponed every new reason | `keyframe` |
| `no_frames` | The parent drops each frame behind its other copies of the tick | `uplink_full`, from the used share in its quote |
| `path_lossy`, 1% | A few packets that an outage or a full queue had dropped | The threshold is 5%, as on the dashboard |
| `path_too_long` | References of 50 ms take the time, and falsify the measured delay | `clock_error`, or the proven part of the delay |
| `path_too_long`, 33 ms too high | A figure was repeated until it changed by an eighth | 4 ms |
| `phase_gap` of 0.5 ms | A large clock error | `clock_error` |
| `slow_camera` | The camera's process had been suspended | The publisher subtracts that time |
| `between_captures` | One pause or step in phase changed the measured period | A new period needs two intervals that agree |
| `offline` | A rig's pipeline was filling, in which time its application learns nothing | A camera without ticks counts as capturing for 10 s. A stopped application that stays connected is `offline` that much later |

## The checker

Its margins now follow from the resolution of each measurement: a factor of 1.5 on capacity (was 2), 24 ms on a path and 16 ms on a
camera (both were 30), and a factor of 2 on loss (was 4). The allowance for `offline` during long pipelines is gone. `bandwidth` may
still stand until the first frame leaves a pipeline of 1 s or more, since no process can know its length before.

Six of its rules rejected true statuses, and were corrected: loss behind a full policer; a fault of the busiest gateway at a site that
was already down; a grant for a frame captured before its camera slowed down; a grant within the tolerance for asymmetry; the
error of a reference that had really stepped; and a lower
bound on a frame's age that used the largest recent publish delay.

## Results

Each batch has fresh seeds. Other parts changed between the batches too, and the later ones have the stricter checker.

| first seed | state | schedules | failures | of a reason or cause |
| --- | --- | --- | --- | --- |
| 81000000 | Before | 5,000 | 25 | 17 |
| 82000000 | The replacement rules and the [route withdrawals](route-withdrawal.md) | 5,000 | 10 | 5 |
| 85000000 | The stricter checker | 6,000 | 13 | 4 |
| 86000000 | All of the table above | 6,000 | 13 | 6 |

Three kinds remain:

- A capacity estimate stays low for over 5 s after a fault, so that an idle line is "full".
- A camera dies, and its site's gateways fail before they report it `offline`. A refusal for bandwidth then outlasts the 2 s (seed
  86000184). Delaying the evidence of a mere attempt by 1 s fixed one of that seed's two viewers. The source would have to tell every
  requester, in its catalog, that the camera is silent.
- A site without a time source defers a session over a slow link for up to 5 s, and the sites behind it are `site_down` (seed 82004089).
