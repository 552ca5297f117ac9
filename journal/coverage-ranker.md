# The coverage ranker

## Problem

The contribution formula scores each camera alone. With several sites in view it spends its streams on the nearest one,
and on a dense rig it picks neighbours that see the same surface and ignores their narrow frusta. The benchmark showed
15% of pixels missing at 4 streams with 8 rings, and 3% on an 81-camera rig. The target was half of that, in under 100 µs.

## Design

Only floor positions are known, so the body is statistical: 512 quasi-random samples with normals. Camera visibilities are
bytes, computed once per layout; a gain is one dot product. The ground truth is a different model, the ray-cast capsule
dancer, so that the ranker cannot score by sharing its assumptions.

## Options tried

Tuning used 51 short traces, a third of one of the two trace sets; the last section reports all 180. Each row changes one
thing against the first. Cells are missing pixels in percent, and joins per second at 4 streams.

| Variant | ring (16), 2 streams | 8 rings, 4 | hifi4g, 4 | joins, ring (16) | joins, hifi4g |
| --- | --- | --- | --- | --- | --- |
| Hysteresis 1.3, first pick repeated, self-occlusion | 1.25 | 4.01 | 0.80 | 0.58 | 0.87 |
| First pick not repeated | 1.39 | 4.01 | 0.77 | 0.61 | 0.90 |
| No self-occlusion | 1.21 | 3.90 | 0.76 | 0.56 | 0.82 |
| Full visibility from an incidence cosine of 0.15, not 0.3 | 1.39 | 4.00 | 0.80 | 0.67 | 0.86 |
| No hysteresis | 1.03 | 3.96 | 0.75 | 4.96 | 6.87 |
| Hysteresis 1.15 for selection, 1.5 for order | 1.21 | 3.98 | 0.78 | 1.15 | 1.44 |
| Hysteresis 1.6 | 1.37 | 3.99 | 0.84 | 0.36 | 0.62 |
| The contribution formula | 1.37 | 11.92 | 3.02 | 0.62 | 1.60 |

- **Hysteresis is essential.** Plain greedy selection starts up to 8 times the formula's joins, because near ties flip and
  each flip changes every later pick. 1.6 was the only value tried with fewer joins than the formula on every rig. It costs
  up to 0.1 points at 4 streams, and up to 4 points at 2 streams with several sites.
- **Self-occlusion was a wrong guess.** Each sample had a random cone of blocked directions, so that adjacent cameras
  would miss the same samples. Removing it changed nothing or helped: normals and frusta already spread the picks.
- **Repeating the first pick** given the others, to straddle the viewer at 2 streams, gained at most 0.2 points and cost
  another pass over all cameras. Removed.
- **One pass with both hysteresis factors multiplied** (1.3 each) was the first version. It lost at 2 streams on the
  16-camera ring over all traces, 1.8 against the formula's 1.0. Selecting first and ordering second gives 1.17.
- Predictions call the ranker too, so the ranker cannot take its last result as the incumbent. `set_current_ranking` says
  which ranking was requested.

## What missed

Half is not reached on single rings, the Panoptic Kinects or the RealSense rig. Four of 8 to 16 wide cameras already
recover over 99% of a dancer, or, on the RealSense rig, 1.5 of the 2.2 missing points are outside every frustum. What
remains depends on where the limbs are, which floor positions do not tell. The benchmark's dancer also stays near its
reported position; the cost of stale positions was not measured.

## Result on all traces

The ground truth ray casts the articulated dancer of `viewcast camera --figure` into the view and into each camera's
depth map. A pixel is missing unless its surface point is within 15 mm of a ranked camera's depth. Views in which the
reference formula ranks nothing are left out, which favours it.

Without a directory the benchmark generates its viewers. With one it imports `rigs/**/*.json` and follows
`viewers/**/*.csv` (`time_s,x,y,z,qx,qy,qz,qw` at 30 Hz). A rig that states no scale gets a radius of 3 m, and one
without intrinsics 75 by 65 degrees.

The table is for 180 public traces (LiVo, Ghosh et al.; the 6DoF FoV data set, Li et al.), and rigs from CWI's cwipc tests,
HiFi4G (Jiang et al.) and CMU Panoptic (Joo et al.). Pairs are contribution / coverage. The stream columns are missing
pixels in percent. Joins and changes of the ranking are per second, at 4 streams.

| rig (cameras) | views | 2 streams | 4 streams | 6 streams | all cameras | joins | changes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ring (8) | 2925 | 0.93 / 1.03 | 0.17 / 0.16 | 0.14 / 0.08 | 0.07 | 0.26 / 0.15 | 0.32 / 0.26 |
| ring (16) | 2925 | 1.04 / 1.17 | 0.26 / 0.19 | 0.13 / 0.09 | 0.05 | 0.38 / 0.21 | 0.57 / 0.34 |
| ring (8), 3 dancers | 2925 | 3.29 / 3.01 | 0.77 / 0.63 | 0.68 / 0.37 | 0.34 | 0.26 / 0.19 | 0.32 / 0.37 |
| 8 rings (80) | 3031 | 40.02 / 34.90 | 15.39 / 4.55 | 7.44 / 1.17 | 0.08 | 1.75 / 0.75 | 1.47 / 1.16 |
| cwipc_realsense8 (8) | 2923 | 5.03 / 4.78 | 2.16 / 2.19 | 1.95 / 1.58 | 1.52 | 0.26 / 0.16 | 0.53 / 0.30 |
| cwipc_vrbig_kinect4 (4) | 2923 | 1.42 / 1.43 | 1.22 / 0.59 | 1.22 / 0.59 | 0.59 | 0.15 / 0.04 | 0.33 / 0.16 |
| hifi4g (81) | 2923 | 12.44 / 2.63 | 3.14 / 0.48 | 1.67 / 0.16 | 0.06 | 0.98 / 0.29 | 2.32 / 0.40 |
| panoptic (10) | 2923 | 1.04 / 1.23 | 0.14 / 0.14 | 0.09 / 0.07 | 0.06 | 0.30 / 0.17 | 0.69 / 0.30 |

At 4 streams coverage halves the missing pixels, or better, with several sites in view, on the dense rig and on the
4-camera rig. On a single ring of 8 to 16 cameras there is little to gain: the formula is within 0.7 points of all cameras
together. At 2 streams on such a ring coverage is up to 0.2 points worse. The row with 3 dancers gave the formula only the stage's centre.

| 6 of 80 cameras, all in view; one core of an AMD EPYC | Median | 99th percentile |
| --- | --- | --- |
| 8 sites of 10 | 30 to 36 µs | 71 to 76 µs |
| One site of 80 | 51 to 69 µs | 99 to 115 µs |

The ranges are of three runs on a shared machine. A new pose costs four rankings, three of them to predict the next streams.

## Dancers that cannot be seen or cannot arrive

In a trial, dancers outside the picture held 6 of 10 ranks. The page's cone had a margin of 0.2 radians on every side, around the
picture's longer side. A few cameras cover a visible dancer, after which any weight at the cone's edge wins. A narrower cone cannot fit
an upright phone, so the viewpoint now states the picture's aspect ratio. The page widens that rectangle only while it turns.

Streams that a deadline of 150 ms could never admit kept 3 ranks. Treating them as offline would have ranked their site as usual, and
would have needed a status for each camera. The cause describes the site, so the site keeps one rank, whose status also ends the demotion.
