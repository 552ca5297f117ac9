# Evidence that nothing renews

## The problem

10,000 schedules from seed 66000000 had 6 false reasons, and two stored schedules still failed. In six of the eight, a part
stated a figure that no running process could have renewed or refuted. Each has a schedule in
`tests/lab/fault_search/regressions`. The checker is unchanged.

| Seed | Cause | Change |
| --- | --- | --- |
| 66003294 | Only lost frames revealed a smaller MTU. A link that was too slow for any stream carried only probes, all of which were too large, so it stayed `link_full` until the MTU returned | The first packet of each train of padding counts toward the black-hole signal. Counting all of them raised false alarms |
| 63001139 | The model of a shared line, with a share of 2%, predicts a queue below the jitter. No probe could show that the line had recovered | That model needs a share of a tenth. With other seeds, 3 of 12 runs failed before and 0 of 24 after |
| 65002387 | A neighbour that follows this gateway's sibling sends it no routes, so its last route from a dead source stayed | The routes of such a neighbour do not count |
| 66001919 | A resumed gateway stated a quote from before its pause, although the source was cut off | For 1.5 s after its start or a stall, a capacity cause needs a new packet from the source |
| 66008882 | A resumed camera stamped its first frame with a dead gateway's clock, and the viewer stated that no bound exists | An error without a bound counts once it has lasted 400 ms. That replaces the exception for unstamped frames |
| 66001982 | A healed route looked like a clock step. The margin covered both outcomes for a round trip, and was stated for 1 s | The gateway states `no_frames` while a session tests a suspected step |
| 66000085 | The simulator let a duplicate of a paused camera publish for the rest of the pause, contrary to the scenario | The remaining process inherits the pause |

The earlier guess for 63001139, a policer that is tested too rarely, was wrong. A trace of the probes showed one every second.

Fresh seeds, and other seeds for a stored schedule, then showed these:

| Schedule | Cause | Change |
| --- | --- | --- |
| 67000238 | A viewer of whole frames observed lateness only in the last layer. A late middle layer left it with `no_frames` | Every required layer counts |
| `thin_relay_answers_no_request`, 1 of 8 seeds | A route that missed the deadline only by the clock margin was `path_too_long`, with a relay's queue in its figure | It is `clock_error` |
| The same, 2 of 12 seeds | The only relay's heartbeats were late on its full uplink, and every source behind it was `site_down` | A relay's route counts for 1.45 s after its last packet |
| `grant_on_a_full_link_delivers_nothing`, after changes of routing | A downlink fell to one stream's rate, one sender's estimate lagged by 5 s, and the receiver stated `no_frames`. Its queue was no evidence, since the base delay absorbs a standing queue within 1 s | A source's grant that loses a fifth of its frames on a short, lossless link is `link_full` |
| 68000361 | The delay of a route of three hops had the errors of three pairs of coarse clocks, and only one was subtracted | The coarsest known error is subtracted for each hop |
| The same, after that change | A full uplink stood while the route was lost, so nothing compared the route with a viewer's own deadline | A capacity cause needs a route from the source |
| 68000529 | A new viewer got the `path_too_long` of another viewer's deadline after the wait of 100 ms | The gateway tests the stated delay against each viewer's deadline. The wait is deleted |

## The checker's samples

In 66005608 the status was true. A partition ends 6 ms before the source pauses, and a relay delivers the last frame, so the
stream is `granted`. The checker sampled the paths every 10 ms, and missed those 6 ms. It now tests every span between two changes.

## Status changes

A viewer's status changes more often than in 0.4.0 because every dropped frame of a higher rank now has a status, `frame_missing`,
and then a grant. In three real runs of `gateway_crash`, that cause was 41 to 46% of all refusals, and lack of capacity nearly all
of the rest. A hold time would bring back the absences without a status, so nothing was changed.

## Liveness failures

We classified 15 failures of quality from their statuses. In 8, a stream stays refused with `clock_error` although the run without
faults delivers more: all have a site without a fine reference. In 2, an outside viewer is refused on an uplink of 2 Mbps. None is
fixed. One slow recovery (68000137) is a viewer that lost the active gateway within 2 s of its own restart, during which a standby
does not count it.

## A viewer that stayed on its old view

In 71005980 a viewer changed its view to a camera that captures half a period after the one that it showed. It stayed on the old
view, and stated `no_frames`. Both rigs drifted by 1,000 ppm, so each tick began 0.07 ms after the previous one had ended, and every
frame of the new camera fell into that gap. A tick now starts at the previous one's end if a frame lies in a gap of under 1 ms. Our
first guess, that no instant waits for a refused stream, was wrong.

## Searches

| First seed | Commit | Schedules | Safety | False reasons | Liveness |
| --- | --- | --- | --- | --- | --- |
| 66000000 | e785dd7a | 10,000 | 0 | 6 | 22 |
| 71000000 | 4de2d4b7 | 10,000 | 0 | 1, fixed above | 29 |

A further search from seed 72000000, on 2fdac5a8, found one false reason, which [stated-bounds.md](stated-bounds.md) describes.
