# A dropped frame holds every instant until its deadline

Found by an independent tester (a model). A local stream was 198 ms old instead of 1 ms beside a stream that was refused
for its clock error.

**Cause.** A frame that was dropped on completion stayed recorded as arriving.

**Fix.** Dropping it removes that record.

**Test.** `PlayoutTest.FrameThatWasDroppedOnArrivalDelaysNoInstant`.
