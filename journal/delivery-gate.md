# One gate, and only proved frames

## Problem

With references of 5 to 20 ms, the viewer let the packet estimate decide the window, and marked such instants unverified.
`studio_day_ntp` had 2,073, 0, 208 and 8,328 instants over 33 ms on generator seeds 1, 11, 12 and 13. A reference above 25 ms,
which every new chronyd has, counted as none. The checks of the promises lay in five classes, and two paths avoided the rank assertion.

## The gate

`DeliveryGate` makes every event from its own record of earlier events. It trims a proposed instant instead of asserting, and
playout then records only what passed, so that a withheld frame still causes a key-frame request. 300 runs of arbitrary proposals pass the
independent checker. In 600 runs of random network input the gate withholds nothing, so the planner agrees with it.

Two things still rest on its inputs: that a capture interval is true, and a slow camera's period, which its source measures. Refusing
such a camera between its captures would need no period, and would flip its status twice a frame. A fault schedule showed the risk: a camera
that missed three exposures passed for a slower one. A long period now needs a second of such intervals. The gate cannot force a
complete instant after a crash either; the planner does that.

## What proves a capture time

| Option | Verdict |
| --- | --- |
| References only | A site whose chronyd is new or down would see nothing remote |
| Absolute bounds summed over the hops | Changes the segment header, and grows with each relay. Not built |
| Each gateway narrows its reference by its peers' | One wrong reference would spread to honest sites. Not built |
| **References, intersected with the bound of the direct session** | The gateway sends viewers only the bounds that add something. Sites without a direct session need references |

A chronyd that answers counts as a time source before it synchronizes, since the first minute was the worst case.

The grid follows the references' middles, which leaves triggered cameras the most window. The hops do not: a site without a time
source behind two sites with references would get an estimate that is wrong by both errors.

The viewer first grouped frames by the hops' estimate under very coarse references. Two routes from one site then put its cameras
into different ticks for good. It now takes the middle of the proved interval.

Choosing the set with the most weight dropped a top-ranked site for three others when only its clock was in doubt. The top rank now stays.

Simulator, mean of seeds 1, 11, 12 and 13, with the gate and the rule alone:

| Scenario | Coverage before | After | Quality before | After | Violations after |
| --- | --- | --- | --- | --- | --- |
| `studio_day_ntp` | 0.976 | 0.934 | 0.702 | 0.656 | 0 |
| `layered_ensemble`, 5 ms references | 0.9995 | 0.9997 | 0.727 | 0.726 | 0 |

On seed 1 the deadline costs twice as much coverage as the window: a site with a 20 ms error, 71 ms of publish delay and 140 to 180 ms routes.
Requesting only layer 0 of unsynchronized streams changed quality by +0.4 points over eight seeds, which is within the noise.

Holding over the time before a step was a bet. A gateway that started 8 ms wrong kept that time after its clock was corrected, and
delivered late frames as verified. The error now covers both times for steps that packets cannot judge. Doing so for every step would
leave one site in view for 10 minutes after a large false one.

## chronyd's first minute

chronyd 4.3, no drift file, one server at 17 ms of round trip with jitter, four clients for each row:

| Setting | Stated error below 25 ms after |
| --- | --- |
| Debian's: `iburst`, `maxupdateskew 100` | 75 s for one client, over 120 s for three. Meanwhile the error grows by 1 s a second |
| `chronyc burst` at once | The same: it is ignored during `iburst` |
| `maxupdateskew 1000` | 8 s for one, 75 s for three |
| A burst after 8 s | 10 to 24 s |
| **Both** | 8 to 10 s |

A file in `conf.d` cannot do it, because Debian's own directives come later and win.

## Suspension

The process clock adds `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`, so all state ages at once and nothing needs a reset. A browser has no such
clock, and its API's times are those of `performance.now()`, so it detects the jump of the wall clock and drops frames and sockets.

## A short period that was not true

The first run on 65 machines broke promise 2 195 times, all in the first second. Cameras that started late had a first interval of half a period, so
their sources described them as twice as fast, and every other camera's absence was excused as "between captures". The gate had taken the period on trust.
It now measures each stream's last two intervals itself. The repeated run had no such violation. The fault search has no camera that starts this way.

## The gate knows no periods

A camera that went from 1 to 30 frames a second broke promise 2 again: no viewer can know that its next frame is due early. Any rule that permits an absence by an inferred
period has such a case. A slower camera is now refused between its captures, with the cause `between_captures`, and the gate and the checker lost their rules for periods.
The cost is two statuses for each of its frames. A renderer that hides refused streams must treat this cause as healthy. The viewer page now keeps such a camera in the picture; before, it
drew only each instant's frames.

## Tracks follow the same rule

Messages used the estimate while a reference was coarser than 25 ms, which was 50 ms wrong in the first seconds on routes with 100 ms of asymmetry. They now carry the site stamp, and all are
verified. A route of 260 ms between references that err by 8 ms in opposite directions, with bounds of 10 ms, has 3 ms to spare. On a loaded machine its audio is dropped for seconds.

## A coarse reference at the viewer

With a 50 ms reference at the viewer, a site with a session was estimated by packets and a relayed site by references, so the two never shared a tick. The gateway now states one correction for all
sources. It moves only the estimate, so a wrong reference still cannot spread into a proof.

Not fixed: an inter-coded stream whose clock error exceeds the period cannot enter an instant while another site is delivered, because its key frame is never provably later.
