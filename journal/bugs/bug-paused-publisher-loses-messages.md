# Other sites lose a track's first messages after its publisher was paused

- **Found by:** An independent tester (a model).
- **Symptom:** After the publisher's process was stopped for 3 s, a site that is 60 ms away lost the first 7 or 8 accepted
  messages, in 3 of 3 runs. After 1 s it lost none.
- **Cause:** The gateway withdraws a track after 2 s of silence, and the other sites ended their subscriptions. The
  returning track reached them only after its route and their new subscriptions had crossed each link.
- **Fix:** `DataSubscriptionHistory` keeps a site subscribed at a withdrawn track's last parents for an hour, while the
  track is requested and fits the downlink's share. A relay keeps the packets that overtake the route, and forwards them
  once it has the route. A rejected packet brings the next admission forward from 100 to 20 ms. No message format changes.
- **Cost:** A returning track may arrive from two parents for a round trip and 1 s.
- **Remaining:** A site or a relay of 0.3.0 still subscribes anew.
- **Tests:** `DataTracksTest.OtherSitesGetTheFirstMessagesOfAResumedPublisher`, and `paused_publisher_loses_messages`.
