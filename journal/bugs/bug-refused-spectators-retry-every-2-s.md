# Refused spectators repeat their handshakes every 2 s, however many they are

Found by a code review (a model) and by an independent tester (a model). About 3,000 refused spectators took a whole core of the edge
that had refused them.

**Cause.** The longest delay before a retry was a constant 2 s for each edge.

**Fix.** The server states the delay, from a schedule of 100 retries a second for each thread. See [the design](../browser-retries.md).

**Test.** `BrowserClientTest.ACrowdOfRefusedBrowsersRetriesAtTheEdgesRateAndEntersOnceThereIsRoom`: 1,000 refused browsers opened
9,921 connections in 20 s without the stated delay, and must open under 2,200.
