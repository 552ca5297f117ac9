# A new state directory was not synchronized

Found by an independent tester (a model) with strace: `air off` exited with 0 before the entry of a new state directory was on the disk.
A reviewer (a model) read the same omission in `write_text_file` and `replace_text_file`, which also ignored errors of `close`.

**Cause.** Each writer synchronized a different subset of the file, its directory and new parents.

**Fix.** `platform/files/sync_file.h` has each step once. `StateFileWriter` uses them on one thread that starts with the gateway, retries each second, and logs a
failure at shutdown. A synchronization took 1 ms on the development machine. No power cut was made: the tests record the calls.

**Tests.** `SyncFileTest.*`, `StateFileWriter.*`.
