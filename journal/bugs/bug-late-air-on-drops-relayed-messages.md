# A site that hears late of an `air on` drops frames and messages

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** Seconds after a studio's streams have resumed through a relay, all of a site's subscribers lose about
  0.12 s of its messages. Viewers lose 5 or 6 frames of an inter-coded stream.
- **Trigger:** The `air on` falls into a cut of the direct link. The loss comes when that link returns, or when a third
  site passes the ledger on.
- **Cause:** `AirSwitch::merge_ledgers` dates the end of an off period by the arrival of the ledger. `was_off_air` then
  withholds all earlier captures that are still on their way.
- **Fix:** `AirLedgers::ledger_ages`, an appended field, states a lower bound of the age of each ledger's newest command.
  The receiver dates the `on` by it, and passes the age on. Transit time only makes that date later, so captures of the
  off period stay withheld. A source that is still off the air keeps the arrival time. A retransmission repeats an old
  age, so the sender renews its report until the age is twice the deadline.
- **Rejected:** Trusting the captures that a relay has already delivered. They do not prove an `on`, and a second off
  period may follow them.
- **Cost:** About four more reports for each command, to each gateway that gets the ledger.
- **Remaining:** An `on` that comes from or through a gateway of 0.3.0 has no age, and is dated by its arrival.
- **Tests:** `LateAirOnTest`, `AirCompatibilityTest.AnOnWithoutALedgerAgeIsDatedByItsArrival`, and
  `late_air_on_drops_relayed_messages`: no loss in 4 runs, against 6 messages in each of 2 runs before.
