# `doctor` overstates round trips, and blames the studio's network

- **Found by:** An independent tester (a model).
- **Symptom:** In an idle space of 8 studios on loopback, `doctor` gave the path to the sibling a round trip of 14 to
  32 ms in 8 of 8 runs, and the remedy "put the site's gateways on one wired network". With one studio it gave 1 to
  2.4 ms. The machine was busy. Release 0.3.0 does the same.
- **Cause:** `PathProbe::advance` creates four handshakes for every address in one turn, and dates all of them with that
  turn's start. Responses are read only afterwards, and each one is verified before the next is read. A round trip thus
  includes the probe's own cryptography for the other addresses, most of all for the highest address. A path that has
  answered is not measured again.
- **Fix:** Each address gets its handshakes in a turn of its own, 10 ms after the previous one. The round trip was then
  1.6 to 2.3 ms.
- **Cost:** A round takes 10 ms longer for each address.
- **Test:** `doctor_overstates_round_trip`.
