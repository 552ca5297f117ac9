# A silent camera stays refused for bandwidth

Found by the fault search. In schedule 486, `bandwidth` stood for 2 s after a camera had stopped.

**Cause.** The viewer held that reason for 1.5 s to cover an attempt at another parent, even when the source's gateway
stated that it gets no frames.

**Fix.** That statement ends the reason at once.

**Test.** `StatusReporterTest.ASilentCameraEndsARefusalForBandwidthAtOnce`.
