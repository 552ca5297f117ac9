# Bug: a corrected offset triples chronyd's error for about 70 polls

- **Found by** an independent tester (a model). It is a regression of the
  [cover for chronyd's overshoot](bug-space-clock-error-after-ntp-route-change.md).
- **Promise.** With NTP over the Internet, viewers get all triggered cameras (time.md).
- **Trigger.** A running chronyd corrects an offset of 0.5 s, and a gateway starts afterwards. The server has a round trip
  of 6 ms and a root dispersion of 8 ms.
- **How it showed.** The true error was below 1 ms, and chronyd's own bound 12 to 13 ms. The gateway stated 29 to 35 ms, and
  viewers refused the other site with `clock_error` until about 70 polls after the correction. At chronyd's default of
  64 s a poll, that would be over an hour. Before that fix, no frame was lost.
- **Cause.** `compute_error_s` in `chrony_protocol.cpp` adds twice the lesser of the RMS offset and the root dispersion.
  The RMS offset falls by only 5% a poll, and the root dispersion includes the server's own, which does not overshoot.
- **Fix.** The addition is also limited to 16 updates' drift at chronyd's own frequency error, which settles within a few polls.
- **Cost.** Apart from the known outage, 32 of the 573,655 recorded replies are outside the bound again, by at most 0.24 ms.
- **Tests.** `ChronyProtocolTest.CorrectedOffsetDoesNotMultiplyTheDispersionOfTheServer`, and the case
  `corrected_offset_triples_chrony_error`.
