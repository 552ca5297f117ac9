# A browser on a slow line lost streams that fit, for up to 8 s

- **Found by** CI, as failures of `slow_browser_with_sound_is_steady` (81 of 151 instants) and `browser_reason_omits_slow_link`. On a busy machine, they
  failed in 1 of 21 and 1 of 24 runs.
- **Causes,** from traces of the acknowledgments:
  - TCP joins messages that wait into one packet. A small message at its front arrives after a gap, which the link model took for an idle path. So the
    base delay followed the sender's own queue, which then grew to 700 ms, or overflowed in a probe. The modelled link of the tests joined nothing.
  - After a probe, the frames behind its padding were dropped. That lowered the budget to the model's rate, which a single sample had just set, such as
    0.67 Mbps on a line of 1.2. The next probe was then 8 s away.
- **Fix:** when the round trip has grown by half and 20 ms, frames wait until the messages in flight have arrived. Drops within 300 ms of a probe lower nothing, a
  limited budget falls only at the second drop, and the first reduction after a raise is at most 15% of the probed rate.
- **Options,** as runs of 100 modelled lines that lost over 5% of the third studio; and that lost audio:

  | The page stalls for up to | 0 ms | 60 ms | 150 ms |
  | --- | --- | --- | --- |
  | Before | 3; 1 | 2; 1 | 4; 31 |
  | Only the drain | 1; 0 | 1; 0 | 17; 4 |
  | Only the 300 ms | 1; 1 | 1; 1 | 2; 33 |
  | Both | 0; 0 | 1; 0 | 5; 4 |
  | All four (from 200 lines) | not run | 0; 0 | 3; 4.5 |

  A gentler probe after a flat phase gained nothing. With real Chromium, the drain alone made the first case fail in 2 of 12 runs.
- **Regression,** found by a second independent tester (a model): a deep fall now took two reductions, and the second reset the probes' back-off. On a modelled line that dips
  every 4 s, the top rank fell from 96 to 79% of its frames. A fall below 40% of the probed rate now counts at once. Keeping the back-off across
  two reductions worked too, but cost upper layers: 41.8% of them on 78 modelled lines, against 44.0% with this remedy and 43.3% before.
- **Cost:** a route that grows by that much delays frames once by a round trip. On modelled lines whose delay swings by 100 ms or more, that costs the top rank up to 4 points.
  A line that is already limited and falls further is refused layers
  up to 370 ms later. With stalls of 150 ms, 3% of lines still lose a stream for seconds.
- [The second case had further causes.](bug-status-fills-slow-browser-line.md)
- **Tests:** `SlowLink.ThreeStudiosWithSoundAreSteadyAlthoughTcpJoinsMessagesAndThePageStalls`, and three of `LinkBudgetProbe`. All four failed without the fix. A fourth of that suite covers the regression.
