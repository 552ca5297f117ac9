# Peers could abort a gateway or exhaust it

- **Found by:** A reviewer (a model), by reading.
- **Symptom:** A gateway that repeated a site in `requested_catalogs`, or invented sites with dancers, reached the
  assertion on the size of a value. Reports and track names of viewers had no limit, one fragment allocated 1 MiB, and
  the status exchange never forgot a site. An exception in the thread of the monitor, the HTTP server or a browser
  session ended the process.
- **Cause:** Missing checks.
- **Fix:** An oversized value or event is dropped and counted. Each of those inputs has a limit. Fragments take memory
  as they arrive, up to 128 KiB for a client. The status exchange forgets a site that it no longer polls, and a failed
  browser session is closed; those two have no test. The other threads log the exception and continue.
- **Test:** `ControlChannelTest.DropsAndCountsAnOversizedValueOrEvent`,
  `SubscriptionTest.APeeringThatRequestsACatalogTwiceIsRejected`,
  `ClientServiceTest.KeepsAtMostOneRankingOfAViewersReport`, `DataTrackServiceTest`, `MonitorThreadTest` and
  `HttpServerTest.RunsLaterHandlersAfterOneHasThrown`.
