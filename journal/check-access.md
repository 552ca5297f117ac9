# Independent check of revocation records and reverse proxies

The verdicts are model-labelled. Each scenario ran once, on real processes in a private network namespace. The revocation
scenarios had up to three sites with one gateway each. The check found no wrong answer or leak beyond the stated limits.

## The fixed known issues

| Scenario | a8ae903b | Now |
| --- | --- | --- |
| A renewal is issued with a clock 1 h ahead, the backup is restored, and the viewer is revoked | The viewer gets frames | It is refused |
| A site crashes, the others restart in turn from empty disks, and it is revoked | "cannot be reached", and listed as watching | "stopped or revoked", as without the restarts |
| A site renews while a gateway is paused and then crashes, and the informed gateway loses its disk | "stopped or revoked" | "cannot be reached" |

The release's five `ExpectedFailure*` tests for these issues pass in its build. In the third scenario, the site is still
"stopped or revoked" if the gateways have only the list from between `revoke` and `issue`. No running process knows of the
renewal then. A revoked site that `[[peers]]` lists keeps `site_stopped` in both releases; the manual now states the remedy.

## Other scenarios

- **Upgrade.** Release 0.4.0 wrote a space with revoked and renewed members, its bundles, and the gateways' state. The
  current gateways ran on these files, served the renewed viewer and a guest, and refused the revoked viewer. `bundle` issued no
  credential, and `credential list` was identical. It added only `starts_off_air = false`, which 0.4.0 omits from a bundle even
  if the space file states it. After another revocation and renewal, a rollback to 0.4.0 honoured both.
- **Mixed releases.** The log, `status` and `doctor` of both gateways name protocol versions 2 and 3, and the side to upgrade.
  A viewer of either release exits with 1 and reports "no protocol version in common". A running camera of 0.4.0 logs the same.
- **Unconfirmed members.** The status named a paused site, a paused camera and a stopped site, the last also after the other
  gateways had restarted. Each name disappeared when its member returned, also from an empty disk.
- **Expiry.** `bundle` kept an expired credential, and warned of it.
- **Proxies.** The three reported leaks through nginx are closed, and `Sdk.proxies` passes. A listener without a token answers
  401 to forwarding headers, also on `/healthz` and `/metrics`. Invalid `trusted_proxies` entries get an error with the line.

## Replaced tests

- `restored_space_issues_revoked_credential` now expects a refusal. That is a cost of the design: without a clock, a verifier
  cannot tell a credential from before the revocation from one whose issuer lacked it. On a running gateway, the manual's
  procedure restored access. The refusal says only "of another space, or is revoked". The case now also checks that the
  merged list accepts the replacement and still revokes the first credential.
- The unit tests for a fast clock use hand-made serials of 0.4.0. The new case `fast_clock_at_issue_hides_credential` issues
  with the real command. It fails on a8ae903b.
- The membership tests now use hand-made lists with removal records. The scenarios above confirm them with the authority's lists.
- The two deleted tests of release 0.3.0 covered mixed releases. `Compatibility.stored_revocations` replaces the test that wrote
  generations. The other changed tests are as strict as before.
