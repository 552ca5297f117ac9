# Foreground extraction

**Problem.** With only `max_depth_meters`, 88% of the points of a real ten-camera capture were walls and floor. The simple
remedy keeps what is 3% plus 30 mm nearer than the empty room, or 7 cm above the floor, and opens the mask by 3 by 3
pixels. On the same capture it cut off both shoes, the bow and the neck of a cello.

**Design.** Two thresholds for each pixel, as in Canny's hysteresis. The room, the volume and the floor all fold into
three limit images, which are computed once for each camera pose. A frame then costs two vectorized passes and a flood
fill of the foreground. OpenCV is not used, because the client library also builds for Windows and ARM, and its
connected components cannot stop at a depth step.

**Measurements.** Through the Python binding, on one core of a busy AMD EPYC. The reference is the simple remedy.

| Input | Result |
| --- | --- |
| `walk` (Asus, 640x480, up to five persons), 45 frames, 18 learned | 99.7% of the reference's pixels, and 1.0% more. Median 1.2 ms; the first frame takes 12 ms |
| Its empty room, 9 frames learned and 9 held out | 7 frames are empty with a volume, and 5 without. The others keep 52 to 166 pixels |
| `cello` (ten Kinect v2, CMU Panoptic Studio), volume only | 99.4% to 100% of the reference's pixels, and 244 to 679 more: shoes, hair and bow. 4.7% of all points remain |

Skipping chunks of 128 background pixels in the search for flying pixels lowered the median of `walk` from 1.23, 1.73 and
1.54 ms to 1.32, 1.35 and 0.98 ms in three alternating runs under a load of 70, and that of `turn` from 1.16, 1.57 and 1.22
to 0.91, 1.06 and 0.77 ms. The output is identical.

**What failed.**

- A second threshold of 0.3% plus 5 mm grew into the floor beside feet on `walk`, whose sensor has steps of about 1% of
  the depth. 0.8% plus 3 mm lowered the extra pixels from 1.3% to 1.0%. This was tuned on `walk`.
- Growing each region as soon as it was found stopped at specks that had not been examined yet, which cut off ankles in
  the noisy unit test. All regions are now selected first.
- The room was first each pixel's nearest reading. After one learned image with persons, later frames lost over half of
  their foreground. Ignoring every reading far in front of the lower quartile kept 99%, but raised the specks in empty
  frames from 166 to 1,116 pixels, and kept only 93% of a leg, because its ankle was still learned.
- Ignoring outliers only near 8 by 8 blocks that are full of them gave up to 2,020 specks: at the limit of its range the
  sensor flickers in patches of up to 22 blocks. Those have no median reading, so an image now counts as occupied only
  with a full block in front of a median, or with over 1% of full blocks. Near those, no reading below the median counts.
  The specks are again at most 166 pixels. With persons in 8 of 26 learned images, `walk` keeps 99.7% on average and
  99.0% in its worst frame. The first frame after learning takes about 80 ms instead of 12.
- The median is the person wherever one covers a pixel in over half of the images. It is now at least the median of the
  farthest surface that a sixth of them show. That alone kept 80% of a leg, because the lowest 30 cm are as near to the
  floor as a sensor's noise; there, the images without the person decide. With 30 images of `walk`'s busy part learned,
  the worst of 8 frames keeps 98% of the pixels that the empty room leaves, instead of 74%. Rooms that were learned empty
  gave the same pixel counts. With the whole take learned, the specks in empty frames rose from at most 446 to 744 pixels.
  Digesting 30 images takes about 260 ms instead of 170. A missing reading is no such surface, because a dark wall
  or a person's shadow would then leave the wall unlearned.

**Not solved.** A foot that something hides from its leg, and that stays below the first threshold, is removed. A
lying dancer was tested only on rendered depths.
