# A take lacks the first 0.4 s of its music, and is `complete`

- **Found by:** An independent tester (a model).
- **Symptom:** One timed OSC bundle started a take and the music. The export had 0.58 s of the piece's first second, and
  `merge` said `complete`.
- **Cause:** The player publishes a sample one lead before it is heard. `PartRecorder` fetches tracks only from 100 ms
  before the cue.
- **Fix:** The recorder subscribes to its site's tracks of the formats `music` and `osc` 2 s earlier, and keeps the messages
  whose presentation time is in the take. That also keeps timed cues that were sent just before the take. `export` adds the
  lead to a gap of the music, or of its site.
- **Test:** `Regression.recording.take_lacks_opening_of_music`, which now also checks cues, and
  `test_a_gap_of_the_music_counts_at_the_time_at_which_it_is_played`.
- **First attempt:** The earlier messages reopened the closed track of a player that had just exited, which made the take
  `unverified`. `player_stopped_before_take_fails_it` guards that.
- **Cost:** A take with a running player begins up to one lead before its command.
- **Not chosen:** Fetching all tracks earlier would add a backlog to each take's start, and gaps from before the take. A cue
  that is sent over 2 s before the take has [its own fix](bug-take-lacks-cue-sent-long-before.md).
