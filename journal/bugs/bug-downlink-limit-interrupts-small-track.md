# A fallen downlink interrupts a small track to keep a large one

- **Found by:** An independent tester (a model), who tested the [downlink's limit](bug-tracks-overfill-fallen-downlink.md).
- **Symptom:** A downlink with two tracks of 0.8 Mbps and a voice of 128 kbit/s fell to 3 Mbps. The voice had the state
  `bandwidth` for 2.5 to 3.7 of the next 25 s. It showed in 4 of 4 runs, and in none of 4 before that limit existed. The
  overfilled line then lost up to 10% of the voice's messages instead.
- **Cause:** `DataDownlink::admit_tracks` takes the admitted tracks in the order of their names. The limit follows the
  estimate, and displaces the voice whenever it holds one large track and little more.
- **Fix:** Under a limit, admit the smallest tracks first. The case then passed in 4 of 4 runs.
- **Test:** `downlink_limit_interrupts_small_track`.
- **[Fixed later](bug-small-track-stays-refused.md):** On an uplink that fell to 3 Mbps, the voice stayed refused until its recovery in 1 of 9 runs, and in none
  of 9 without the limit. Admitting the smallest tracks first there too left 1 of 6.
