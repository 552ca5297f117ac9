# A restart in another time namespace forgot a clock step

**Found by** an independent tester (a model): `known_clock_step_forgotten_by_lone_gateway` still failed 15 of 17 runs.

**Cause.** The snapshot's times were on the process clock, which includes the offset of the time namespace. A restarted container
can have another offset.

**Fix.** The file's times are on the machine's clock, converted by `/proc/self/timens_offsets`.

**Test.** The case `clock_step_forgotten_in_new_time_namespace`.
