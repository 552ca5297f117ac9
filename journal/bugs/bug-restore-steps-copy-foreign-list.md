# The restore steps failed after a change of authority

An independent tester (a model) found it by reading: the steps copy every list of a gateway, and `bundle` exited with 2 on
one from the earlier authority. They also signed a list before the copy, which they forbade.

**Cause.** A foreign list counted as damaged.

**Fix.** A copy whose name has the hash of its content is intact, so it is ignored with a warning. The steps copy first.

**Tests.** `RestoredSpaceTest.AnIntactListOfAnEarlierAuthorityIsIgnored`; `Sdk.deployment` runs the steps.
