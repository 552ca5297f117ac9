# An outage of 10 minutes or a power cut hid a publisher's last messages, without a gap

- **Found by:** A developer, in the work on [forgotten publishers](bug-site-forgets-exited-publishers.md).
- **Symptom:** A reliable subscriber got nothing for a publisher that had exited 10 minutes before the outage's end. After a crash of a
  publisher and all its gateways, it got nothing for the messages of up to the last second.
- **Causes:** The catalog dropped an epoch by its age. A stored sequence number was taken for the last one, although it was up to 1 s
  old. And a subscriber that knew an epoch as running ignored the merged epoch that it had joined.
- **Fix of the outage:** No message leaves the catalog by its age. After 10 minutes, a track keeps its newest epoch, and the others join its
  merged epoch, which states the end of its newest member. Each entry has a coarse `min_age`, from which a new subscriber
  concludes without a request that it covers none of the messages. Past 256 ended tracks, the oldest are omitted. The extension of the
  listing off the air is deleted.
- **Fix of the power cut:** A message after a silence is written at once. While messages are under 2 s apart, the record states that its
  end is unknown. If neither the publisher nor a sibling supplies the end after a restart, the site lists a placeholder epoch with one
  message, which nobody has.
- **A tester of the fix (a model)** found that an orderly stop of the gateway yielded that gap too. Its last write now marks the ends as
  known (`orderly_stop_invents_lost_message`).
- **Rejected:** A stored upper bound of the sequence numbers would report a stalled publisher's future messages as lost. A write before
  each receipt costs 50 synchronized writes a second for one voice.
- **Cost:** The placeholder's gap is false if the publisher's last message was in fact delivered. Each track that has ever ended keeps up
  to two entries in every catalog. A catalog changes four more times after each exit. A sparse track has one write for each message.
- **Tests:** `ReliableTrackTest.AnOutageOfAnyDuration*`, `APowerCutYields*`, `TheGapOfAPowerCutPrecedesTheNextPublisher`,
  `ASiblingSuppliesTheEndThatARestartedGatewayLacks`, `AStoredEpochOfAnyAgeIsListed` and `OmitsTheTrackThatEndedFirstPastTheLimit`. The fault
  search's checker accepts a placeholder only for an exited publisher of a site whose gateways all had a fault.
- **Open:** Lost state directories, and a crash during the write that follows a silence. No surviving process or file then knows of the message.
