# Drawing several depth cameras as one dancer

## Problem

The page drew each camera's pixels as opaque points. Where cameras overlap, the nearest point wins, whichever camera
measured it and however badly. On real Kinects, ten streams gave a less legible face than one. The page also rebuilt a
vertex buffer for each frame, and could not use colour at a higher resolution than depth.

## Measurement

`bench/renderer/prepare_views.py` passes one instant of ten Kinects (CMU Panoptic, `171026_cello3`) through the product's
extraction and encoder, at 8,333 bytes a frame and a colour scale of 2. `web/bench/render_bench.ts` renders each
camera's view from the other nine, with the page's decoder and `SurfaceLayer` in Chromium.

The reference is the left-out camera's uncompressed colour at three times the depth's resolution. Errors are summed over
the whole picture and divided by the reference's foreground, so holes and spill both count, against the page's grey.
"The best one" is the best of the nine single streams for each view.

The first reference treated every pixel without a depth as background, and so punished a renderer for drawing hair that
the left-out sensor could not measure. Pixels within 4 of the foreground that have no depth, or that the extraction
removed inside the volume, now do not count. The input also changed from a plain volume mask to the product's
extraction. The two changes together raised the first prototype's gain from 0.4 dB to about 1.8 dB.

| Renderer, mean dB | Best one | Nearest 2 | 4 | 7 | 9 | Nine, on only the pixels that the best one covers |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0's points, same payloads and background | 11.97 | 12.75 | 13.23 | 13.03 | 12.86 | 0.3 below the best one |
| Surfaces | 12.34 | 13.37 | 14.53 | 14.97 | 15.04 | 1.4 above it |

There is only one multi-camera recording. The constants were tuned on its five even views, and the last step on all
ten, so this is not [held-out data](held-out-dancers.md). From a camera's own pose, that camera alone scores 26.0 dB and all ten 21.3 dB.
The others add spill there, and also true parts that it missed, such as the bow. The face is equally legible in both.

## What each step gained

The first rows are for the even views.

| Step | Best one | Nine |
| --- | --- | --- |
| Quads with joined corners, a depth tolerance, and weights by angle and confidence | 12.34 | 14.10 |
| Smoothing of rough depths, opacity from confidence, and no occlusion by doubtful pixels | 12.00 | 14.93 |
| All ten views: a milder slope limit, and full opacity within 20° of the camera, which keeps fingers | 12.34 | 14.87 |
| Half the opacity for cameras that look from the side or behind | 12.34 | 15.04 |

Before the last step, the eighth and ninth streams made the picture slightly worse.

These changed the result by at most 0.1 dB: a filter radius of 3, a tolerance of 10 cm, penalties for back faces, and
other thresholds for joining cells. Weights that fall with the square of the angle instead of its fourth power gain
0.08 dB, because PSNR rewards blur. The steeper weights stay, so that the nearest camera's face is not mixed.

## Rejected without a trial

- Carving one camera's surface where another sees through it. It would remove the remaining spikes in hair, but cameras
  capture up to 33 ms apart, so it would also remove a fast hand. One bumped camera would remove the whole dancer.
- A shared grid of vertices. It has a quarter of the vertices, but loses half a pixel at each outline, and all of a
  finger that is one pixel wide.
- The reflection in the floor. It would have doubled the passes.

## Cost

Without a GPU, on two cores, at 800x500 with ten streams and 85,000 points, a frame took 136 ms. Limiting the
screen-sized passes to the dancers' bounds cut their 24 ms to 7 ms. With larger cells for cameras behind the dancer, the
frame takes 87 ms, at a loss of 0.01 dB. A new instant adds 45 to 70 ms for uploading and filtering. That is about four
times the cost of points, so the page also enlarges its cells while frames take over 40 ms. Without a limit on their width, those cells broke ankles and wrists apart, so they stop at 3.5 cm. No real GPU or headset was
measured.
