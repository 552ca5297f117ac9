# Bug: a brief dip of the capacity evicts a copy for good

- **Found by** a developer (a model), in the stored schedule `headroom_keeps_out_a_copy_that_just_fits`.
- **How it showed.** Three copies filled an uplink of 1.9 Mbps. One burst of control traffic lowered the net capacity by 1.7% for
  half a second, and the third copy stayed refused afterwards.
- **Cause.** A copy is evicted at once, but returns only if it also fits the headroom, which is reduced once in 30 s.
- **Fix.** For 1 s after a decrease, admitted copies may exceed the new capacity by up to 2% more. New copies get nothing of that.
- **Test.** `AdmissionTest.AnAdmittedClaimSurvivesOnlyABriefDipOfTheCapacity`.
- **Open.** In 93009282 the stated rates exceed the capacity by 1% throughout. It fails 3 of 12 runs whose first packets are a few
  bytes longer, and failed 4 before.
