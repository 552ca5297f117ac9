# Bug: one spectator's request can stop all sound on an edge

- **Found by** a reviewer (a model), by reading.
- **How it showed.** A viewer that named 256 nonexistent tracks could remove the real ones from the edge's request to its parent.
- **Cause.** An edge kept the first 256 tracks by name. A gateway kept those with the most browsers.
- **Fix.** Both use `SharedDataRequest`, which puts the tracks of the catalog first.
- **Test.** `SharedDataRequestTest.NonexistentTracksDisplaceNoTrackOfTheCatalog`.
