# Bug: a timed OSC take command from the off period is published as on-air data

- **Found by** an independent tester (a model).
- **How it showed.** A bridge got a timed `/viewcast/take/start LABEL` off the air, and `air on` preceded its time. Every
  site received the command and its label.
- **Cause.** The due command was a new message with a new capture time.
- **Fix.** The bridge [determines the privacy](../derived-data.md) of the command's arrival, stores it with the command,
  and publishes it with that mark.
- **Tests.** `CuePrivacyTest`, `InputPrivacyTest`, `privacy/no_publisher_leaks_off_air_input`.
