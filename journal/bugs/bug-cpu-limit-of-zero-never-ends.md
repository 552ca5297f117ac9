# Bug: an edge that was short of CPU time while it sent nothing refuses every stream for good

- **Found by** a model, which ran `privacy/no_publisher_leaks_off_air_input` on overloaded cores.
- **How it showed.** In one run, the edge's viewers were still refused as `cpu_full` 30 s after an `air on`.
- **Cause,** from reading. A saturated loop lowers its limit to a share of the admitted rate, which is 0 while the
  studio is off the air. The limit returns by a factor, so it stayed at 0.
- **Fix.** The limit grows from at least 1 Mbit/s.
- **Test.** `CpuBudgetTest.TheLimitEndsAfterASaturationDuringWhichNothingWasSent`.
