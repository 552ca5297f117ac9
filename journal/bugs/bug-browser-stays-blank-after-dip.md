# Bug: a browser with a track subscription stays blank after its link recovers

- **Found by** an independent tester (a model). The fix for [a slow browser's track messages](bug-slow-browser-loses-track-messages.md) caused it, so no release has it.
- **Promise.** A browser loses frames only while its link is slow.
- **Trigger.** The browser's TCP connection has a round trip of 30 to 60 ms and uses Reno. Its link falls from 100 to 2 or
  8 Mbps for 4 s. One run with BBR recovered within 4 s; CUBIC was not tried.
- **How it showed.** A stream of 15 Mbps stayed refused for 20 s in two runs, and for all 36 s of a third, as
  `last_hop_full`. Without a subscription, or before that fix, frames returned within 4 s.
- **Cause.** `BrowserFrameLimiter` measures the link with single frames. Their rate is that of TCP's congestion window,
  which only lasting load opens.
- **Fix.** If a probe carries at least an initial window in each round trip, the window may be its limit. Such a probe
  suspends the limiter for 10 s if it is 25% faster than the recent frames, or if probing has lasted 30 s.
- **Cost.** A distant browser whose link stays slow loses track messages during each suspension, as it did before the limiter.
  With a round trip of 50 ms and a stream of 15 Mbps, that was about 55% of them at 4 Mbps, and 25% at 8 Mbps.
- **Limit.** If probes are no faster after the recovery, frames can take about 40 s to return.
  `BrowserFrameLimiter.ExpectedFailureADistant*` shows this and the cost.
- **Tests.** `BrowserFrameLimiter.FramesReturnAlthoughProbesMeasureOnlyTheCongestionWindow`, and
  `browser_stays_blank_after_dip`, which rose from 0 to 75 of 75 frames. It stays intermittent because it needs an idle core.

## With `core/last_hop`

The case failed again in about one run of three. A trace of `LinkBudget` showed that a probe ended at the first phase that was
not 5% faster than the one before. Reno's window grows by about 7% in a phase at these rates, and the measured rates varied by
15%. Each such probe also doubled the interval before the next one, up to 8 s.

| Change | Failed runs, six at a time on three cores of a busy machine |
| --- | --- |
| None | 2 of 6 |
| A probe that has found more than the known rate ends only after three phases without a new best | 2 of 24; 4 of 24 with eight at a time |

The remaining traces had phases in which the starved proxies stalled. Such a phase lowered the next one's pace, and a raise that
ended in drops left the viewer blank for 16 to 32 s. The pace now follows the best phase, and a viewer without any picture is
probed every 2 s.
With both changes, 24 of 24 runs passed, four at a time. `LinkBudgetProbe.*` replays such phases.
