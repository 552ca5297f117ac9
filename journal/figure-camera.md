# The figure camera and its payload

## Problem

The demo needs real depth-plus-colour frames from 80 cameras at 15 fps, 1,200 frames a second, on as few as 2 cores, in a format
that a browser decodes with what it has.

## Format

JPEG for colour, and zlib for depth, which `DecompressionStream` decodes. A 16-bit PNG was rejected without measuring, because a
canvas returns 8 bits; so was video, because WebCodecs has no portable lossless depth. Depth is one byte per pixel, the
difference from the previous foreground pixel in 2 mm units, so that silhouette edges cost no large jumps to and from zero.
That gives 4.9 bits per point at 360 rows. The image is cropped to the figure: 24,000 pixels of the sensor's 225,000.

Payloads are padded to the scenario's frame size. Otherwise the demo would carry 1 Mbps per stream instead of 15, and show no overload.

## Cost

Microseconds per frame on one core of an AMD EPYC, over 1,500 poses, while other jobs ran:

| rows | pose | depth | shading | encoding | points | bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 360 | 4 | 424 | 283 | 299 | 6,410 | 8,165 |
| 240 | 3 | 205 | 137 | 153 | 2,849 | 5,078 |
| 160 | 3 | 107 | 69 | 85 | 1,267 | 3,246 |
| 120 | 3 | 68 | 44 | 59 | 712 | 2,424 |

At 360 rows the demo's cameras used 1.8 cores, against 0.6 with random payloads at full rate.

| attempt | result |
| --- | --- |
| Follow each capsule's span from row to row instead of testing its whole rectangle | Depth 375 against 424 to 509 µs at 360 rows, and no gain at 160. Removed: hits cost the time, not misses. |
| Pad colours by runs instead of by pixel | Shading 273 against 283 µs, within noise. Kept, because it is simpler. |
| Choose the rows from the number of cores | Kept: for 80 cameras, 146 rows on 2 cores and 360 from 13 cores. |

No stage dominates, so vectorizing one would gain at most a third, while the resolution gains a factor of 4.
