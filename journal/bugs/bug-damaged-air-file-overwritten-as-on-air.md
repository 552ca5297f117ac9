# A damaged, renamed or missing state meant on the air

Found by an independent tester (a model), also as `index_change_forgets_air_off` and
`known_empty_disks_serve_outside_viewer`.

**Cause.** The doubt about a damaged file was only in memory, and the file's name holds the index and the name's
spelling.

**Fix.** A damaged file becomes a stored `off`. All of the site's files in the directory are merged. A gateway with
peers and no file is off the air while it hears nobody, which also applies to a new studio that is isolated. A restored
old disk looks like a current one, so it still decides in isolation.

**Tests.** `test_air.py`, `test_a_damaged_file_is_replaced_*` and `test_the_state_survives_a_change_*`;
`StartBarrierTest.AnIsolatedGateway*`.
