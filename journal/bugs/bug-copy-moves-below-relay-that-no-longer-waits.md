# Bug: a copy moves below a relay that no longer waits for it, and evicts another track

- **Found by** a developer (a model), in the stored schedule 47004764.
- **How it showed.** A source's only child moved below a relay with a double bid. That evicted another track for 250 ms at two
  sites, and freed no copy.
- **Cause.** The source's grant listed the relay as waiting. The relay withdrew its request, but the changed list was not urgent,
  and on a thin uplink such changes wait for hundreds of milliseconds.
- **Fix.** An answer that drops a withdrawn relay leaves at once. Doing so for a granted relay too kept 3 of the 200 `RandomForest`
  networks from coming to rest in time; two of them were waiting for the draw of a move for speed.
- **Test.** That schedule.
- **Open.** The withdrawal of a standing request is not urgent either. The schedule still failed 3 of 12 runs whose first packets
  were a few bytes longer, instead of 6. Its lowest rank misses a third of its frames behind two full uplinks, with or without the
  fault, and the check fails if only the run with the fault misses three in a row. Dropping the sender's margin before a relay's
  target also gave 3 of 12, and was not kept.
