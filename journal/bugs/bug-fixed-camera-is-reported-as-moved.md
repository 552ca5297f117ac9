# Bug: a fixed structured-light camera is reported as moved

- **Found by** [the check from capture to picture](../check-capture-to-picture.md), on the real recording `walk`.
- **Cause.** The sensor's disparities drift by an amount that is linear in the column, up to 2% of the depth at the image's
  sides. `BumpDetector` explained every change by a rigid motion.
- **Fix, in part.** It also fits a scale, an offset of the disparity and that slope. If this drift fits better than a
  motion, the motion is measured after its removal.
- **Open.** On a bare wall and floor, a motion fits such a drift equally well, and is reported. So are some frames of `walk`.
- **Cost.** A second fit and at times a second alignment of 3,000 points, once a second.
- **Test.** `DepthDriftTest`.

## Measurements

Frames of `walk`'s 108 that are reported, for three references. The last column counts the detected ones of 108 true
motions of 0.5° or 25 mm, on rendered sensors of three kinds. The margin was chosen on the same data.

| The drift counts if it has | First frame | Empty room | Whole take | True motions |
| --- | --- | --- | --- | --- |
| Never, as before | 100 | 85 | 51 | 65 |
| 2% more inliers than the motion | 0 | 0 | 0 | 47 |
| 5% more | 0 | 0 | 2 | 56 |
| 0.5% more for each matched point (kept) | 40 | 2 | 15 | 65 |

A missed bump silently misplaces the dancers, so the rule that misses no further one was kept. An earlier joint fit of the
motion, a scale and an offset, without the slope, left 16 of 17 reports.
