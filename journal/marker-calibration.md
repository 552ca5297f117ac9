# Marker calibration

**Problem.** Poses could only be imported. The goal was at most 10 mm on ten rendered cameras, and 5 mm if possible.

**Measure.** The error of a rig is the largest, over its ten cameras and the corners of a stage of 2 by 2 by 2 m, of the
distance between a point and where the calibration puts that camera's measurement of it. No alignment is fitted first.
The constants were tuned on seeds 0 to 5 of the stereo and structured-light models. Stereo seeds 1000 to 1019 were then held out,
and one of them **missed the goal, with 10.9 mm** (median 4.3). After the change below, they counted as tuning seeds too.
docs/calibration.md has seeds 2000 to 2019, which were run once.

**Markers.** An A4 sheet at 3 m is about 15 pixels high. So the markers are of the family with the fewest cells, and are
detected in an image that is resampled as seen from above the floor. That family accepts many false patterns, so a marker
must also be square and lie on the plane. Eight sheets give a longer baseline than one board, and need no known scale.

| Step | Error of a rig on the tuning seeds, mm |
| --- | --- |
| Corners on the depth plane, and overlapping surfaces, with isotropic errors (seeds 0 to 3) | 6.8 to 16.1 |
| Markers' centres as directions from the colour camera | 3.1 to 8.2 |
| The surfaces of an image weighted as 10 measurements instead of 100 | Mean 3.3 instead of 5.6 |
| Directions trusted to 0.0002 instead of 0.0004 radians | Mean 2.5 instead of 3.3 |
| A depth scale for each camera | Mean 4.1 instead of 2.5 |
| The same, with errors of 0.2% in depth scale and 0.0005 radians in the colour camera's rotation | Mean 8.5 instead of 15.5 |
| Depth scales shrunk by the James-Stein estimator (seeds 1000, and 1016 to 1018) | 5.2, 3.0, 3.5 and 2.8, from 10.9, 6.9, 7.9 and 7.8 |

The fixed ripple of the depth sensors, 7 mm at 3 m, tilts each camera's floor, and no averaging removes it. That is why
colour directions gain so much, and why overlapping surfaces gain nothing with perfect colour cameras (2.4 mm without
them). With an imperfect factory calibration and no depth scale, they lowered the mean from 16.0 to 13.5 mm at a weight of
100. A free depth scale absorbs the ripple of the floor, which caused the miss. Scales are now applied only as far as
they vary more between cameras than their own error of 0.15%.

**Real depths.** Markers were painted into the colour images of `cello`, ten real Kinect v2 of the CMU Panoptic Studio, at
the floor of that studio's own calibration. From one frame each, the result was 8 to 18 mm from that calibration by the
measure above, with marker residuals of 6 to 9 mm. The reference's own error is unknown. This set was looked at after each
change, so it is not held out. No photograph of a printed sheet was tested.

**Bumps.** Counting changed pixels cannot tell a dancer from a camera that tilts toward the floor, so the detector aligns
the frame to the reference. With single pixels and a scale of three expected errors, one of 40 resting stereo cameras was
reported. The median of five pixels and a scale of five ended that. `walk`, with up to five persons, raised no warning in that run.

Against a single frame of `walk`, 82 to 100 of its 108 frames count as moved, because that sensor's depths drift. A competing fit of
a camera at rest, with a depth factor that is linear in the depth, did not separate the cases: it had 0.82 to 1.13 of the rigid fit's
inliers on `walk`, and up to 1.03 for rendered cameras that had really turned. It was dropped. A drift displaces the points as a move does,
so the warning now names both causes. The colour image, which shifted by at most 0.2 pixels, could tell them apart; that was not tried.
