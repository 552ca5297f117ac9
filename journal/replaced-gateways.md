# What `air off` can confirm after a gateway was replaced

## Problem

A gateway G is cut off from all other gateways, and keeps running. G2 takes its index at another address. A track, or a camera
that `[[cameras]]` omits, reaches only G, and so does a guest. `air off` at G2 exited with 0 as soon as one other source had
acknowledged. `replaced_gateway_leaks_unknown_track` shows it on 632cf11a: exit code 0, and both tracks still reach the guest.

## What is impossible

1. G receives the same packets whether it was replaced or all its peers have crashed: none. It must serve guests after such
   crashes, so it serves them after a replacement too. The leak cannot be removed.
2. Suppose that no process that G2 can reach remembers G or the publisher. G2 then receives the same packets as at a site
   that never had them, where `air off` must exit with 0. So it exits with 0 in both.

A false confirmation can thus be excluded only while a reachable process remembers the publisher.

## Options

| Option | Result |
| --- | --- |
| Exit with 3 whenever a replacement is known | No evidence ends it. After each swap of a machine, or a restart behind a NAT, operators would always pass `--absent` |
| G refuses all guests without contact | This is 0.4.0, which refused guests after two ordinary crashes |
| **Peers record G's sources, and G without contact serves only recorded ones** | Chosen |

Only the last was built. A peer echoes the names, and passes them on when it sees G's index at another address. Each source that
G still serves is then one that `air off` names. A withheld track no longer hides the other tracks.

The cost: while all other gateways are down, a track or unlisted camera that starts for the first time needs an `air on` before
guests get it. A process that has never had contact serves its sources, because a lone restart would otherwise refuse guests.
That case, an `air on` at G, and a page as the publisher leave G with sources that no peer has recorded.

## The replaced process itself must confirm

In those cases the replacement is known, and exit code 0 with a reminder was a false confirmation. So the first option was built
too, with evidence that ends it. A record names the replaced process by its id, and is closed when that process announces its
stop, when another one starts at its address, or when the operator passes `--absent previous-gateway-N`.

- The index alone does not do as the key: a statement would then cover the next replacement too.
- A process that a NAT moves keeps its id, and needs no statement.
- The site and its peers exchange the records, so they survive restarts in turn. They are not on disk: after all gateways of the
  space have restarted, the second statement above applies.
- A site's announcement that it leaves no longer clears its records. A gateway announces that whenever it has no sibling in reach.

The cost: a crashed gateway that returns at another address needs one statement, also if only its NAT has changed the port and it
has no sibling. An `off` at a starting gateway waits for its peers' reports, for at most 2 s.

## `air on` without a sibling

An `on` needed every gateway or every source, so it failed for good when a gateway and the only camera stayed down
(`search-faults --lasting`, seed 16). A sibling matters only if it sends to other sites, and they know whether it can: each
reports the gateways that it has a session with. An `on` now needs only those. "The other sites follow this gateway" was
rejected as evidence, because they can switch to a cut-off sibling that has the cameras and is still off the air.

## Two residues that are no longer false

- A site that renewed its only gateway and crashed, when no running gateway knows of the renewal, equals a revoked site in
  every list and record. The problem `site_stopped` now says what is known: the site was stopped, or each credential of it
  that this gateway knows is revoked.
- A gateway that was stopped while 1,024 later gateway processes each took an `off` brings its ended `off` back. The site is
  then really off the air, and the status and every refusal say so. A ledger of bounded size cannot tell that `off` from one
  that no sibling has seen, and the safe reading is kept.
