# A stated delay is a bound

## Late frames

In schedule 72000687, `late_frames` stated an age of 114 ms on a route of 161 ms whose return took 62 ms. That was the middle of the
proved interval. `late_frames` and `missed_instants` now state its upper end, which is also the figure that the deadline is applied
to. The edges already did so. The lower end would be true too, but without a time source it omits the whole path.

## The delay of a route

`path_too_long` subtracted the coarsest clock error that the site knew of, once for each hop. It did not know the errors of relays
without a session. Each route now carries the sum of its hops' errors, and the text says "at least". Errors below `kAsymmetryMargin`
are left out, since those of fine references cancel along a route.

The error is sent in milliseconds. In microseconds it took three bytes, and `headroom_keeps_out_a_copy_that_just_fits` failed: its third
copy fits the uplink within 1%. With other seeds, that schedule fails 1 of 16 runs with and without the field.

An earlier attempt was removed because it cost 8 frames in `AsymmetryThatEndsGraduallyBreaksNoPromise`. It had only moved that test's
random losses, and 9 of 18 seeds failed. Without a time source, a remote frame expires 110 ms before a local one of the same tick. The
tick waited for a lost remote frame until the local one's deadline, by when the next remote frame had expired too. That wait now ends
half a period before the next frame's expiry.

## A pause beside stalled packets

`machine_pause_shared_by_clients` failed once in 20 runs on an overloaded machine. We delayed a fifth of all packets by up to 40 ms
in `StalledPacketsTest`. The reference was then wrong by the whole pause until its source corrected it, and not only for seconds.

| Change | Failing seeds |
| --- | --- |
| None | 24 of 200 |
| A standing queue needs 4 late packets. An idle session has one packet in an epoch, so one stall raised the round trip before the pause, and the step looked like a shorter route | 6 of 600 |
| It needs 16. A session that suspects a step requests an acknowledgement every 100 ms, so that three stalled packets cannot refute it. A session that could not detect a step does not count against the majority | 0 of 600 |

16 real runs before the change all passed, so it is an inference that the one real failure had this cause.

## A stalled camera

`camera_stalled` said that the camera "reports that it captures". A camera that takes no ticks reports that for 10 s after its last
call, whatever it does. The text now says that it is connected, and publishes no frames.

## An outside subscriber's line

A track that exceeded an outside subscriber's line lost a third of its messages for ever, and was listed as `lossy`. The line now has the
`DataLineLimit` of a link between sites, so the track is `bandwidth` after 2 s, and returns about 2 s after the line does.

## The cause of a silent gateway

In 81001854, a viewer's gateway died while its sibling was starting. The gateway's `camera_offline` expired after 1 s of silence, and was then
held for another second like a withdrawn cause. That second now counts from the gateway's last packet.

## A full uplink beside a route that is too long

In two schedules, a viewer with a short deadline read `uplink_full`, although no capacity could have served it.

- In 81011149 the route missed the deadline by 1 ms, and its repeated delay was 7.9 ms too low. Within that hysteresis, the cause is now `no_frames`.
- In 81011138 an idle, lossy link became 80 ms longer, and the minimum of its last four packets hid that for 2.2 s. Two packets that are 30 ms
  later now replace a minimum that is 1 s old. A shorter window for all idle links would have made their routes noisier, and was not tried.

## Streams that never entered

Of 12 schedules with low quality that we classified, 4 had a lower rank that stayed refused with `clock_error` beside an inter-coded chain. The
`KeyframeAligner` made no attempt for a clock error above 33 ms, which `sync_scope` site permits. At 15 fps or less, it also took every answer
for mistimed, because the intended tick lay outside its tolerance. Both limits now follow the error and the period. That fixed 81000178 and
81010673. In 47004741 the two cameras' answers still never coincide, and 47009446 has `missed_instants`. Neither was traced further.

## What remains

3,000 schedules from seed 81020000, with all of these changes, had no safety violation, 3 liveness failures and 3 false causes.
These also fail without the changes, and are in `tests/known_issues/schedules`. Their timelines suggest one cause, which no trace
has confirmed: a site that has not received a track for a while keeps its last descriptor, and states a cause from it until the
first new frames arrive.

- 81021382: `downlink_full` stands for 150 ms, 6 s after the camera's rate fell from 25 to 0.6 Mbps.
- 81022286: `between_captures` stands for 32 ms with the period of 15 fps, 7 s after the camera returned to 30 fps during an outage of its gateways.
- 81022964: `slow_camera` stands for 22 ms with a publish delay that ended 16 s earlier, just as the viewer's gateways lost each other.

A last search of 10,000 schedules from seed 90000000, on b3b59d8d, had no safety violation, 26 liveness failures and 4 false causes. These are
stored too, and none was traced.

- 90002940 and 90007478: `uplink_full` stands for seconds on an uplink of 1.8 or 1.9 Mbps that has room, after faults of a link.
- 90004709: `path_lossy` states 10% for 42 ms, on a link that corrupts 2.6% of its packets.
- 90003822: `path_too_long` states 150 ms for a path of 121 ms, with asymmetric links and references of 8 ms.

For 81021382, a site could forget a relayed catalog that it no longer requests. A relay does not repeat an unchanged catalog, though, so that
needs a change of the protocol too. It was not tried.
