# Both gateways of a site pause, and lose messages that are still timely

- **Found by:** An independent tester (a model).
- **Symptom:** Both gateways of the publisher's site pause for 1.5 s. With a deadline of 2 s, other sites lose 1.1 s of
  messages. A lone gateway loses none.
- **Cause:** Both resume as standbys, and a standby kept packets for only 400 ms after their arrival in the socket.
- **Fix:** It keeps a packet until its deadline, or until it has heard an active sibling 400 ms after the arrival.
- **Cost:** After a crash, the successor repeats up to one election timeout more of the timely packets.
- **Test:** `DataTracksTest.LosesNothingWhenBothGatewaysPauseWithinTheDeadline`.
