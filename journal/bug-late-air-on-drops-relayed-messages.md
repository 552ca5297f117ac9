# A site that hears late of an `air on` drops frames and messages

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** Seconds after a studio's streams have resumed through a relay, all of a site's subscribers lose about
  0.12 s of its messages. Viewers lose 5 or 6 frames of an inter-coded stream.
- **Trigger:** The `air on` falls into a cut of the direct link. The loss comes when that link returns, or when a third
  site passes the ledger on.
- **Cause:** `AirSwitch::merge_ledgers` dates the end of an off period by the arrival of the ledger. `was_off_air` then
  withholds all earlier captures that are still on their way.
- **Open.** No fix was tried.
- **Test:** `late_air_on_drops_relayed_messages`.
