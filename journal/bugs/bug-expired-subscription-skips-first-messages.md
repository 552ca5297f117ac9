# After an outage of over 65 s, a reliable subscription skipped a publisher's first messages without a gap

- **Found by:** `search-faults --tracks`, with the seeds 54000384, 54002458, 54003660, 54004163, 54004671, 54006056 and 54006102.
- **Symptom:** A publisher's first packet was lost, its second arrived, and a long outage began before the subscriber's request
  was answered. The subscriber got the second message and nothing for the first. With 54006056, it got the gap
  of an ended epoch after the messages of its successor.
- **Cause:** A buffer that expired without knowing its start took the first message that it had as that start.
- **Fix:** It takes the earliest start that the track's declared rate permits since the subscription, and reports those messages
  as lost. Waiting for the answer would withhold the buffered messages of a site that never returns.
- **Cost:** That gap can include messages from before the subscription. The seed 55003838 failed for that reason, with
  `reliable.start`. Its subscriber started within a one-way cut of 72 s, so no request of it was ever answered.
- **Fix of that cost:** The catalog states a lower bound of an ended epoch's age, from 1 s on. If it exceeds the subscription's age, the
  subscriber needs no answer. For a running or younger epoch, the gap can still include the messages that the rate permits in 0.4 s.
- **Tests:** `AnUnansweredStartYieldsAGapForEachMessageThatTheSubscriptionMayCover`,
  `AnEndedEpochWithAnUnansweredStartYieldsItsGapBeforeItsSuccessor`, `AnEpochThatIsOlderThanTheSubscriptionNeedsNoRequest`, and that seed's
  stored schedule.
- **Why that stays:** The subscriber holds message N and has no answer. Whether message N - 1 preceded the subscription is known only at the
  publisher's site, so it must either withhold N for good or state a gap that may be false. A capture time of the previous message in every packet would
  decide only that one message. `ExpectedFailureAnUnansweredStartYieldsAGapForEarlierMessages` shows it.
