# Opposite changes of one link's directions were taken for a pause

**Found by** the fault search, in schedule 93101635. Without time sources, one direction grew by 57 ms and the other fell by 55 ms within
0.2 s. Instants spanned 74 ms and claimed 32.

**Cause.** Those packets equal the ones of a paused machine, so both ends followed the step and kept their error.

**Fix.** A pause shows in all sessions of the paused gateway. The end whose clock would have paused disputes a step that neither a local
peer nor most sites show, and tells the other end. The error of both then covers the step until votes or references resolve it, or the route
changes back. Votes from before a step no longer confirm the offset after it.

On 3 of 300 other seeds, the test still had up to 3 instants out of sync. A session that followed the step lost its error until the gateway's
next correction. The error now covers the step until then (`PeerClockTest.FollowedStepStaysCoveredUntilTheNextCorrection`).

**Cost.** With three sites, that link costs lower ranks while the change lasts. With two sites, the only session is the majority, so the
change still passes for a pause. Its asymmetry is beyond the promised 20 ms.

**Test.** `TimeTest.OppositeChangesOfOneLinkAreNoPause`.
