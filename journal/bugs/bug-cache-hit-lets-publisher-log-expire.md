# A cache that answers the start of a backlog lets the publisher's log expire

**Found by** an independent tester (a model). An edge on a line of 1 Mbps was cut off from its relay for 55 s, and a site twice for 40 s.
Meanwhile the relay, which had a live subscriber, lacked the publisher's site for 2 s. Both got `lost` gaps of 14 and 60 messages,
although the publishers kept running.

**Cause.** `DataLog::answer_request` extends the retention only in the logs that a request reaches. The relay's cache answers the
messages before its hole, so no request reaches the publisher or its gateways, whose copies expire 65 s after their capture.

**Fix.** A log that answers from a backlog which has waited for 8 s passes on a request for none of that message's fragments. It renews
every log up to the publisher, and gets no answer. Requesting the cache's next hole instead could return a gap for a message that a later
cache has. The cost is one small event upstream for each request of the first subscriber that catches up.

**Test.** `cache_hit_lets_publisher_log_expire`: 48 lost messages, and none in the control, whose cache has no hole. Also
`AnAnswerFromAnOldBacklogRenewsTheNextLogWithoutASecondAnswer`.
