# Revocation by records

**Problem.** A revocation by name covered the credentials issued up to a wall-clock second, so it missed one that a fast
clock had issued and a restored ledger lacked. Gateways inferred a site's removal from the credentials that they
remembered. They kept a revoked site after losing that memory, and called a renewed, crashed site stopped.

**Credentials.** A revocation is a record with a random id, and a credential lists the ids that its issuer knew.

- *List every id.* The list grows with each renewal, and a handshake's flight must fit one datagram.
- *List only the newest id.* A verifier with the previous list then refuses the renewal. A client would refuse the very
  gateway from which it could get the new list.
- *Chosen:* a record marks its predecessors as superseded, verifiers check only current records, and a credential lists the
  newest 14. With 16, the largest flight measured 1,183 bytes, and a redial's datagram would have 1,237 of 1,232 bytes.

Records and marks are encoded as serials, so the list, the ledger, their union and the stored copies needed no new format.
The ledger stores no ids: the credential's file has them, and an entry without a file is judged only by records that are
new to the ledger. The generations, the detection of restores and the revoke lines of `history.txt` are gone, and `revoke`
no longer sleeps until the next second. `legacy_groups.cpp` still reads what 0.4.0 wrote.

The cost: a restored space that lacks a record issues credentials that gateways refuse until it imports a gateway's list.

**Sites.** The first design removed a site by its `revoke site` record alone. Revoking its only gateway would then leave
it in the space, and a site that was revoked and renewed would still be called stopped by a gateway with its old record.
Only the authority knows whether a valid gateway exists. So it keeps a removal record while none does, and supersedes it at
the next issue. Each gateway derives the removal from its lists, and no site writes another's record. A restored ledger
can lack a running gateway, so a valid gateway lists the removal's id in its site's record, which keeps the site.

**Status.** Clients and siblings send a digest of their revocations, and sites have it in their records. Version numbers
would not do, because two copies of a space can sign different lists with one version.

**Remains.** A process that nobody could reach cannot know of a revocation. Lists that expire would bound that, but would
also cut a studio without Internet access off from its own cameras.
