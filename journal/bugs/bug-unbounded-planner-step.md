# Shedding an overload had no work budget

- **Found by:** A reviewer (a model), by reading.
- **Symptom:** Its time grew with the square of the copies, on the packet thread.
- **Cause:** `shed_overload` ran before the budget of the search started.
- **Fix:** Each of its two passes has a budget, and the next plan continues.
- **Test:** `TreeSearchTest.ShedsALargeOverloadInPlansOfBoundedWork`.
