# The codec and the renderer on persons that they were not tuned to

## Problem

The held-out footage of [the payload](payload-version-3.md) was five frames without a whole body, and
[the renderer](surface-renderer.md) had none. The decoding time in Chromium had been measured apart from the prototype's, on a busy
machine, and single runs reached 0.84 of it.

## Data

`test_data` of zdlarr/SAILOR, commit 486078fd (Dong et al., 2023): six persons, each in one instant from eight calibrated depth cameras in a
ring. Several stand on one leg or swing their arms. No constant changed after these images were fetched, and none is in the repository.

The depths were masked with the data set's masks, subsampled to 512 by 512 pixels, and passed through the product's extraction. A person
has 30,000 to 44,000 pixels. The codec's rows have colour at that resolution, and the renderer's at twice that. The renderer's reference is
the left-out camera's colour inside its mask, so hair without a depth counts as an error.

## Results

| Person | 0 | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| kB at equal quality, version 2 of a8ae903b with the same masks | 13.5 | 21.0 | 11.7 | 17.0 | 16.0 | 13.6 |
| Version 3 | 3.36 | 6.85 | 2.79 | 4.69 | 4.11 | 3.31 |
| dB at 1 Mbps | 40.7 | 35.1 | 41.9 | 38.7 | 39.2 | 41.8 |
| The prototype's | 40.7 | 35.2 | 41.8 | 38.9 | 39.2 | 41.8 |
| Depth error at 1 Mbps, mm | 1.37 | 1.64 | 1.56 | 1.53 | 1.59 | 1.11 |
| The prototype's | 1.35 | 1.62 | 1.52 | 1.55 | 1.57 | 1.08 |
| Extraction and encoding of 307,200 pixels on an overloaded machine, ms | 7.6 | 6.1 | 7.2 | 7.8 | 6.7 | 7.8 |
| Decoding time, of the prototype's | 0.65 | 0.65 | 0.67 | 0.66 | 0.65 | 0.61 |
| The same in Chromium, the worst of three runs | 0.60 | 0.64 | 0.63 | 0.62 | 0.62 | 0.61 |
| A left-out camera from the best other one, dB | 14.7 | 18.1 | 16.4 | 17.2 | 16.1 | 15.7 |
| From the nearest two | 18.6 | 19.1 | 19.8 | 18.9 | 18.7 | 18.6 |
| From all seven | 18.9 | 19.1 | 20.0 | 18.8 | 19.0 | 18.8 |

Seven streams gain 2.7 dB on average, as nine do on `cello`, and they beat the best one in each of the 48 views. Two streams give nearly
all of that here, since the ring has one height. Person 1 wears a checked shirt.

A decoding time is the median of 15 native or 21 browser passes, each of which decodes all frames with the prototype and then with the
product. On `turn`, `wave`, `walk` and `cello` that method gives 0.64, 0.64, 0.60 and 0.63 natively, and at worst 0.61, 0.66, 0.57 and 0.58 in
Chromium. On `cello` the product's default stops at 5.9 kB, where the prototype decodes 8.3.

**What the pictures show.** Faces and hands are legible, with some ghosting between cameras. The top of the head is missing where dark hair
has no depth in any camera. These are single instants, so flicker on a dancer is still not measured.
