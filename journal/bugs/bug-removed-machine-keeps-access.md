# The warning for a removed edge or gateway names the wrong credential

- **Found by** an independent tester (a model).
- **Symptom:** after the first of two edges was removed and every revocation that `bundle` asked for was run, the removed machine got 45 of 45 frames.
- **Cause:** a credential is named after a position in the list. The second machine moved up and shared the first one's credential, and
  only the last position was reported.
- **Fix:** `space/history.txt` records each address for which a credential was bundled; a space without records takes them from its bundles.
  `bundle` names every valid credential that an unlisted address holds, until it is revoked.
- **Not chosen:** revoking automatically. A new address may be the same machine, and revoking a gateway also replaces its site's token.
  Stable indexes would need gaps in every list of gateways.
- **Cost:** a machine whose address changes causes the warning too.
- **Tests:** `EdgeBundlesTest.WarnsOf*`.
