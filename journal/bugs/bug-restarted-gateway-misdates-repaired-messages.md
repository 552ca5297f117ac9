# A restarted gateway misdates repaired messages

**Found by** an independent tester (a model). The only gateway of a subscriber's site had an oscillator that was 100 ppm off, and was down
for 30 s. The repaired messages then had capture times that were 3.0 ms wrong, with a stated error of 0.6 ms.

**Cause,** by reading. `prove_remote_timing` extrapolates the gateway's present reference and its new session's clock offset back to the
capture. Their skews are not yet measured, and the stated error does not grow with the message's age.

**Fix.** The error of another site's message grows by 250 ppm of the time by which it is late. That is 15 ms after a minute, also where the
skew is well known.

**Test.** `restarted_gateway_misdates_repaired_messages`.
