# A takeover took over 1 s in a large space

- **Found by:** A developer (a model).
- **Symptom:** In the simulator, a site with 47 neighbours and an uplink of 1 Mbps had gaps of up to 2.3 s after a
  crash. With 63 neighbours of 10 cameras, 130 ms away, and 1.6 Mbps, they lasted 1.06 s; that was not measured again.
- **Cause:** Control packets get a third of the uplink, and peers took turns in one queue. The successor has state for
  every neighbour, so its requests and heartbeats for the 12 links in use waited behind 35 idle ones. Those links also
  timed out without any crash.
- **Fix:** Once the queue has not been empty for 50 ms, the links in use get at least three of every four turns. Before
  that the order is unchanged. The fourth turn keeps the idle links' heartbeats going. failover.md has a failed attempt.
- **Result:** The case's scenario on seeds 1 to 4:

  | | 1454b830 | With the fix |
  | --- | --- | --- |
  | Longest blank, ms | 1,818, 2,375, 3,110, 2,350 | 983, 745, 548, 672 |
  | `view_quality` | 0.71, 0.70, 0.70, 0.68 | 0.98 in each |
  | Links closed in the 2.5 s before the crash | 40, 39, 45, 46 | 0, 1, 1, 0 |

- **Remaining:** If the standby has no healthy session to a neighbour at the takeover, that link does not count as in use,
  and waits like an idle one. That was 2 of the 12 links in seed 1, and they set the longest gap. With 24 links in use,
  the backlog does not end. Quality rose from 0.68 and 0.53 to 0.79 and 0.70 on seeds 1 and 2, but blanks still last 3.4 and
  4.9 s. The expected failure `slow_takeover_with_many_used_links` shows that.
- **Test:** The case `slow_takeover_in_large_space`, and `ControlPacerTest.PeersInUseGetThreeOfFourTurnsDuringABacklog`.
