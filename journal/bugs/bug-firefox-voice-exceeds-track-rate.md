# In Firefox, a director's tone exceeded the voice track's rate

- **Found by** an independent tester (a model). The gateway refused 5 to 12% of the packets of a pure tone.
- **Cause:** Firefox encodes Opus at an unconstrained variable rate: 53 to 67 kbit/s for a tone, where the track allows 48.
- **Fix:** the encoder has a constant rate of 32 kbit/s. **Cost:** silence takes that rate too.
- **Test:** `Firefox.director`.

The same tester saw that her own page listed her voice as "not sending" while she talked. It now says "your voice", which `Browser.director` expects.
