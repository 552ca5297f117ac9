# A slower camera that trails by over 170 ms is never delivered

Found by an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** A camera of 3.75 fps or less publishes 200 ms after capture, of a deadline of 300 ms, beside a prompt camera
of 15 fps. The viewer gets none of its frames, even as the top rank, and is told `no_frames` although every frame arrives
in time. The other stream's instants still wait 170 ms for it. At 5 fps and more, all frames are delivered.

**Likely cause.** `ReleaseTimer::get_release_limit` waits at most `kMaxStragglerStall` beyond a tick's turn, and relies on
further ticks to add to that. Between the slower camera's captures, the instants catch up, so the wait never accumulates.

**Not fixed.** Test: `slower_delayed_camera_never_delivered`.
