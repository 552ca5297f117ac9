# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes
the code of its time, and the [manual](../README.md#documentation) describes today's. [Bugs](bugs/README.md) have an index of
their own.

## Trees and ranks

- [forest-auction](forest-auction.md): Trees that sites build by bidding
- [forest-objective](forest-objective.md): One objective for value, latency and change
- [central-planner](central-planner.md): A central planner against joins by the receivers
- [pooled-bids](pooled-bids.md): Bids that keep rank order, and trees that stay at rest
- [expected-weights](expected-weights.md): Bidding for what a moving viewer will need
- [blank-cost](blank-cost.md): A bid that rises while a viewer is blank
- [tail-viewers](tail-viewers.md): The viewers that the sum of ranks neglects
- [forest-bottlenecks](forest-bottlenecks.md): Full links and downlinks, and sites that cannot relay
- [forest-standing-refusals](forest-standing-refusals.md): Three refusals that lasted too long
- [source-routing](source-routing.md): Trees that the source plans and each frame carries
- [routing-plateau](routing-plateau.md): What keeps source routing below its bound
- [flicker](flicker.md): Layer drops on full uplinks
- [added-latency](added-latency.md): The latency beyond the fastest path
- [where-the-time-goes-studios](where-the-time-goes-studios.md): Where the time goes between studios
- [where-the-time-goes-studio-day](where-the-time-goes-studio-day.md): Where the time and the points go on `studio_day`
- [latency-tail](latency-tail.md): The tail of the added latency, late wakeups and the longest blank
- [key-frame-trees](key-frame-trees.md): Two designs for key frames that gained nothing
- [coverage-ranker](coverage-ranker.md): Ranking cameras by the surface that they add
- [pose-prediction](pose-prediction.md): Prefetching from a predicted pose

## Large spaces

- [membership](membership.md): Which sites keep sessions to each other
- [large-spaces](large-spaces.md): 256 sites, and what a crash does to deep trees
- [flash-crowd](flash-crowd.md): A source that advises its trees when a crowd arrives
- [festival-losses](festival-losses.md): Where 64 sites lose against their bound
- [route-withdrawal](route-withdrawal.md): Withdrawing the routes of a dead site
- [control-bytes](control-bytes.md): The control traffic between sites

## Transport

- [session-handshake](session-handshake.md): The handshake and the session table
- [addresses](addresses.md): Host names, NATs and sites that only dial out
- [wire-format](wire-format.md): A wire format that can evolve
- [segment-format](segment-format.md): The format of frame packets
- [send-order](send-order.md): The order in which frames leave
- [send-queue-limit](send-queue-limit.md): The size of the send queue
- [loss-repair](loss-repair.md): Retransmission and parity
- [paced-queues](paced-queues.md): The time that pacing costs
- [deadline-and-bytes](deadline-and-bytes.md): Where the deadline and the bytes go

## Capacity

- [downlink-headroom](downlink-headroom.md): Why full downlinks overflowed
- [capacity-estimation](capacity-estimation.md): Capacity from a fitted queue model
- [bottleneck-model](bottleneck-model.md): One model for shapers, policers, TCP and Wi-Fi
- [bottleneck-benchmarks](bottleneck-benchmarks.md): The estimator on each kind of bottleneck
- [line-conditions](line-conditions.md): Telling policers from loss, and queues from longer routes
- [estimator-recovery](estimator-recovery.md): Estimates that stayed wrong

## Key frames and encoders

- [key-frames](key-frames.md): Streams whose frames depend on each other
- [key-frame-slots](key-frame-slots.md): Key frames that take turns on the uplink
- [key-frame-scheduler](key-frame-scheduler.md): One scheduler for all key-frame requests
- [encoder-advice](encoder-advice.md): Advising encoders of a rate
- [real-encoders](real-encoders.md): Making real encoders follow the advice

## Time

- [proved-delivery](proved-delivery.md): Delivering only proved frames, also without a time source
- [time-references](time-references.md): Time references, and how gateways judge them
- [chrony-raw-samples](chrony-raw-samples.md): Bounding chronyd's time by its raw samples
- [peer-clock](peer-clock.md): A peer's clock offset from its least delays
- [clock-error-bound](clock-error-bound.md): A bound on the clock error in every frame
- [clock-state-after-restart](clock-state-after-restart.md): Remembering a clock step across a restart
- [cpu-starvation](cpu-starvation.md): Clock offsets on an overloaded machine
- [capture-grid](capture-grid.md): Shared capture ticks without a master
- [sync-window](sync-window.md): The 33 ms window without a global clock

## Playout and refusals

- [delivery-gate](delivery-gate.md): One gate that checks every delivered event
- [playout-release](playout-release.md): When to release an instant
- [playout-layers](playout-layers.md): Playout of layers, and of slow cameras
- [independent-playout](independent-playout.md): Instants for each site
- [refusal-evidence](refusal-evidence.md): Refusals that carry their evidence
- [reason-replacement](reason-replacement.md): When one refusal replaces another
- [fresh-reasons](fresh-reasons.md): Reasons that state only fresh observations
- [false-reasons](false-reasons.md): False reasons that the fault search found
- [stale-evidence](stale-evidence.md): Evidence that nothing renewed
- [stated-bounds](stated-bounds.md): A delay in a refusal is a bound

## Failover

- [failover](failover.md): The election inside a site
- [failure-detector](failure-detector.md): Telling a busy gateway from a dead one
- [false-takeovers](false-takeovers.md): Takeovers from gateways that were alive
- [takeover-sequences](takeover-sequences.md): When the successor fails too
- [isolated-gateway](isolated-gateway.md): Replacing a gateway that has lost the other sites
- [standby-copies](standby-copies.md): A crash during a long join
- [graceful-stop](graceful-stop.md): What a graceful stop costs
- [uplink-limit-division](uplink-limit-division.md): One uplink limit for two active gateways

## CPU time and overload

- [relay-efficiency](relay-efficiency.md): The CPU time of relaying
- [cpu-per-wakeup](cpu-per-wakeup.md): The cost of a wakeup
- [host-model](host-model.md): Real machines against the simulator
- [cpu-model](cpu-model.md): A deterministic CPU model, and load shedding
- [large-audiences](large-audiences.md): Many native viewers on one gateway

## Browsers and audiences

- [browser-client](browser-client.md): One viewer core for native programs and browsers
- [last-hop](last-hop.md): One last hop for gateways and edges
- [browser-bursts](browser-bursts.md): Browsers that join one gateway at once
- [websocket-write-path](websocket-write-path.md): The write path of an edge's WebSockets
- [home-lines](home-lines.md): Browsers that share a slow line
- [edges](edges.md): Edges, and the isolation of the audience
- [edge-admission](edge-admission.md): Admission at an edge
- [handshake-scheduling](handshake-scheduling.md): Handshakes at a full listener
- [browser-retries](browser-retries.md): When a browser retries, and when it leaves its edge
- [edge-failover](edge-failover.md): A browser's move to another edge
- [where-the-time-goes](where-the-time-goes.md): Where the time goes in a public show on many machines
- [viewer-page](viewer-page.md): The page's VR, reloads and bundling
- [surface-renderer](surface-renderer.md): Drawing several depth cameras as one dancer

## Privacy and access

- [derived-data](derived-data.md): Derived data keeps the privacy of its input
- [guarding-state](guarding-state.md): Data must not overtake the state that guards it
- [reload-confirmation](reload-confirmation.md): The running process confirms a reload
- [off-the-air-by-default](off-the-air-by-default.md): Off the air unless a running process remembers an `on`
- [off-the-air](off-the-air.md): The design that it replaced
- [replaced-gateways](replaced-gateways.md): What `air off` can confirm after a gateway was replaced
- [revocation-records](revocation-records.md): Revocation without clocks
- [guests](guests.md): Guests, and access that expires
- [tickets](tickets.md): Tickets that a shop signs
- [reverse-proxies](reverse-proxies.md): Requests through a reverse proxy

## Data tracks and rehearsal tools

- [repair-backlog](repair-backlog.md): Fetching a backlog of reliable messages
- [take-state](take-state.md): The take's state
- [take-verdict](take-verdict.md): One verdict for a take
- [data-tracks](data-tracks.md): Audio and data beside the streams
- [reliable-tracks](reliable-tracks.md): Reliable subscriptions
- [track-hop-window](track-hop-window.md): One paced rate for the tracks of a hop
- [audio-latency](audio-latency.md): Audio latency that returns to its target
- [music-and-osc](music-and-osc.md): Music at one time in all studios, and OSC
- [director](director.md): How a page publishes
- [recording-container](recording-container.md): MCAP as the recording's format
- [recording-completeness](recording-completeness.md): Recording without playout, and a verdict from sequence numbers
- [takes](takes.md): A recorder at each studio

## Capture and payloads

- [capture-program](capture-program.md): The capture program
- [marker-calibration](marker-calibration.md): Calibration from printed markers
- [foreground-extraction](foreground-extraction.md): Removing the room
- [stage-placement](stage-placement.md): Stages that move
- [embedded-codec](embedded-codec.md): The embedded wavelet codec
- [payload-version-3](payload-version-3.md): The payload that carries it
- [held-out-dancers](held-out-dancers.md): The codec and the renderer on persons that they were not tuned to
- [layered-payload](layered-payload.md): The layered payload of version 2
- [payload-rate-control](payload-rate-control.md): Rate control of version 2
- [figure-camera](figure-camera.md): The demo's camera
- [video-input](video-input.md): H.264 from a pipe
- [pipe-cameras](pipe-cameras.md): Pipes whose frames do not pair, or outrun the ticks
- [stated-capture-times](stated-capture-times.md): Live input that states its capture times

## SDKs and operation

- [c-abi](c-abi.md): A C ABI that can grow
- [python-bindings](python-bindings.md): Python bindings with ctypes
- [portable-clients](portable-clients.md): Clients on Windows and ARM, and in C#
- [packaging](packaging.md): The Debian package, and a guide that is its own test
- [space-file](space-file.md): One file for a space
- [diagnosis](diagnosis.md): Diagnosis and history in the gateway
- [intermittent-faults](intermittent-faults.md): Showing faults that come and go
- [dashboard-attribution](dashboard-attribution.md): Dashboard statements that named the wrong cause
- [planner](planner.md): Finding the upgrade that helps most

## Test methods

- [ci-on-8-cores](ci-on-8-cores.md): How CI fits 8 cores
- [fragile-schedules](fragile-schedules.md): Stored schedules that pass only by their trace
- [simulator-design](simulator-design.md): How the simulator advances time
- [link-emulator](link-emulator.md): The link emulator and the launcher
- [multi-machine-testbed](multi-machine-testbed.md): The testbed on many machines
- [measuring-field-conditions](measuring-field-conditions.md): Measuring layers, rigs and references
- [independent-checker](independent-checker.md): A checker that is written from the specification
- [promise-audit](promise-audit.md): A black-box audit of the promises
- [fault-search](fault-search.md): Random schedules of faults
- [lasting-fault-search](lasting-fault-search.md): Schedules whose faults never end
- [known-failure-kinds](known-failure-kinds.md): Failures that are known from similar systems
- [library-assumptions](library-assumptions.md): Assumptions about libraries, against their sources

## Comparisons

- [baseline](baseline.md): The first working version
- [baseline-comparison](baseline-comparison.md): That version against the tuned one
- [zenoh-on-hot-studio](zenoh-on-hot-studio.md): Zenoh on a scenario with one popular studio
- [cost-of-0.4.0](cost-of-0.4.0.md): What the fixes of 0.4.0 cost
- [release-0.5.0-measurements](release-0.5.0-measurements.md): 0.5.0 against 0.4.0, with every run

## Independent checks, and the state of a release

- [status-bug-round](status-bug-round.md): Each family of bugs in the work on 0.6.0, with the costs
- [changed-tests-0.6.0](changed-tests-0.6.0.md): The tests that 0.6.0 replaced
- [status-0.5.0](status-0.5.0.md): Every requirement of 0.5.0, with its figure
- [changed-tests-0.5.0](changed-tests-0.5.0.md): The tests that 0.5.0 deleted, replaced or loosened
- [check-promises-0.5.0](check-promises-0.5.0.md): The promises, checked on records of real processes under faults
- [check-replaced-tests](check-replaced-tests.md): A check of those tests, and of failover
- [weakened-checks](weakened-checks.md): The tests that 0.4.0 replaced or loosened
- [tests-that-cannot-fail](tests-that-cannot-fail.md): Tests that passed whether or not their bug showed
- [tests-against-0.4.0](tests-against-0.4.0.md): The tests of the fixed bugs, run against 0.4.0
- [external-scripts-0.5.0](external-scripts-0.5.0.md): The external bug scripts on 0.5.0
- [check-release-0.5.0](check-release-0.5.0.md): Stored files, the upgrade and the packages
- [check-access](check-access.md): Revocation and reverse proxies
- [check-privacy-edges](check-privacy-edges.md): Privacy, edges and tickets
- [check-clocks-tracks-uplink](check-clocks-tracks-uplink.md): Clocks, tracks, private marks and the uplink limit
- [check-last-hop](check-last-hop.md): The last hop
- [check-pipes](check-pipes.md): Live input
- [check-recording](check-recording.md): Recording and replay
- [check-capture-to-picture](check-capture-to-picture.md): From capture to the picture
- [check-rehearsal](check-rehearsal.md): A whole rehearsal from the manual
- [check-dashboard](check-dashboard.md): The dashboard
