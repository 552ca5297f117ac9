# A browser's statuses filled its slow line

- **Found by** tracing CI's failure of `browser_reason_omits_slow_link`.
- **Cause:** the status of a view holds each layer's measured rate, and all of it was sent again whenever one rate changed. For six cameras of a moving
  figure, that was 120 statuses of 2.6 kB in 10 s: a quarter of a line of 1 Mbps, which no budget counted.
- **Fix:** a page reads no rate, so its descriptors change only with another field, with the period by 2%, or with the publish delay by 5 ms. The same run has 3 to 28
  statuses. A missing upper layer also keeps the cause `last_hop_full` for 10 s after a probe has found that everything just fits.
- **Tests:** `SlowLink.CarriesNoStatusForARateThatVaries` and `LinkBudgetProbe.ALinkThatJustFitsEverythingCountsAsFullForTenSeconds`.

## The case was wrong

It states a workload of 5 Mbps on a line of 1 Mbps, and measures from 3 s after the limit. Its figures had shrunk to 0.83 to 1.1 Mbps, so the line often first
overflowed while the case measured. It now publishes fixed sizes of 5 Mbps, in packets of 1,500 bytes. Its limits and times are the same. Its first version turned segmentation
offload off only after the browser had connected, and a socket could keep the earlier setting. That failed one full run of CI, and 6 of 8 runs with a pause forced there. With the setting
made before the connection, 64 of 64 runs passed; no second reader has seen that edit. That leaves two open bugs, each with an expected failure:

- When a line first overflows by a little, missing layers read `no_frames` for up to 0.8 s, until the budget falls.
  Test: `SlowLink.ExpectedFailureTheFirstMissingLayersHaveNoCause`.
- With 5 Mbps and segmentation offload, `htb` passes 64 kB at once and then nothing for 0.5 s. The link model takes each pause for a stall of the page, and
  keeps its rate, so the browser is blank for 3 to over 8 s. The case failed 5 of 12 runs before these fixes, and 14 of 24 after them. Taking a rate sample from each pause
  that a message had already waited through failed 11 of 18, and was undone. Test: `offloaded_shaper_blanks_browser`.
