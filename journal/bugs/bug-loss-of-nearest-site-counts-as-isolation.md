# A gateway that loses only its nearest site counts as isolated

- **Found by:** A developer (a model), when one more byte in `SiblingState` made two cases of `ThirdSiteTest` fail.
- **Symptom:** Three idle sites are 180 ms apart, and an active gateway loses one of the other two. Its standby takes
  over although it lacks a client, and the site changes its gateway 4 times.
- **Cause:** Only the nearest site was pinged all the time. After its loss, the reply of the next site took a round
  trip, which outlasts the standby's confirmation time. With equal delays, chance selects the nearest site.
- **Fix:** An active gateway that pings its nearest site all the time pings the second nearest too, if that round trip
  exceeds the confirmation time of 160 ms.
- **Failed attempt:** With such pings at shorter round trips, the regression schedule `offline_outlasts_the_own_gateway`
  reported an outdated `camera_offline` 14 ms after the viewer's path returned. That is a separate, open bug: without
  this change, the schedule fails the same way with seed 24.
- **Remaining,** from reading: A ping on demand waits up to 80 ms for its timer, so a round trip of 80 to 160 ms can
  still cause the takeover. So can the loss of a site that is much nearer than the next.
- **Cost:** One more ping every 80 ms at a site with a standby whose two nearest sites are that far. The loss of its
  nearest site is now repaired in 2 to 8 s, like that of any other single site.
- **Test:** `ThirdSiteTest.ShortLossOfOneSiteCausesNoTakeover`. `RolesSettleOnTheOnlyGatewayThatReachesEverySite` now
  allows 1 takeover instead of 3.
