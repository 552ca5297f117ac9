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
- **Test.** `tests/known_issues/cases/revoked_gateway_confirms_air_off.py`.

## Without a refusal since the start

- **Found by** a developer (a model), by reading. A gateway that only accepts dials was never refused, a restart forgot
  a refusal, and a command could precede the first refusal.
- **Fix.** A peer tells a revoked gateway so when it closes their session, and in each of its dials. The state file has the
  refused serial until a peer answers. A site's only gateway that knows other sites confirms an `off` once one of them has
  it, and otherwise after 2 s without a refusal.
- **Cost.** A new notice in `kClose` and `kFinish`, which release 0.3.0 neither sends nor gets. `air off` at a site's only
  gateway takes a round trip to another site, or 2 s while none answers. It still acts at once.
- **Not possible.** A gateway that no refusal has ever reached has the files and the input of one whose Internet access is
  down, and that studio must be able to go off the air. `unreachable_revoked_gateway_confirms_air_off` shows it.
- **Tests.** `restarted_revoked_gateway_confirms_air_off`, `StartBarrierTest.ARevokedGatewayThatDialsNobody*`,
  `AnOnlyGatewayMayBeRefused*` and `AirFileTest.ARefusalOutlastsRestarts*`.

## A false refusal

- **Found by** a developer (a model), by reading. `kCredentialRefused` is not authenticated, and also answers a damaged
  `kFinish`. After one for a redundant dial, the old session went on and no new one opened, so guests stayed refused.
- **Fix.** A process keeps no session with a gateway that it has revoked. So its acknowledgement of a later packet ends
  its refusal. Ignoring unauthenticated refusals was rejected: release 0.3.0 sends no others. A forged one needs the
  handshake's id from the path, and can only withhold frames and confirmations until the peer answers.
- **Test.** `StartBarrierTest.AFalseRefusalOfARedundantDial*`.
