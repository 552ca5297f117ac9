# Black-box audit of the promises

The testbed, its checker and the fault search were written beside the product, and share its assumptions. The audit
(`tools/viewcast_audit`, [docs/testing.md](../docs/testing.md#black-box-audit)) was written from the brief, the manual and the
public SDK alone. It has its own clients, clocks, SHA-256 digests, proxy and checker. `tests/tools/test_audit.py` plants
31 faults in a record, at least one for each check, and each is reported.

The load is 4 sites with two gateways, 20 cameras at 15 Mbps (4 of them inter-coded), 12 viewers with 6 ranks, delays of
12 to 125 ms, and uplinks of 80 to 150 Mbps against a mesh demand of 225. A run has 15 faults in 109 s.

## Promises

| Promise | Stated in | Check | Result |
| --- | --- | --- | --- |
| Frames are byte-identical, in capture order, without duplicates | README 1 | `integrity.digest`, `.order` | Held |
| No frame is shown past its deadline | README 1 | `integrity.late` | Held |
| Every frame is decodable | c-api.md | `integrity.undecodable` | Held |
| Higher ranks are held or refused; the absence allowance; no silence of 1 s | README 2, playout.md | `rank.*` | Held |
| A view takes effect or is refused within 500 ms, also with both gateways dead | README 3 | `view.timeout` | Held |
| Views are acknowledged before their instants, and never regress | c-api.md | `view.unacknowledged`, `.regression`, `.id_order` | Held |
| An acknowledged view resumes within 1 s of a gateway's crash or pause, without a retry | README 3 | `view.recovery` | Held |
| An instant's captures lie within 33 ms, and instants rise | README 4 | `sync.*` | Held |
| A refusal's reason is true | viewcast.h | `reason.untrue`, for `offline` and `keyframe` | **Failed**, fixed (2) |
| A refused stream returns unaided after a partition or a restart of cameras or of a whole site | c-api.md, failover.md | `liveness.*` | Held |
| A revoked camera or viewer gets nothing; the list spreads from one gateway | security.md, deployment.md | `revocation.*` | **Failed** after a restart, fixed (1) |
| A restarted gateway returns as a standby, with an old or empty state | failover.md | `process.roles`, `process.exit` | Held |
| SIGTERM exits within 2 s | failover.md | `stop.exit` | Held: 0.72 s |
| A graceful stop, and an upgrade of both gateways, lose no frame | failover.md, deployment.md | `stop.frame_loss` | Held with spare capacity; on full uplinks only for the high ranks (3) |
| Ticks continue while no gateway answers | c-api.md | `load.camera` | Held |
| A silent crash blanks no viewer for over 500 ms | the target | `gap_ms` in the summary, between instants | Held: 360 ms at most |

These are promised too, and the audit does not exercise them:

| Promise | Stated in | Tested by |
| --- | --- | --- |
| Loss, corruption, reordering, MTU changes, NAT, drift and clock steps; two gateways of a site that cannot reach each other; a paused viewer | links.md, capacity.md, failover.md | The fault search and `tests/system` |
| Ranking by pose; prefetch | c-api.md, ranking.md | The testbed's scenarios, `tests/view` |
| Authentication, replay protection, private key files | security.md | `tests/security`, `tests/session` |
| Limits and error messages of files and calls; HTTP access rules | configuration.md, c-api.md, monitoring.md | Those modules' tests, the fuzzers |
| The deployment guide, the package, video, the browser | their pages | `tests/sdk`, the browser tests |

## What it found

1. **A site that restarted with an old revocation list served a revoked viewer.** Clients on the LAN connect within
   milliseconds, and the list arrives from another site several round trips later. A revoked viewer got a frame 56 s after its
   revocation (seed 1). A starting gateway now exchanges no frames
   with clients, and tells them no role, until it has heard another site or a running sibling, or 1.8 s have passed; the
   capture grid already waited for that. The regression test gets 8 frames through without the fix. The cost is that local
   streams resume later after the restart of a whole site. Waiting without a limit was rejected: a studio whose
   Internet access is down must still see its own cameras. Letting clients bring the list was rejected, because they race
   with the revoked one.
2. **A restarted site reported its own cameras `offline`** while they were publishing, because viewers reconnected a few
   milliseconds before them (9 cases in seeds 1 and 2). The same wait removed this. By the code, a camera that reconnects later than
   the nearest site answers can still be reported `offline`; after a long outage cameras retry only every 250 to 500 ms.
   The audit's outages are too short to show it.
3. **On a full uplink a graceful stop can cost a stream, not "a few frames".** An upgrade of the 80 Mbps site (seed 3)
   refused streams of ranks 4 and 5 for `bandwidth` for 3.6 to 7.4 s: 171 frames. With spare capacity the same
   upgrade lost none. Fixed; [failover.md](failover.md) has the cause.
4. **An active gateway that loses only its paths to other sites is not replaced,** although its standby still has them.
   No promise breaks, since viewers are told `unreachable`, but the site is cut off for as long as the fault lasts. Fixed
   ([isolated-gateway.md](isolated-gateway.md)).

## A wrong check

The first `stop.frame_loss` blamed a stop for two frames lost 1.6 s after it. The cameras' records showed that one camera
process had woken 11.2 ms after another in that tick, which is outside the 11 ms that playout allows between two remote
sites. The check now excuses a frame, and those that depend on it, only if the cameras' own records show such a spread.

## Runs

Ten cores, one run each.

| Build | Seed | Uplinks | Frames checked | Violations |
| --- | --- | --- | --- | --- |
| Before the fix | 1 | full | 77,701 | 1 revocation, 8 reasons, and the 2 of the wrong check |
| Before the fix | 2 | 3 times | 98,927 | 1 reason |
| After | 1, with a stop in place of the upgrade | full | 77,229 | 0 |
| After | 1 | full | 77,838 | 0 |
| After | 3 | full | 80,851 | 0 |
| After | 3 | 3 times | 100,852 | 0 |
| After | 4 | full | 84,183 | 0 |

The steps for separate machines were tried on one machine only, with each site in a time namespace of its own: no
violation in 18 s, at a clock tolerance of 30 us.

## Repeated after the last fixes

At 1e4882e, on 8-core machines. The one later change of code affects only sites whose demand turns over 1.5 times a second.

| Where | Seed | Frames checked | Violations |
| --- | --- | --- | --- |
| Four machines, clock tolerance 2.6 ms | 5 | 80,492 | 0 |
| One machine | 8, 9, 10, 12 | 342,460 | 0 |
| One machine | 11 | 88,535 | 6 `stop.frame_loss` |

The four promises held in all six. In seed 11, six frames of ranks 1 and 2 were lost within 2 s of a graceful stop of a site
with a full uplink.

After the fixes of finding 3, on six cores of a machine with a load average of up to 230:

| Build | Seed | Violations |
| --- | --- | --- |
| Rates and path seeds replicated | 11 | 0; no frame of any rank missed in the stop and the upgrade |
| The same, later | 3 | 33 `stop.frame_loss` |
| Also flap counts, and no fit during a drain | 3 | 0; one frame of a low rank missed |
| The same | 11 | 5 `stop.frame_loss` |

The last five are one frame of an inter-coded stream and the four that depend on it, at one viewer, 0.8 s after the stop.
That viewer lost frames of the same stream 1.4 s later too, so the stop may not be the cause; we could not tell.
