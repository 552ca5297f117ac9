# The space clock exceeds its stated error after an NTP route change (open)

- **Found by:** A developer (a model), once, on real processes with chronyd.
- **Symptom:** After the routes to the NTP server reversed their asymmetry, one sample of the space clock was wrong by
  16.3 ms and stated 15.2 ms.
- **Evidence:** About once a second, the true error jumped (5.0, 10.2, 16.3 and 11.1 ms), and the bound fell to about 15 ms.
  Between the jumps, the error was constant and the bound grew.
- **Likely cause,** not confirmed: the jumps are chronyd's updates, and its estimate left its own bound, which the gateway
  trusts. Recording chronyd's replies beside the true time would confirm that.
- **Fix and test:** None.
