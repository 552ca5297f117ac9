# A damaged air file of another index undoes `air on`

Found by an independent tester (a model). Each restart took the site off the air.

**Cause.** Every file of the site was read, but only the gateway's own was rewritten.

**Fix.** The gateway stores the resulting `off` in its own file, and then appends `.damaged` to the other file's name.

**Test.** `test_a_damaged_file_of_another_index_acts_as_one_stored_off`.
