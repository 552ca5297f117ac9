# Storing a list stalled frames

Found by an independent tester (a model). With 1 s for an fsync, a revocation stopped frames for 2.1 s (also
`revocation_write_blocks_gateway`).

**Cause.** The packet thread read and wrote the files.

**Fix.** `RevocationWorker` does so on its own thread.

**Test.** `RevocationFileTest.AStalledFileDoesNotBlockTheGatewaysThread`.
