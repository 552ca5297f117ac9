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
- **Open.** A fix needs the other sites to tell a gateway whether they follow it, or to pass on the volatile state.
- **Test:** `air_on_misses_cut_off_sibling`.
