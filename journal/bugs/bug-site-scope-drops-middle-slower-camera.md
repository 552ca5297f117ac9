# Bug: sync scope `site` drops the middle one of a site's three slower cameras

- **Found by** an independent tester (a model). 0.3.0 has it too, and it returned when slower cameras
  [set their site's phase again](bug-site-scope-refuses-second-slower-camera.md).
- **Promise.** Lower ranks do not displace higher ones, and `record` omits only frames that miss their deadline.
- **Trigger.** Three cameras of 7.5 fps at one site capture at 0, 22 and 45 ms, beside another site's camera of 15 fps.
  Two such cameras suffice if they capture 33 or 100 ms apart, within 1 ms.
- **How it showed.** The middle camera has 1 of its 112 frames, although it outranks the other two, which have all. It is
  refused with "no frames from the camera". The build before that fix records all frames at these phases, and loses a
  lower rank at others.
- **Cause.** The site's window is centred on its last frame. After the frame at 45 ms, the window that holds the
  next 0 ms ends at 12 ms. After that frame, `Synchronizer::get_window_start` starts the next one at 27 ms.
  In general, a tick gave one instant and dropped its other frames, and no choice of windows suits every phase.
- **Fix.** Slower cameras set no phase. A frame that conflicts with an earlier one of its tick stays queued for the next
  instant, and each window extends so far that the frames after it are provably later (`synchronizer_site_scope.cpp`).
- **Further causes that the sweep showed.** A deferred frame expired while its instant awaited later captures, so those
  are now deferred too. The proof of order relied on frames that a joining higher rank withheld, so these are dropped
  first. `ReleaseTimer` took the pause between the captures of 2 fps cameras for a blank view, and awaited none of them.
- **Measured** on 1,080 random sets of up to 11 cameras at up to 4 sites, with a deadline of 300 ms and up to 20 ms of
  arrival jitter. The table gives the timely frames that were lost after the join, of about 197,500.

  | Frames | Before | After |
  | --- | --- | --- |
  | Latency of 5 to 125 ms | 9,526 | 0 |
  | The same, inter-coded | 33,169 | 0 |
  | Latency of 5 to 205 ms | 9,553 | 0 |
  | Latency of 200 to 230 ms | 11,117 | 29 |
  | Latency of 240 to 250 ms | 31,453 | 4,427 |

- **Cost.** The first row has 10% more instants, and their mean latency rose from 127.7 to 128.3 ms. A faster stream is
  `between_captures` in the added instants.
- **Remaining.** A frame is lost if it arrives after the deadline of an earlier frame and cannot be deferred: it is not
  provably later, or belongs to the same site's capture. With an intra-coded camera of 30 fps, 12 sets still failed
  (534 before); in those examined, a camera of 15 fps at its site lost frames.
- **Tests.** `SiteScopeSweepTest`, `SiteScopeRandomSweepTest` and `site_scope_drops_middle_slower_camera`.
