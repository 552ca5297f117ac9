# Bug: a dead camera behind a thin relay stays refused for bandwidth

- **Found by** the fault search, with `--lasting` seed 357.
- **Promise.** A reason ends within 2 s of becoming false.
- **How it showed.** A camera died, and a site that reaches it only through a relay with an uplink of 0.75 Mbps kept
  `uplink_full` for 2.4 s.
- **Cause.** That site believes the relay's `offline` only once the source's catalog lacks the stream. The relay sent both
  within its budget for periodic messages, and the catalog took 1 s.
- **Fix.** A catalog that loses a stream, and an answer that becomes `offline`, leave at once.
- **Cost.** One round of catalogs outside the budget for each camera that stops.
- **Test.** `tests/lab/fault_search/regressions/dead_camera_behind_a_thin_relay_is_offline.json`.
