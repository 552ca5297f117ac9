# Real encoders in the loop

## The plugin

**Steer at the encoder's input.** A force-key-unit event sent from the sink is one frame late, and a sink cannot rest an encoder or skip surplus
exposures of an inter-coded stream. A probe on each encoder's sink pad does all three for the very next picture, and tells the sink which layers to
expect, so a resting layer delays nothing.

**What failed.**
- A viewer with one decoder froze when it lost the main layer: it held layer 0's chain, so nobody requested a key frame there. The sink now intra-codes the preview.
- An exception crashed Python programs that had loaded the C++ runtime before GStreamer, whose libunwind then supplied half of the unwinder.
  The plugin and the libraries now link the runtime statically.
- One benchmark camera hung at its stop. The last probe destroyed the session under the pad's lock, and restoring the encoder's rate there deadlocked.
- `x265enc` restarts its encoder for a new rate, so such changes wait for a key frame unless they exceed 20%.

## The benchmark

docs/benchmarks.md has the method. No public sequence of a dancer was at hand. 7-Scenes has a moving camera, which makes key frames unrealistically cheap,
hence `--still-background`; that background has no sensor noise. With 32 cameras, 8 cores published up to 89 ms after capture, so the layout has 24.

| x264 main layer, moving camera | full rate | 1/2 | 1/4 | 1/8 | preview only |
| --- | --- | --- | --- | --- | --- |
| colour MSE | 8.3 | 15.6 | 27.5 | 49.9 | 393 |

So the error of a view is mostly its share of previews. A preview's utility of 0.25 orders the layers rightly, but `view_quality` has no term for a layer's rate.

Colour MSE on commit 8655a16, where the auction routed every layer; seeds 1, 2 and 3:

| layout | uncapped | capped | advised | other figures, uncapped and advised |
| --- | --- | --- | --- | --- |
| `near`: 85 ms, 99 Mbps requested of 60 | 191, 203, 191 | 171 | 30, 34, 30 | Sharp after 385-395 and 340-350 ms |
| `far`: 180 ms, 99 Mbps of 100 | 234, 275, 282 | 103 | 12, 12, 12 | Rank 1 sharp 98-100% and 100% |
| `studios` | 233, 247, 243 | 127 | 32, 38, 37 | Sharp after 586-664 and 349-357 ms |
| `near`, moving camera | 113 | | 33 | |
| `studios`, moving camera | 108 | | 32 | |

Our own codec with advice scores 159 on `near` and 148 on `far`, against 254 and 220 without. On `near` it drops layers 90 times a minute,
probably because the advice is below its floor. With uncapped encoders on `studios`, 2.3% of pictures missed even layer 0, against 0.4% under `direct`.

On commit 4a8dc10, where sources route the upper layers; seed 1, uncapped and advised:

| layout | colour MSE | other figures |
| --- | --- | --- |
| `near` | 220, 34 | Sharp after 409 and 369 ms |
| `far` | 390, 12 | Rank 1 sharp 71% and 100%. The cause of the uncapped encoder's loss against 8655a16 was not investigated |
| `studios` | 208, 33 | Sharp after 485 and 344 ms |

## All encoders and policies

Real encoders publish a 7-Scenes sequence 55 ms after capture, through real gateways on emulated links, at 320x240 and a fifth of every rate.
Only the middle fifth of the image moves, as before a tripod. Each decoded picture is compared with the true image of its tick, weighted by 1 / rank.
*Uncapped* has a key frame every 2 s; *capped* has them on request, at twice the size; *advised* also follows the advice.

One 32 s run each of 24 cameras and 24 viewers on `studio_day`'s links, with 3/5 of its uplinks, on 8 EPYC cores and commit 8655a16:

| Encoder | PSNR, dB | under `direct` / `hub` | Depth error, RMS / mean, mm | Blank | Layer drops a minute | Turn to sharp |
| --- | --- | --- | --- | --- | --- | --- |
| x264, uncapped | 24.5 | 25.5 / 22.0 | 82 / 20 | 0.5% | 68 | 611 ms |
| x264, capped | 27.1 | 27.6 / 22.3 | 60 / 13 | 0.6% | 60 | 420 ms |
| **x264, advised** | **33.0** | 33.0 / 22.6 | 28 / 8 | 0.2% | 9 | 349 ms |
| This codec | 25.4 | 25.8 / 22.4 | 74 / 10 | 12.2% | 117 | 336 ms |
| This codec, advised | 26.9 | 26.9 / 22.6 | 20 / 11 | 0.3% | 21 | 90 ms |
