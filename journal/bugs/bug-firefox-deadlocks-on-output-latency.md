# Firefox freezes at Play on the take page

- **Found by** CI, and by an independent tester (a model), as an untraced failure of `Firefox.take`.
- **Symptom:** the click on Play never returned, in 3 of 50 rounds of that subtest on a loaded machine.
- **Cause:** stacks of the frozen Firefox 153 show a cycle. The page's thread waits for the audio server's RPC thread, which waits for
  PulseAudio's lock. PulseAudio's thread holds that lock while it waits for the audio callback, which waits for the graph's thread, which
  waits for a mutex. Firefox has no symbols here, so the call is inferred: the page's only synchronous query of the audio stream
  was `outputLatency`, which it read every 10 ms from the start. By Firefox's source, `getOutputTimestamp` makes the same query.
- **Not confirmed:** a blank page that polled either one did not freeze in 120 rounds.
- **Fix:** in Firefox on Linux, the pages call neither. 63 rounds of the subtest then had no freeze.
- **Cost:** there, the take page's picture leads its sound by the output's latency. The viewer page loses nothing, because Firefox subtracts
  the latency from both times of its timestamp.
- **Test:** in the Firefox suites, both calls throw.
