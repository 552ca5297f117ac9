# A take without a gracefully stopped studio is complete

- **Found by:** An independent tester (a model).
- **Symptom:** A studio's gateways got SIGTERM, while its camera with a pose and its recorder kept running. `take
  start`, `take stop` and `take merge` at another studio exited with 0 and did not name it, although `status` reported
  it as critical. After SIGKILL, all three exited with 1.
- **Cause:** `DataNeighborTable::list_unreachable_sites` omits a site that has left, and `SpaceMonitor::read_space` has
  no other record of it. A graceful stop does not tell a closed studio from a reboot.
- **Fix:** Open.
- **Test:** `KnownIssue.take_omits_gracefully_stopped_studio`.
