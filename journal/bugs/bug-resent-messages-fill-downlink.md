# A successor's resent track messages overfill a downlink

- **Found by:** An independent tester (a model).
- **Symptom:** A crash of the source's active gateway lost 2 messages of a track that takes a third of the subscriber's
  downlink, also with 0.3.0. With larger messages, 8 of 12 crashes lost one, published about 0.1 s after the crash.
  Graceful stops lost none.
- **Cause:** The successor's capacity probes, and not its resent messages, as was first assumed. In the simulator, the resent messages cost the
  downlink of 6 Mbps about 10 packets and no message. About 130 ms after the takeover it drops about 150 packets within 50 ms. By reading, that is the initial
  probe of the new path, which `exceeds_probe_limit` exempts from the receiver's limit.
- **Attempts,** with the lost messages of 8 seeds in total. None was kept.

  | Change | Lost |
  | --- | --- |
  | None | 26 |
  | Resend first what the predecessor may not have sent | 17 to 19 |
  | Resend one copy of a large message | 29 |
  | Resend nothing from before the predecessor's last packet | 16 |
  | Count the tracks in the receiver's probe limit | 26 |
  | Send no probe after the start | 0 |

  Without its probe, a successor would admit streams on a prior that may be far too high. A probe that stays within the receiver's queue needs that
  receiver's rate before the first feedback, and was not built.
- **Test:** The expected failure `resent_messages_fill_downlink`.
