# Bug: fast source exceeds declared message rate

- **Found by** an independent tester (a model), in the changes for 0.4.0.
- **How it showed.** By calculation, a source of 30.02 messages a second that declares 30 got `VIEWCAST_ERROR_LIMIT`
  after 10 minutes.
- **Cause.** The [separate buckets](bug-track-declared-rates-not-enforced.md) had no tolerance for a device's clock.
- **Fix.** Each allows 2% more. A third bucket holds the track to the exact wire rate, which gateways of both releases
  enforce.
- **Test.** `TrackRateLimiterTest`.
