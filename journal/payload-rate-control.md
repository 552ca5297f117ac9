# Rate control in the depth-plus-colour codec

**Constraint.** Advice is per layer, but the format has one depth unit and one JPEG, and released decoders must read the result. The encoder can
round each layer's depth residuals, and each layer owns a band of the JPEG quantization table. Neither needs anything of the decoder.

**Method.** 500 frames of a 7-Scenes sequence (Shotton et al., Microsoft Research), 640x480 at 15 fps, 13.3 Mbps uncontrolled. Every 10 frames each
layer gets a new target between 0.35 and 0.95 of its mean size. The figures are the share of layers within 10% of the target, or of their uncontrolled size if that is less.

| rounding | frame 1 | frame 2 | frame 3 | later | worst later miss |
| --- | --- | --- | --- | --- | --- |
| One real-valued step | 71% | 89% | 91% | 90% | 54% |
| Runs of pixels alternate between two of the steps 1, 3, 7, 15, 31, 65 | 76% | 94% | 97% | 99.3% | 12% |

With one step the controller kept re-encoding, at 10 to 13 ms a frame. The likely cause is that the size jumps where the step meets the Kinect's own
quantization. Mixing two steps makes the size continuous, and takes 7 to 9 ms against 7 uncontrolled. At half the rate it costs 0.8 mm of RMS error.

**The floor** is 0.31 of layer 0 and 0.17 of the upper layers, at the coarsest step. Holes and silhouettes are never rounded.

**Colour's share.** Scaling JPEG by the cube root of the coarseness, not its square root, gains 1.0 dB at half the rate. It raises the depth error from
6.3 to 8.7 mm and the floor from 2.7 to 3.3 Mbps, so the square root stays.

**Quality by rate**, on 640x480 frames of 7-Scenes:

| Mbps | 12.8, no target | 10.7 | 8.0 | 5.3 | 2.7, the floor |
| --- | --- | --- | --- | --- | --- |
| Depth error, RMS / largest, mm | 0.7 / 1 | 1.5 / 3 | 3.8 / 15 | 9.7 / 40 | 32 / 65 |
| Colour PSNR, dB | 39.4 | 36.1 | 34.0 | 31.4 | 29.6 |

A target of 60% takes 0.8, 9 and 36 ms a frame at 160x120, 640x480 and 1280x960, against 0.7, 7 and 21 ms without one.
