# The layered depth-plus-colour payload

**Problem.** Layers are useful only if a payload has a cheap prefix. The targets were 8 ms to encode 640x576, at most 15% more bytes
than one layer, and a decoder made of what a browser has. The last section has the results and the sources of the frames.

**Colour.** A pyramid of JPEG residuals codes 31% more pixels and needs a decoder inside the encoder; it was not built. One progressive
JPEG cut between scans costs 1 to 3% more than the same with one luma scan, and a browser decodes any prefix in one call.

**Depth.** Nested lattices code no pixel twice. Depth bytes of three layers by predictor, with libdeflate at level 1:

| predictor | Azure Kinect | TUM | Panoptic, cropped |
| --- | --- | --- | --- |
| one layer, previous pixel | 95,909 | 62,479 | 37,432 |
| mean of the two neighbours, the first attempt | 89,852 | 95,238 | 36,275 |
| the first neighbour | 100,192 | 76,326 | 39,383 |
| the mean, unless the previous pixel equals a neighbour | 94,560 | 78,224 | 36,553 |
| **the previous pixel, clamped to the neighbours** | 97,133 | 70,370 | 37,974 |
| the same with ISA-L | 101,418 | 73,702 | 37,945 |
| **the same with ISA-L and a 2-byte window** | 89,868 | 67,353 | 35,936 |

The mean made TUM's whole frame 36% larger: a structured-light sensor reports few distinct depths, and a mean is none of them. Only
real frames showed this. ISA-L saves 1 to 2 ms. The short window wins because a distant match in noise costs more than its literals.

**Time.** The first version took 11 ms. GCC vectorized the depth limit only as an integer mask; two forms with a conditional left that
loop at 16% of the encoder. libjpeg is about 40%. Medians are now either near 7.4 or near 11.5 ms on the busy machine, so the gain
of each smaller change could not be separated.

**Lens distortion.** A table per camera would make decoders stateful, and cropping changes it every frame. Newton's method on every
eighth pixel, interpolated, is within 0.1 pixel for a Kinect-like lens.

**Fuzzing** found that float rounding dropped a depth of 65,535. After the fix, 167,000 inputs passed.

## Empty stages in the viewer page

The demo and headless Chromium with software rendering shared 6 cores. The page made one lap of 4 s and one of 0.8 s round each of
the 8 studios, and its picture was sampled about 20 times a second. One run each:

| viewer runs on | the circled stage is empty | any stage in the picture is empty |
| --- | --- | --- |
| the page's thread | 49 of 1,023 | 459 of 2,861 |
| a worker | 0 of 885 | 15 of 2422 |

Layers alone were not enough: distant studios have a few tens of milliseconds to spare, less than one slow rendering. Keeping a missing
dancer's last points was rejected, because the picture would mix capture times. Both runs widen the ranking cone while the view turns;
that was not measured by itself, and the second run also had newer gateways.

## Rankers and layers, scored in pixels

`build/delivery_benchmark RUN_DIRECTORY...` scores each pose viewer's last instant, twice a second, against the
[ranking benchmark's](coverage-ranker.md#result-on-all-traces) ground truth. A prefix has the linear resolution of its utility. A pixel's error is the distance
from its surface point to the nearest received sample; beyond 15 mm times the sample step it is missing. A dancer is missing if all
her pixels are, in the whole cone. An instant older than 250 ms counts as blank; motion and colour are not scored.

One simulated run each, with the 40 viewers of `studio_day`, on its own links and on those of `layered_thin`. Whole streams have 15 Mbps,
and layered ones 16.5. Pairs are whole / layered.

| links | ranker | `view_quality` | missing pixels, % | missing dancers, % | error, mm |
| --- | --- | --- | --- | --- | --- |
| `studio_day` | `contribution` | 0.47 / 0.55 | 40.8 / 7.5 | 60.7 / 39.5 | 2.7 / 5.2 |
| `studio_day` | `coverage` | 0.38 / 0.45 | 41.7 / 2.6 | 38.7 / 4.7 | 2.8 / 5.9 |
| `layered_thin` | `contribution` | 0.50 / 0.58 | 19.1 / 7.2 | 54.3 / 39.2 | 2.9 / 4.0 |
| `layered_thin` | `coverage` | 0.39 / 0.47 | 21.8 / 1.9 | 40.0 / 3.9 | 3.0 / 4.7 |

For one ranker, `view_quality` orders the runs as the missing pixels do, and understates what layers gain. It cannot compare rankers:
it scores against `contribution`, so the SDKs' default, `coverage`, scores lower while its layered views miss far less.

## Size and time

`build/rgbd_bench WIDTH HEIGHT FILE...` measures the payload with its default options. Bytes per frame:

| frames | one layer | three layers | difference |
| --- | --- | --- | --- |
| Azure Kinect, 640x576 (1 frame of pyk4a's test recording) | 124,541 | 24,929 + 26,687 + 62,946 | -8% |
| Kinect, 640x480 (1 frame of the TUM RGB-D data set) | 94,788 | 25,824 + 24,188 + 45,638 | +1% |
| Kinect v2, 512x424 (10 frames of CMU Panoptic, Joo et al.) | 152,516 | 19,121 + 31,415 + 99,913 | -1% |
| The same, within 1.5 m of the dome's centre | 44,819 | 6,401 + 9,261 + 28,773 | -1% |

Milliseconds for the Azure Kinect frame on an AMD EPYC whose other cores were busy; ranges are of three medians. C++ calls C inline.

| interface | encoding | decoding 1 layer | 2 layers | 3 layers |
| --- | --- | --- | --- | --- |
| C and C++, one core | 7.4-11.5 | 1.8-2.8 | 2.8-4.1 | 5.4-8.5 |
| Python, one core (`bench/rgbd/rgbd_bench.py`) | 7.5-12.2 | 1.8-3.1 | 2.9-4.9 | 5.5-10.3 |
| TypeScript in Chromium, one run (`web/bench/decode_bench.ts`) | | 15 | 27 | 34 |
