# A second recorder at a site doubled every frame and the sound

- **Found by** an independent tester (a model).
- **Cause:** a recorder whose track was replaced only logged a warning, and `merge` wrote every item of every part.
- **Fix:** the replaced recorder finishes its files and exits with 1. `merge` writes an item once if two files have it.
- **Tests:** `test_a_replaced_recorder_exits` in tests/sdk/test_take_state.py, and `MergeTakeTest.OverlappingPartsYieldEachItemOnce`.
