# Bug: revoked gateway confirms air off

- **Found by** an independent tester (a model). Release 0.3.0 has it too.
- **Promise.** After `air off` exits with 0, nothing reaches a viewer outside the studio (privacy.md).
- **Trigger.** A site's only gateway is revoked through another site, and keeps running. A replacement with a new
  credential serves the cameras. `air off` goes to the old gateway's listener.
- **How it showed.** The command exits with 0 and prints "the site is off the air", and the other site keeps receiving
  15 frames a second. The old gateway's `/healthz` answers `active`. Expected is exit code 1.
- **Cause.** `AirSwitch::get_confirmation` in `air_switch.cpp` withholds the confirmation only after a replacement
  notice. It ignores that the peers refuse the credential, which `dial_planner.cpp` reports as `dial_failure`.
- **Fix.** After a trusted peer has refused its credential, a gateway confirms no `off` and refuses outside viewers,
  until an informed gateway answers in a new session. The same holds if its own list revokes it. Silence changes
  nothing, so a studio without Internet access keeps `air off`. `StartBarrierTest.*ConfirmsNoAirOff*` shows these.
- **Limit.** A gateway that no refusal has reached since its start cannot tell its revocation from an outage, and confirms.
- **Test.** `tests/known_issues/cases/revoked_gateway_confirms_air_off.py`.
