# Bug: track messages lost in short outage

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A track publisher's link to its gateway is down for OUTAGE_MS, well within the deadline of DEADLINE_MS.
- **How it showed.** The test expected every message published without a connection arrives; got 27 of those 28 are
  lost, and 40 in all.
- **Cause.** `track_publisher.cpp` sends to, and dequeues for, every gateway with a grant, also a silent
  one; a grant lasts until the session ends after 10 s.
- **Fix.** The grant reports the gaps in the packet numbers that the gateway has received. The publisher keeps packets
  until their deadline, resends the gaps, and repeats its newest packet until it is acknowledged. Holding messages only
  while the gateway is silent was rejected, because silence is noticed after 450 ms. Cost: up to ten grants a second,
  and one more copy and grant for each message of a track below 25 messages a second.
- **Test.** `DataTracksTest.ThePublisherRepairsAnOutageWithinTheDeadline`.
