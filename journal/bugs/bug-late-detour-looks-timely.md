# Bug: a track stays on a detour whose frames every viewer drops as late

- **Found by** a developer (a model): the stored schedules 91006214 and 93005886 failed in 3 and 5 of 12 runs whose first packets
  were a few bytes longer.
- **How it showed.** With asymmetric routes and coarse or no time references, a site moved a track to a relay. Its frames then
  reached the viewer late for the rest of the run, although the source's own link was fast enough.
- **Cause.** The Forest measures delays on the clocks of the hops, and allows for the error of the direct session. The offsets of
  two asymmetric hops add up to another offset than that session's: a detour of 116 ms was measured as 69 ms.
- **Fix.** While the clock margin is coarse, the gateway translates a relayed frame's own stamp with the direct session too. A
  difference of over 10 ms counts as delay. That alone made the track alternate between the two paths, since the prediction for the
  relay stays too low, so a track now also makes no voluntary move to a relay that was late in the last 30 s.
  Both schedules pass all 12 runs. With only the first change, 93005886 failed 3.
- **Test.** The schedules `detour_hides_its_delay_from_the_forest` and `track_returns_to_a_late_relay`.
