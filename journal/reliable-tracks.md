# Reliable subscriptions to data tracks

Cues and recordings had the 300 ms deadline of live audio. At 180 ms of delay no retransmission fits into it, so every
outage and every overfilled queue lost messages for good, while the track stayed `available`.

## Choices, made without a measurement

- **The subscriber requests, end to end.** Acknowledgements per hop cannot cover a crash without durable state.
- **A request carries its return path.** A table of pending requests would merge those of many subscribers, but it needs
  timeouts and limits. The gateway's cache merges their repetitions instead. The path raised the event size from 1,000
  to 1,060 bytes.
- **Gateways cache too.** A script that publishes a cue and exits takes its log with it.
- **The start is an age, not a time.** A browser's clock is unknown to the gateway. Each hop adds its round-trip time, so
  the subscription starts early rather than late. That estimate alone was wrong: an independent check found that a pause of 0.3 s at a
  gateway moved the start, and silently omitted up to 22 messages. The answer now states the age that it used. The subscriber accepts it
  only if that age covers the whole exchange, and otherwise asks again with a doubled margin.
- **The publisher summarizes expired messages,** one entry per second. Otherwise a long off period would read as a loss.
- **A new state, `lossy`.** Neither `bandwidth` nor `unreachable` is true of a track that has lost one message. Each packet
  names the newest private message, so that an off period of any length is no loss.

## Results

`ReliableTrackTest` runs a route of two 60 ms hops in the simulator. No message is lost in a partition of 10 s, in a
restart of every gateway, under 30% loss with messages of 8,192 bytes, or when the publisher exits or restarts in a
partition. After a partition of 70 s, each sequence number is either delivered or reported as lost.
