# Bug: a link's prior survives its first overflow

- **Found by** a developer (a model), when one more byte in the catalog changed the timing of a regression schedule.
- **How it showed.** A restarted gateway estimated 8.9 Mbps for a link of 0.42 Mbps with 7% reordering, and 7 s later
  a viewer was told `path_lossy`.
- **Cause.** Reordering made the arrivals uneven, so the overflow counted as one of a shared queue, which lowers an
  estimate by one step. That estimate was only the prior, and counted as measured from then on.
- **Fix.** A loaded link that was never measured takes the delivery rate of its overflow.
- **Open.** With seeds 1 to 120 instead of its own, the schedule still shows a false cause on 4 (0.3.0: on 2).
- **Test.** `Schedules/Regression.Passes/loss_trial_hides_a_low_first_measurement`.
