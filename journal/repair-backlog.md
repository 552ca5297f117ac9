# Fetching a backlog of reliable messages

A subscriber that returned from an outage raced the logs' expiry, and lost whenever repairs ran slower than the track. Three
rules now remove the race and its causes.

**A request renews its message.** A log removes packets only from its front, so one expiry time for each packet holds the whole
backlog, with no state for each subscriber. Any rate of repairs now suffices, up to the logs' memory limits. The time counts
from the insertion, because a cache otherwise dropped an old repair before the next subscriber asked for it.

**Repairs displace redundant copies.** The uplink's share is one leaky bucket. While repairs flow, backup copies are dropped at a
backlog of 200 ms, the repairing hop's second copies at 300 ms, and repairs at 400 ms. The second copies have the tracks' rate, so a
full share still leaves that much. The cost: during a catch-up on a full share, that site's live messages can have one copy.

| Option, not built | Why not |
| --- | --- |
| A reservation in the allocator | It has nothing to reserve when admitted copies fill the share, and a fixed one would refuse tracks that fit today |
| A separate budget for repairs | Tracks would exceed their 10% of the uplink, and take it from frames |

**Equal requests are merged,** at edges and for other sites' tracks at gateways. Requesters wait for the one answer. Only dropping
their requests would not do: gaps are not cached, so each round trip would have told one spectator of a withheld message. A fixed
merge interval would have to match each route's round trip, so the subscribers' own retries decide when a request is passed on again.
An edge now holds up to 64 MiB of messages.

In the tester's partition of 30 s, the oldest delivered message was 32.7 s old. Before, the backlog's age had grown to 62 s.
In the simulator, a voice of 25 messages a second catches up with 30 s in 4 s over a clean link of 60 ms, and in 13 s at 140 ms
with 5% loss. The likely limit there is the subscriber's window of 2 s, which a lost repair holds for one retry. That is unchanged.

**Late messages.** Giving a waiting OSC cue the time of its publication would have kept it timely, but the music player and the
air state need its true arrival. The rate limiter instead charges a late message from its capture time on. Beyond
that, late messages enter the log only as fast as repairs can empty it.
