# Check of release 0.5.0: stored files, the upgrade and the packages

The verdicts are model-labelled. Each check ran once, on two cores of a busy machine, so no figure here is a benchmark. Every space
ran on loopback in a private network namespace.

## Earlier releases

0.2.0 (70374ab), 0.3.0 (e491e8a) and 0.4.0 (a8ae903b) were built from their commits. Each ran its own deployment guide on two sites of two
gateways, with the tests' mocks of `ssh`, `sudo` and `systemctl`, and a real chronyd. It then revoked a camera and a viewer, recorded a
layered camera and a voice, and took one site off the air. The running space was upgraded by the changelog's steps, one site first.
0.1.0 (9ef24cf) was not built: `tests/compatibility/0.1.0` has the files that it wrote.

| What | Result with 0.5.0 |
| --- | --- |
| Space file, space directory and its history | The same credential list. `bundle` issues nothing, and adds `starts_off_air` and `space.sites` to the gateway files |
| Gateway files, and the air, camera, peer, time and reference state | Every gateway starts, and logs no damaged file. The stored `off` and the known time source hold. 0.2.0 stored only its revocations |
| Client bundles | They work unchanged, and the revoked camera stays refused |
| Guests' links of 0.3.0 and 0.4.0 | Two are admitted, and the revoked one is refused |
| Recordings with payload 2 | The same listing. The PLY files are identical, but for the last bit of five coordinates in one frame of two layers. They replay, and export to MP4 |
| The 22 distinct scenarios of the four releases | Each simulates 3 s, or 1 s for `festival`, and exits with 0. `check` and `report` read a run of 0.4.0 |
| The examples `publisher`, `rig` and `viewer` in C, C++ and Python | All 39 pairs deliver frames: rebuilt, as binaries of 0.2.0 to 0.4.0 with the new library, and with each release's own Python binding. No exported symbol is gone |
| The example `realsense_rig` | It compiles and links. It was not run |
| `depth_video.py` | It is unchanged since 0.3.0, and has its own test, which was not run here |
| C#, which has no example: the test programs of 0.2.0 to 0.4.0, with their own binding and with the new one | All compile, and 77 of 90 cases pass. The others expect the old version number (3), or payload 2's resolution (6) or depth error (4) |

**During the upgrade,** a gateway of 0.4.0 logs and reports "the peer speaks protocol version 3, and this program version 2: upgrade this
program", and one of 0.5.0 "upgrade the peer". A client says that the gateway has no protocol version in common with its library. The
warning lasts for 10 s after the peer is upgraded. The two gateways of a site are both active while their versions differ.

The changelog did not say that the `air on` after the upgrade also ends a stored `air off --camera`. It now does.

## The packages and the demo

`./run package` built the three packages in a clone of 892ff8c4. They were unpacked elsewhere, and the clone was moved away. `lintian`
and `systemd-analyze verify` report nothing. The packages were not installed, and no unit ran under systemd. The upgrade from 0.4.0 was
repeated with their executable.

`bundle` wrote three sites of two gateways and an edge. A UDP relay added one-way delays of 35, 100 and 120 ms. The space had 5 fps and a
deadline of 1 s. Each site ran `capture` on a directory of generated images, a recorder and an OSC bridge. During a take, the active
gateways of two sites were killed, and the director then closed her page.

| What | Result |
| --- | --- |
| The take | 56.8 s and complete, with her voice and pointer. It plays in `/take`, and exports to WAV and MP4 |
| Music, started over OSC | None of 2,897 blocks of 20 ms is silent at the farthest site |
| 100 cues from `oscsend` | Both other sites have all of them, in order |
| The director's voice | It reaches the farthest site, also after a crash of her own gateway, which followed the take |
| A guest's link, and a ticket at the edge | Each page shows three dancers and plays the music, without her voice or pointer. A malformed ticket is refused |

In a fresh clone of f71767e7, `./run demo` kept all four promises in two runs on 8 cores, and its page shows the dancers in Chromium. Both runs
warned that the emulator fell behind. A run on two cores that compilers also used had six slow cameras and one late recovery.

## File formats

The variants of each sample had other encodings, line ends, spacing and typing errors.

| File | Variants | Same result | The others |
| --- | --- | --- | --- |
| Space file with the audience and edges | 29 | 12 | 15 are refused by line and key, and 2 name another show |
| Edge file | 29 | 12 | The same |
| `cameras.toml` | 28 | 18 | 9 are refused, and without `relative_to` the pose is in the shared space |
| Rig file | 28 | 18 | 10 are refused. **An empty path gave ": No such file or directory"**, and now names its key |
| Intrinsics as JSON, and as text | 22, 11 | 13, 10 | Refused: invalid JSON or numbers, and empty files |
| The shop's public and private key | 11 each | 9 each | Refused: empty, or with only carriage returns |
| Revoked tickets | 11 | 9 | Carriage returns alone are refused. An empty file revokes nothing |

None was misread. Music is binary, and [the rehearsal](check-rehearsal.md) tried its formats.

## Fixed

| Finding | Now |
| --- | --- |
| Guests and spectators received the director's voice and pointer | [They do not](director.md#who-receives-the-tracks) |
| A director who closed her page made the take incomplete | [Her tracks end without a gap](director.md#how-a-track-ends) |
| A silent track's gap started at its last message | 4997b416 had already fixed that, without a test. After 12 s of silence, the gap starts 0.17 s before the cameras' |
| `take start` returned before an inter-coded upper layer had a key frame | It waits for every layer, for up to 3 s |
| The page was black for a frame, or longer on a slow GPU, whenever its bar changed its height | It is drawn again |

The tests of all but the third fail without their fix.

## Remains

On two cores with three pages in software rendering, the director's page showed that `page-voice` exceeded its rate. A page that stalls for
over 400 ms probably sends its packets in a burst; that was not traced.
