# Bug: a track that overloads the uplink is refused on one link after another

- **Found by** an existing test, after a few more bytes in two messages had changed its random run.
- **How it showed.** An uplink fell to 1 Mbps. Its track of 1 Mbps was refused only 10 s later, and a viewer missed 22 frames.
- **Cause.** The uplink's estimate stayed at 1.6 Mbps, so only the link was limited. The track moved to each relay in turn.
- **Fix.** If a second link is congested while one is limited, and two copies do not fit the uplink's share, the uplink counts as overloaded.
- **Open.** With the scenario's seed 8 the track is never refused, also before this change. That cause is not traced.
- **Test.** `TrackOverloadTest.ATrackThatOverfillsTheUplinkIsRefusedUntilTheUplinkRecovers`.
