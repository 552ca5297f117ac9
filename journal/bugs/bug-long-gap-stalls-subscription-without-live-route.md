# A long gap stalled a reliable subscription that had no live packets

- **Found by:** `search-faults --tracks`, with the seed 54007427.
- **Symptom:** After a partition of 75 s, a subscriber three hops away got neither a gap nor any message of a running publisher.
- **Cause:** Only packets showed how many messages were published. The subscriber had none, so it requested its first window.
  A gap covered that whole window, so it neither released the gap nor requested anything more.
- **Fix:** A gap with an end proves that its messages were published.
- **Test:** `AGapBeyondTheRequestedMessagesAdvancesATrackWithoutLivePackets`.
