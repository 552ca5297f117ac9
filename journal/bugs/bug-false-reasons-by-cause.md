# Bug: false reasons and causes of refusals, by cause

**Found by** the fault search. A developer (a model) traced the schedules `rank_order.false_*` with `simulate --timeline`.

## Fixed

| Seed | Symptom and cause | Fix | Test |
| --- | --- | --- | --- |
| 24 | A viewer heard its gateway again after 3.7 s, and repeated the `camera_offline` from before the silence for 39 ms. | That cause replaces the own site's `site_down` only after 250 ms, in which the newest status arrives. | Schedule `viewer_holds_old_offline_status_after_silence` |
| 91000726 | `last_hop_full` replaced `path_too_long`, although no capacity could have met the deadline. | The excess delay outweighs a full last hop, as it did a full uplink. | `StreamStatusTest`; schedule `long_path_outweighs_full_last_hop` |
| 91009869 | A full relay granted a stopped camera's stream, and its price replaced `no_frames` at once. | A first grant without frames must last 1 s to do so. | `StatusReporterTest`; schedule `first_grant_by_full_relay_explains_no_silence` |
| 91004687 | 20 ms of `no_frames` after `site_down` bypassed the hold on prices from before an outage. | The hold counts from the outage's end. | `StatusReporterTest` |
| 93009369 | `uplink_full` stood for 1 s after the source had found the camera offline. The first answer to a standing request, and a camera's `no_frames`, wait for the control budget of a thin uplink. | Each change of a camera's fault is urgent. | `OutboxTest` |

The last two schedules had begun to pass before their fixes, so they are no regression schedules, and those causes are
read from the timeline and the code.

**Failed attempt.** The fix for 91009869 first held back the price behind every cause of `unreachable`. `path_lossy`
then stood for a policed uplink, and the regression schedule `policed_uplink_recovers` failed.

## Open

| Seeds | Cause |
| --- | --- |
| 86000184, 93003994 | A camera dies, and its gateway fails before the viewer's site has its final status. The next gateway calls the camera `joining`, so `bandwidth` stands or returns. The urgent answers above fix neither. |
| 91004104, 91004800, 93008989 | `between_captures`, while the checker finds no faster camera in the scenario. The cameras' histories do have other intervals: 71, 67 and 67 ms at 30 fps, 63 ms twice at 30 fps, and 35 and 32 ms at 15 fps. The checker reads only the configured rates. |
| 93005298, 93009003 | `between_captures` with `sync_scope` site, for a rig that is 1000 ppm slow. [Playout](../../docs/playout.md) documents that status, and the checker ignores drift. |
| 91001028, and 157 of `--lasting` | `path_too_long` states 120 ms for 89 ms, and 130 ms for 37 ms. A line on the route is overloaded in both, so the measured delay probably includes its queue. |
| 93000134 | A copy is granted on a full link, and no frame arrives. The subscription holds `no_frames` for 1.7 s, which outlasts the viewer's `bandwidth`, and the viewer then keeps it for 5 s. |
| 770771 | All links of a site are gone for 2.2 s, from 0.5 s after its uplink recovers. Why is not traced. |
| 93000500, 93003417, 93001467, 93008463 | A capacity, loss ratio or publish delay is misstated. Not traced. |

The checker is unchanged.
