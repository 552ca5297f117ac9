# Bug: copies move from relay to relay for ever on thin uplinks

- **Found by** a developer (a model): the stored schedule `bandwidth_beside_frames_that_arrive` failed in half of the runs whose
  first packets were a few bytes longer.
- **How it showed.** One track changed parents about five times a second in a space without faults. Some moves displaced the copy
  that fed another site, whose viewers then lost their top rank for 0.2 s as `uplink_full`.
- **Cause.** The delay of a site that did not hold the track was its route's, without the 21 ms that a frame took to leave the
  source. A holder advertises that time, so every other relay seemed faster than the present one.
- **Fix.** The cost of speed counts that transfer for a transit, if it takes a quarter of a period and the copy flows.
  The schedule then failed 0 of 10 such runs, instead of 4.
- **Test.** That schedule.
- **Failed attempt.** Counting it on every uplink raised the changes in `SpeedMoveTest.CopiesDoNotOscillate*` above their limit,
  and counting it for joins too kept `RandomForest` seed 34 from coming to rest. Neither was traced.
