# Bug: audio send exceeds own declared rate

- **Found by** an independent tester (a model), in the changes for 0.4.0.
- **How it showed.** `audio send --kbps 20 --packet-ms 5` exited with a rate error after 11.5 s.
- **Cause.** Opus rounds 12.5 bytes to 13, and the command declared the unrounded size.
- **Fix.** The declaration rounds the packet size up.
- **Test.** `test_audio_declares_the_rate_of_its_rounded_packets`.
