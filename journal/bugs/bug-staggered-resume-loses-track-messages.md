# A gateway that resumes before its sibling loses timely track messages

- **Found by:** An independent tester (a model).
- **Symptom:** Both gateways of the publisher's site pause for 0.7 s, and the standby resumes 1 s after the active one.
  With a deadline of 2 s, another site loses 62 or 63 messages, or 1.25 s. A subscriber inside the studio loses none,
  and nobody does if both gateways resume together. Release 0.3.0 has it too.
- **Cause:** The resumed gateway waits 500 ms as a standby, and keeps the packets. `DataSender::advance` then sends
  and clears them in the poll of its takeover. The other site's link opens a round trip later, so the packets meet no
  edge.
- **Fix:** For 1 s after a takeover, the gateway keeps the packets that it has sent. A site whose subscription appears in
  that time gets those that are still timely.
- **Cost:** A site that first subscribes in that second also gets up to one deadline of earlier messages.
- **Test:** `DataTracksTest.LosesNothingWhenTheActiveGatewayResumesBeforeItsStandby`,
  `staggered_resume_loses_track_messages`.
