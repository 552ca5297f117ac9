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

An absent source can leak only through a gateway that the command has not reached, which is a replaced process that still
runs. `ContactMonitor` collects the evidence for one: a peer has seen the same site and index at another address, or no peer
answers at all. Only then does `air off` wait for sources that are switched off. A source that vanished from this process is
also named under `starts_off_air`, because it may hold the `on` through a power cut of the gateways.

A gateway without contact cannot tell whether it was cut off and replaced, or its peers have crashed. Its publishers make
that irrelevant: one that dials every gateway is known to the sibling, whose `air off` reaches or names it. The gateway
withholds only the others from outside viewers. The rule has no stored state, so a restart does not end it.

## What failed

- Marking data only when it is published makes a new publisher's first cue and first key frame private, because no gateway
  has answered yet. Publishers therefore check again when they send, and reports state since when each source has been on
  the air.
- A process knows only the time of the last `on`. A reliable subscription that still lacks a message from before the off
  period therefore gets a `withheld` gap, although that message was public.
- The first version required every known source, and at least one. `air off` in a studio whose cameras were switched off then
  needed `--absent all`, which teaches operators to pass it always.
- The first version also had no rule for a gateway without contact. In `restart_ends_isolation`, a camera that dialed only
  the replaced gateway gave a guest 75 frames in 5 s, where 0.4.0 gave none. The rule of 0.4.0 refused every source, and so
  refused guests after two ordinary crashes.
- Not built: refusing every `air off` after a site's only gateway has been replaced. It would cover publishers that the
  replacement has never known, but the usual cause is a dead machine, and no evidence would ever end the refusal.
- After `air on`, the first frame's inter-coded upper layer depended on a hidden picture, so every remote recording had one
  incomplete frame and failed. Requesting the key frame at the `on` made it two: the key frame came before the other site
  had subscribed again, and the limiter delayed the next. Keeping the whole frame private until the key frame leaves no gap at
  a one-way delay of 40 ms. At 170 ms, 3 frames are still lost and 2 are incomplete, because the subscription takes three
  one-way delays. Only subscriptions that outlast the off period would avoid that, and they would reserve bandwidth for it.
  Publishers now keep frames private for one more round trip to the farthest site, less half of the slack of its deadline. In
  `distant_take_loses_frames_after_air_on`, with two off periods at 170 ms, that changed 5 lost frames to 0, and 77 withheld
  frames to 87 (measured without the slack). Near viewers outside the studio get their first frame that much later.

[replaced-gateways.md](replaced-gateways.md) continues this entry.
