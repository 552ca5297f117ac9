# Bug: a distant browser on a slow link loses base layers

- **Found by** an independent tester (a model). 0.3.0 delivers only 24 of the 150 frames.
- **Promise.** A slow browser loses upper layers, and then the lowest ranks.
- **Trigger.** A browser that accepts partial frames ranks six streams of three layers. Its link has 4 Mbps and a round
  trip of 100 ms. All base layers need 0.7 Mbps.
- **How it showed.** The top rank got 91 to 138 of 150 frames in 7 runs, with gaps about 1.5 s apart, and the other ranks
  as few. A round trip of 70 ms, or 6 Mbps, did the same. Without delay it got 149.
- **Cause.** It began when `BrowserWindow::record_acknowledgment` went back to ending congestion below half of
  `kMaxQueueDelay`. With a third, and also before `BrowserFrameForecast`, every run had 149 or more. By reading, the
  forecast keeps the queue below half, so congestion ends after 1 s, and the upper layers then fill the link.
- **Fix.** The forecast and the lower threshold apply only while a stream has less time left than a full window takes.
- **Failed attempt.** Raising the estimated rate gradually while no queue shows left the model's top rank 45 to 110 of 150
  frames at many rates.
- **Limit.** In the model, a viewer of whole frames with a round trip of 180 ms still gets about half at some rates.
- **Tests.** `BrowserOutbox.ASlowAndDistantLinkKeepsTheFrameRateOfTheTopStream` and `distant_slow_browser_loses_base_layers`.
