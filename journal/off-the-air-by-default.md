# Off the air unless a running process remembers an `on`

## Problem

In 0.4.0 a site was on the air by default, and an `off` had to be remembered for ever. It was copied to disks, siblings and
all other sites. No gateway can know that its disk is current, or that no replacement has its index, so each fix added a
guess: boot ids, file birth times, four state origins, an isolation timeout and stored refusals. Six known issues remained,
four of them leaks or false confirmations. `air off` also exited with 0 on any HTTP status 200.

## Options

| Option | Result |
| --- | --- |
| More evidence about disks and contact | A disk image equals a restart, and a cut-off gateway equals a lone one. Each rule also refused guests after ordinary crashes |
| Each publisher holds only its own state | A site's only gateway returns from a crash without a command. Its status is then unknown, and a camera that restarts next is off the air |
| A publisher forgets an `on` when it loses its gateways | One crash of a site's only gateway would end the broadcast |
| One version counter instead of the ledger | An `off` at a gateway with an empty disk gets a low version, and a stale `on` overrides it |
| No stored state under the default | A camera that was suspended during the `off` wakes after a power cut, and puts the site on the air |
| **Every gateway and publisher holds the same mergeable copy** | Chosen |

Only the last option was built.

## Choice

`AirReplica` holds the ledger of `off` commands, which gateways store, and the set of sources that have had an `on`, which
nobody stores. A confirmed `off` is in every process that remembers the `on`, so whoever learns of that `on` later also
learns of the `off`. Disks are therefore irrelevant under the default. Publishers also connect siblings that have lost each
other. The cost is that a publisher's credential is now trusted with the state, whereas other sites no longer are.

The gateway checks its own copy as well as the mark. An `off` thus acts before the publishers answer, and also hides a
publisher that was cut off.

A gateway without any source confirms no `off`. A replacement that the cameras do not reach looks exactly like the gateway
of a site whose cameras are switched off, so the operator must state the difference with `--absent`.

## What failed

- Marking data only when it is published makes a new publisher's first cue and first key frame private, because no gateway
  has answered yet. Publishers therefore check again when they send, and reports state since when each source has been on
  the air.
- A process knows only the time of the last `on`. A reliable subscription that still lacks a message from before the off
  period therefore gets a `withheld` gap, although that message was public.
