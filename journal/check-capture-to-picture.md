# Check: from capture to the picture

A tester who wrote none of this code followed the manual on real processes: a space file, `bundle`, two gateways on
loopback at 5 fps with a deadline of 1 s, `capture`, `calibration`, the page in Chromium, `record`, `export`, `replay` and
the Python decoder. The inputs were real recordings of four sensors. All judgements, also of pictures, are model-labelled.

## What held

| Check | Result |
| --- | --- |
| Five Kinect v2 views of one instant, with an imported calibration | The page shows one person. Mirror, wall display and `hide=` work |
| A stage moved by (-3, 0.5, -5) m and turned by 90°, through the space file, `bundle` and SIGHUP | The first camera, the live dancer and the decoded points' mean are at the computed positions to 1 mm. From the equally moved viewpoint, the ranking is the same and the picture looks the same |
| `export` of a take during that move, also with `--start-s` after a later one | The points follow the stage, but see the first finding |
| `replay` of that take | The points' mean is the live one to 1 mm, and the ranking is the same |
| The pages of `calibration markers`, rasterized and projected onto the floor of those five colour images | `snapshot` and `solve` put the cameras 2 to 16 mm from the studio's own calibration |
| A byte order mark and CRLF in the space file, the rig file and JSON; CRLF in `cameras.toml` and the pipe's header | Accepted |
| Unpadded numbers, TUM's layout, 16-bit, RGBA, grey, doubled and absent colours, `.npy` | The same points |
| 8-bit, colour-mapped and TIFF depths; UTF-16; a pipe with wall-clock times, milliseconds, wrong image sizes or a stray line | Exit code 2, with the cause |
| A take of 0.4.0, with 21 instants | 20 PLY files are identical to 0.4.0's. The one with only layer 0 differs by at most 0.0005 mm. Its replay shows in the page |
| The Python example of 0.4.0's payload page, with either release's bindings; a C++ encoder and decoder compiled with 0.4.0's headers | They run with the new library. The points' mean is the same to 1 mm in C++, and to 1 cm in Python |

## Findings that are fixed

| Finding | Fix |
| --- | --- |
| In both takes with a stage move, one PLY file had some cameras at the old stage and the others at the new one | A layout applies from the next instant |
| Images named by clock time, or `SECONDS_NANOSECONDS`, played in the wrong order without a message | They are refused |
| A float32 array of millimetres was published without points or a message | It is refused |
| `0012_depth16.png`, `depth_0012_cam0.png` and a `depth_colormap` directory were refused as different series | The last number that varies is the key, and colour maps are ignored |
| float64 arrays, `Intrinsics.JSON`, and a text matrix with a byte order mark, commas or a comment were refused | They are read |
| The manual said that a single camera needs no calibration, but the page shows no camera without a pose | The manual gives the table |

## Findings that remain

- **A real, fixed structured-light camera is reported as moved**, by 12 and 32 mm, twice in a take of 108 frames. Its colour
  image shifted by at most 0.2 pixels, while its median depth changed by 1% in steps. The detector has no term for a
  drift of the depths. The manual now says so. A fixed RealSense had no report in 40 frames.
- A wrong depth unit in a 16-bit image can put everything outside the capture volume. Frames without points are then
  published, and the log is silent. Intrinsics of another resolution, in a file without a size, are not noticed either.
- `stage=SITE` ignores where the cameras are. It showed a studio with one camera from the side, as a thin shell.
- `export` writes `SITE-cameras.toml` in the shared space, so a replaying site that uses it cannot move its stage.

## Not tested

Sensor hardware and drivers, printed sheets, a real GPU, Firefox, headsets, C#, Unity, the installed packages, a standby
during a move, several capture machines, slow links, and 0.4.0's RealSense example.
