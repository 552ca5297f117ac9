# An outside subscriber gets no messages of a track that fits its line

Found by an independent tester (a model). It is open, and was not tried on 0.3.0.

- **Promise:** messages arrive within the deadline, and the list has each track's state.
- **Trigger:** a subscriber outside the studio has a line with a queue of 300 ms. It takes one track of 2 Mbit/s over
  6 Mbit/s, or eight of 128 kbit/s over 4 Mbit/s. There is no fault.
- **Expected:** the messages, or the state `bandwidth`.
- **Actual:** 0 of 250 messages of each track, and the state `available`. With a queue of 50 ms, the eight tracks lose
  none.
- **Cause, from reading:** `allocate_viewer_copies` in `src/core/gateway/data_allocator.cpp` gives an outside subscriber
  four copies whenever the uplink's share has room. The copies fill its line's queue, so every message is late.
  `DataLinkLimiter` covers only links to sites.
- **Test:** `tests/known_issues/cases/outside_subscriber_gets_no_messages.py`.
