# Independent check of recording and replay

The verdicts are model-labelled. The code is that of 240876a8, before publishers marked private data. Each scenario ran
once on real processes: two sites, two layered cameras, a cue track and a pose track, with recorders at both sites.
Numbered payloads were compared with the files and the verdicts.

## What held

- Healthy takes exit with 0 on links of 40 and 170 ms, with 1% loss, without a time source, and across a failover.
- Crashes of a lone gateway and cuts of 0.6 and 4 s exit with 1 and count the lost frames exactly. Tracks lose nothing.
- Late, stopped and restarted cameras are `unverified`. Silence is no loss.
- `replay` exits with 0 when healthy and across a failover, and with 1 after a crash or a pause of a lone gateway.
- Recordings of 0.4.0 list and replay. Their export was not checked.

## Findings

1. After `air off` and `air on`, a remote reliable subscription never resumes. The probable cause is that no publisher
   marks private messages yet; that is unconfirmed.
2. A take that ends off the air exits with 0 and calls lost public frames withheld: about 11 after a cut of 0.7 s before
   `air off`, and over 70 after an `air on` behind a cut link. The proposed fix calls such an end `unverified`.
3. By the code, a take of under 3 s can succeed without a frame of a required stream.
4. An off-air period costs a remote stream a public frame or layer at `air on`, so the take exits with 1.
5. A cut of the first 2 s costs 28 frames per stream and exits with 0, within the documented 3 s to join.
6. A recorder that is paused for 2 s fails a complete wildcard take with "site a was unreachable".

## Replaced tests

`AShortTakeNeedsAFrameOfEachStreamOfItsFirstRanking` has no replacement (finding 3). Neither have the unit tests of a
site that returns to the layout, and of an offline camera whose site leaves it while joining.
`late_message_hides_stalled_track` now needs `--max-silence-s`, as designed. The other edits of existing SDK and command
tests in 06079eab are as strict. The track and session-loss tests were compared only by name.
