# Payload version 3

**Problem.** Version 2 (zlib depth, progressive JPEG) needed 50 to 99 kB for a picture of a person in a room, and its rate
control re-encoded up to five times and still missed. The [embedded coder](embedded-codec.md) had no container, no layers
and no browser decoder.

**Recordings.** All show persons, and none a dancer. None is in the repository.

| name | content | source on GitHub |
| --- | --- | --- |
| `turn` | An upper body turns; structured light | Tomaat/CV2 |
| `wave` | A standing person moves the arms; RealSense | felixchenfy/ros_openpose_rgbd |
| `walk` | Up to five walkers; structured light | miguelfscpaulino/PIVProj |
| `cello` | One instant from ten Kinect v2 (Joo et al., CMU Panoptic) | unclearness/pyrgbd |
| `shirt` | Four frames of two persons who hold a shirt. Not used for tuning | DeformableFriends/NeuralTracking |
| `group` | One frame of four persons outdoors. Not used for tuning | lmb-freiburg/rgbd-pose3d |

The masks are depth limits or a learned room, and so model-made. On the last two, version 2 with the same masks needs about
13.6 and 24.6 kB at equal quality, and version 3 needs 2.43 and 7.96.

## Decisions

**A flag for the pose's space.** Making every version 3 pose relative to the studio would have displaced the dancers of
each program that passes a shared-space pose to `encode_image`, silently. So `encode_studio_image` is a new call. It also
carries the colour scale, for which the image struct had no room.

**Layers end at a bit plane or at their target size.** Filling each layer up to its advice was rejected: on a fast link
layer 0 would take everything, and the utilities, which a publisher declares once, would be false. Each plane about
doubles the bytes for 3.5 dB. The last plane of the prototype (step 3, 48 dB, 21 to 52 kB) mostly codes sensor noise, so
the default stops at step 6.

**Utilities.** A prefix's share of the squared error that it removes is above 0.9 even for layer 0, and would starve the
upper layers. We use its share in decibels, in a view from 30° away. On the six recordings it is 0.41 to 0.57 at plane 5,
0.45 to 0.61 at plane 4, and 0.68 to 0.80 at plane 2. The constants are 0.5, 0.55 and 0.75.

**A shape that does not fit.** The shape cannot be truncated. Exceeding the target would make frames late, so the encoder
subsamples depth and keeps the colours' resolution. That also coarsens the upper layers.

**Reduction.** Layer 0 decodes at half the resolution. That costs 0.7 dB on `turn` and 3.3 dB on `walk`, with
nearest-neighbour enlargement, and halves the time. At most 0.9% of its points are over 5 pixel widths from the true
surface, and 0.001% over 20. The rule follows the layer and not the content, so the resolution does not change from frame
to frame.

**Colour scale.** The colour step doubles with each level, since a pixel's weight in the picture falls by 4. Against
`cello`'s colours at 3 times the depth's resolution, scales 1, 2 and 4 give 20.8, 26.3 and 34.9 dB for 6.0, 9.4 and
12.1 kB. At 4 kB they give 20.8, 24.8 and 27.5 dB.

**Flicker.** The transform's lattice started at the bounding box, so a moving arm changed the errors of a still torso. The
RMS change of still colours in layer 0 of `wave` was 2.96 levels. Aligning the box to 8, 16 and 64 pixels gives 2.69, 2.40
and 2.30, at the same sizes; the sensor's own is 2.28. We chose 16, because the empty margin is decoded too. Only `wave`
has still parts, and nobody has judged the flicker by eye.

## Decoding time

The figures are ratios to the prototype at 1 Mbps, from alternating runs on a busy machine. They vary by about 0.05.

| change | `turn` | `wave` | `cello` |
| --- | --- | --- | --- |
| Before | 0.71 | 0.72 | 0.81 |
| A flag branches on its value before it updates the coder | 0.64 | 0.66 | 0.76 |
| All four lifting steps in one pass: rejected | no gain | no gain | no gain |
| Prefetching in the transposed gather: rejected | no gain | no gain | no gain |
| The innermost loop keeps its block's pointers by value | 0.61 | 0.61 | 0.68 |

`walk`, `shirt` and `group` end at 0.52, 0.62 and 0.48. Clang ignored `always_inline` on the definition of an explicitly
instantiated member; on the declaration it gains 14% in WebAssembly. In Chromium the ratios of `decodeDepthImage` are then
0.59, 0.69, 0.56, 0.70, 0.59 and 0.60, in the order of the first table.

The target of 0.4 is missed. Significance decisions take half of the time, and they are serial: each selects its model by
its neighbours' results, and its branch is as unpredictable as the data. The synthesis takes a fifth, of which about 40%
waits for the gather's loads. Untried: two interleaved coders, and a run mode for sparse candidates.

**A cost.** Version 3 is slower than version 2 on a whole room of 640 by 480 pixels. With fixed steps it took 151 kB, 47 ms
to encode and 29 ms to decode. The default steps now grow in proportion to the pixels beyond 80,000, which gives 77 kB at
37.5 dB, 25 ms and 19 ms. Version 2 took 129 kB at 35.8 dB, 6 ms and 5 ms.

## Through gateways

[The manual](../docs/benchmarks.md#pictures) has the table. On whole rooms, version 2 was 6 dB behind advised x264; on
persons without a background, version 3 is 7 to 8 dB ahead. Three things favour it there. A turn needs no key frame, so
rank 1 is sharp 99.6% of the time against 95%. x264's preview has a quarter of the resolution. And x264 subsamples chroma.
Its black background was unfair to it: on the layout `near`, filling the background raises it from 33.9 to 35.0 dB at a
link scale of 0.2, and from 29.3 to 30.7 dB at 0.05. One of the 24 runs, of x264, reported cameras that were too slow.
