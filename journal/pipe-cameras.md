# Pipes whose frames do not pair, or outrun the ticks

**Unpaired frames.** The pairer dropped a frame without a partner, and then everything up to the next key frame: 280 of 300 main frames with a 5 fps
preview. Every frame needs layer 0, and an omitted upper layer needs a key frame to return. An empty dependent payload satisfies both rules.
Repeating the last preview would cost bandwidth, and break an inter-coded preview. With B-frames, FLV's timestamps differed only by rounding, so
2 ms of tolerance pairs them. Both cases now deliver every main frame, and warn at the first one.

**A live pipe at 30 fps in a 15 fps space** waited in a queue and got the time of a later tick, which hid its age from the deadline check.
Treating every `--live` pipe as free-running is truthful, but eight 15 fps webcams would then be refused as unsynchronized. So a frame gets a tick
only within 1.25 periods of its arrival, and an input that is faster than the space is published on arrival.
