# `air on` exits with 0, and the studio stays off the air

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** The command prints "the site is on the air", and every other studio stays refused with `off_air`.
- **Trigger:** The site has `starts_off_air`, its gateways have lost each other, and the command goes to the one with
  the lower term.
- **Cause:** The initial `off` and its `on` are in the volatile state, which only siblings exchange. For an `on`,
  `AirSwitch::get_confirmation` lets the other sites confirm instead of a sibling, but they hold only the ledger, and so
  cannot pass this `on` to that sibling.
- **Failed attempt:** With `starts_off_air`, only siblings confirmed an `on`. The case passed, but the command then also
  failed whenever a sibling had merely stopped, although the studio was on the air.
- **Fix:** A gateway tells the other sites which sources its initial `off` still covers, and they repeat that of the
  gateway that they follow to its siblings. A site confirms no `on` for those sources. With `starts_off_air`, it must also
  acknowledge a packet that was sent after the command, since an unchanged ledger proves no contact. The command exits
  with 1 and names the sibling. A stopped sibling does not fail it.
- **Rejected:** Passing the `on` through other sites. They would then hold a state that can put the studio on the air.
- **Cost and limits:** `AirLedgers` has two appended fields. A sibling or another site of 0.3.0 sends neither, so the
  command then still exits with 0.
- **Test:** `AirSwitchTest.*InitialOff*`, and `air_on_misses_cut_off_sibling`.
