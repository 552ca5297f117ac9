# Bug: plan ignores layer limits

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The only viewer limits its streams to layer 0, which uses 2 of an uplink's 10 Mbps.
- **How it showed.** The test expected a gain below 0.10; got 0.26.
- **Cause.** `status_reader.cpp` reads only stream names, although the status has the cause `layer_limit`
  (`status_json.cpp`).
- **Fix.** The status has each stream's `layer_limit`, and a scenario's ranking has `layer_limits`.
- **Test.** `SpaceRecording.PromisesNoGainForLayersThatTheViewerExcludes`. The tester's real-process case gave 0.0.
