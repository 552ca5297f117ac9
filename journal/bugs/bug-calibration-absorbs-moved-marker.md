# Bug: a moved marker gives poses that are 0.27 m wrong, with exit code 0

- **Found by** an independent tester (a model).
- **How it showed.** Two cameras saw three markers each, and shared two. One of those moved by 0.2 m between the
  snapshots. `solve` exited with 0 and residuals of 10.7 mm. The cameras were 270 and 237 mm from their positions, and
  got depth corrections of 1.085 and 0.922.
- **Cause.** The depth corrections absorb the changed distance. Nothing bounds them, the marker residual compares only
  the markers' centres and not their sizes, and a missing surface residual passes.
- **Fix.** `solve_rig` bounds the corrections, and compares the size and orientation of each camera's markers with the
  other cameras' sightings. The second check also finds a marker that moved sideways, which rotated a camera, and a camera
  with tripled depths and one marker. Its limit is 0.05. The largest value in 33 rendered rigs of two cameras, three
  markers and factory errors was 0.022. With only two shared markers 1 m apart, a move of up to 3 to 5 cm still passes.
- **Test.** `calibration_absorbs_moved_marker`, and
  `RigSolverTest.RejectsAChangeThatTheSharedMarkersCentersDoNotShow`.
