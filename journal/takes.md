# Takes

## The problem

A trial of 0.4.0 as a dance company would use it found that nobody could review a run-through. `record` refused 80 streams and
wildcards, a remote recording lost frames, a local one stored half the bytes once the uplink was full, `replay` could not seek and
replaced the live rig, and `export` had no sound.

## Decisions

**Each studio records its own part, and files are merged afterwards.** One recorder for the space would depend on every uplink. The parts
travel by `rsync` or any other copy. Serving them from the recorder would have needed a listener, a token and range requests for what
`ssh` already does, and the deployment guide assumes `ssh`.

**A cue is state.** It names the take or `null`, and each recorder repeats the latest one with its age. That repairs a missed cue and a
restart with one rule. Ages replace absolute times, because a page's clock can be minutes off. Ordering the cues by those ages alone, and
storing no state, both failed: see [the take's state](take-state.md).

**Off-air material goes to another directory.** A mark inside one file would leave the studio with the first `rsync`. The merge also
refuses such a file by its content, whatever its name. A part's layout has no dancer positions, which may come from an off-air track.

**Each chunk ends with the part's report.** A file that was cut anywhere then still accounts for what it holds. Deriving gaps from
sequence numbers in the merge was rejected, because the file does not say which frames the publisher skipped on purpose.

**Only the top layer ignores the advice.** The payload is embedded, so an unlimited top layer restores all that the lower ones left out.
Lifting every limit would have taken the picture from the other studios. A stream of one layer cannot have both, and keeps the live
picture. Six synthetic cameras of 2 Mbit/s in three layers, behind an uplink of 7 Mbit/s and watched from another site, with `record` in
the studio for 12 s on the testbed, seeds 71 to 73, alternating:

| | kB a frame (16.7 is full) | The remote viewer's `view_quality` |
| --- | --- | --- |
| 632cf11a | 7.3, 7.3, 7.3 | 1.000 |
| With `is_recording` | 16.6, 16.5, 16.5 | 0.935 |

That score counts delivered layers and not their sizes, so it overstates the cost. The first attempt showed no difference, because the
scenario misspelled `follow_advice`.

**More than 64 streams use more sessions.** Raising `kMaxRankingLength` would have changed the C API and the last hop's classes. The
gateway lists the published streams to a recording viewer, since the layout lacks cameras without a pose.

**The page reads a local file with `@mcap/core`.** The C++ reader uses exceptions, ISA-L and blocking streams, so it does not fit the
WebAssembly build. The page therefore needs an index, and `take merge` adds one to an unfinished file.

**The MP4 renderer splats points on the CPU.** A headless browser would have matched the page's picture, at the cost of a dependency
on Chromium. It draws one colour for each depth pixel, so it is less sharp than the page where colours have a higher resolution.

## Measurements

Three sites with delays of 35, 100 and 140 ms, five figure cameras of 1 Mbit/s each, music, and a deadline of 300 ms:

| | |
| --- | --- |
| `take start`, until every camera is recorded | 0.4 and 1.4 s |
| `take stop`, until every part is synced | 0.5 s |
| SIGKILL of each site's active gateway in one take | Complete (one run) |

That take, repeated to an hour (6.9 GB), with its pages dropped from the kernel's cache before each step, on 8 idle cores:

| | Three runs |
| --- | --- |
| Opening it in the page | 0.90 to 1.03 s |
| 30 seeks, median | 257 to 310 ms |
| 30 seeks, worst | 352 to 438 ms. On 3 cores of an overloaded machine it was 1,026 ms |
| `export` of one second to WAV, MP4 and PLY | 0.06, 0.37 and 0.74 s (one run) |
| `export` of 20 s to MP4 at 1280x720 | 2.7 s (one run) |

## Not built

Slow motion that keeps the pitch, copying the parts automatically, a systemd unit for the recorder, and H.264 streams in the page or
the MP4 file.

## What a rehearsal by a non-author found

Merging a merged take dropped its list of gaps. An idle status omitted a site whose recorder had died. Labels with accents were refused,
which over OSC meant no take. A silent track counted as unverified from its last message instead of its last idle report. All are fixed.
Using the index for every export had also hidden all streams behind a damaged first chunk, which a known-issue case caught.
