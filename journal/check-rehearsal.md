# Independent check: a whole rehearsal from the manual

The verdicts are model-labelled. The checker wrote none of these features, and read their source only after a failure. Each
scenario ran once, on a busy machine, so no figure here is a benchmark. The fixes were checked again with a build of the checkout.

The packages of 0.5.0 were unpacked outside the checkout. `viewcast bundle` wrote three sites with two gateways each, in a private
network namespace. The kernel had no netem, so a UDP relay added one-way delays of 35, 100 and 120 ms and 0.3% loss. The space had
10 fps and a deadline of 400 ms. Each site ran `viewcast capture` on generated depth images, a recorder and an OSC bridge.

## What held

No step of the manual stopped the rehearsal.

| Scenario | Result |
| --- | --- |
| MP3 and FLAC with cover art, WAV of 24 bits and floats, WAV and FLAC written to a pipe, AIFF, Vorbis, Opus | All load with their durations. M4A, a renamed M4A, six channels and an empty file are refused with a remedy |
| Count-in, pause and seek; a late receiver at the farthest site, whose active gateway and the player's are then killed | The exported WAV has the three clicks. The receiver enters at the right position, resolved to 0.25 s, and has no silence |
| Takes by command, by the director's button and by `oscsend` | All three sites record. A take without faults is complete |
| A recorder is killed at 8.5 s and started at 12.6 s. Another site is off the air from 15.6 to 20.6 s | `unverified from 8.30 to 13.64 s` and `withheld from 15.90 to 21.00 s`, on a clock that starts 0.3 s before the command |
| That take's 308 off-air frames and messages, read with a separate MCAP parser | None is in the site's on-air part or in the merged file. `merge` refuses the off-air part without `--with-off-air` |
| A take starts and stops while a site is off the air, and its recorder is killed. One camera of another site goes off the air | The gaps match those times |
| An active gateway is killed during a take | No frame is lost. The director's tracks are unverified for under 0.1 s |
| Missing, truncated, duplicated and foreign parts | Each is listed as a gap, or refused by name |
| The page `/take` in Chromium | Seek, loop and frame steps work. The screenshots show the marks, and no off-air dancer |
| WAV and MP4, with spaces, accents, `:`, `%` and `<` in their names | `ffprobe` shows the requested durations. The spectrogram lacks the voice while it was off the air |
| The director's link | Her voice is in the take. Another site's wall shows her pointer and view. She does not see her own site while it is off the air |
| A guest's link | The page has no controls, and `/api/publisher` refuses its token |
| `sync_scope=independent` | 9, 43 and 113 ms from the three sites, instead of 107 ms for all. It continues after a takeover and an `air off` |
| OSC with twelve argument types, non-ASCII addresses and bad commands; a piece with HTML in its name | Cues arrive unchanged, errors name their cause, and the name stays text |

## What was fixed

| Finding | Now |
| --- | --- |
| `music load "Act 2/duet.mp3"` loaded another directory's `duet.mp3` | The directory must match |
| From the source: equal names in two directories shared a tempo, and the page could load neither | Tempos are stored by path, and the list names the directory |
| `music load Café` did not find a file with macOS's decomposed accent | libunistring folds the case and normalizes both names |
| Merging a merged, incomplete take dropped its gaps and exited with 0 | The gaps are kept |
| `take status` once omitted an idle site whose recorder was killed, and exited with 0 | It names sites without a recorder while idle too |
| A take's label could not have an accent, an apostrophe or parentheses | It can |
| `export` past the end left an MP4 of one picture, and `NAME.mov` became a directory | Both are refused |
| The manual did not say that subdirectories are not listed, that the director's page holds the voices, or that a takeover interrupts her tracks | It does |

## What remains

The two cases in which a take's gap was longer than its loss [are fixed](check-release-0.5.0.md#fixed).
`music count-in 0` does nothing, because 0 is a released button, and `--at 20:00` is refused with a message about a numeric range.

## Not tried

Sound cards, real microphones and echo cancellation; Firefox; HTTPS; the 5 ms accuracy of the music; `hold` on a beat or bar; OSC
bundles with times; long takes, inter-coded cameras and full uplinks; a full disk; sites without a time reference; edges.
