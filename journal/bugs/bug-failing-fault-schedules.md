# Bug: failing fault schedules

- **Found by** the fault search on 0.3.0: 27 of 10,000 schedules from seed 91000000, and 19 of 10,000 others. Seeds
  85000115 and 86000184 were known earlier.
- **How it showed.** Quality stays low after the faults heal, a recovery takes over 1 s, or a refusal has a false,
  unstable or lasting reason. One schedule sends a layer without the one below, and one captures too few frames. Three
  overstate their synchronization or deliver a late frame.
- **Cause.** Not traced for each file. Stale capacity estimates, and probably the auction's hysteresis, keep the quality
  low ([fault search](../fault-search.md)).
- **Fix.** The three with false times are fixed. After the fixes of 0.4.0, 17 of these 48 files fail, and 29 of the 10,000
  seeds from 91000000. Two of those, 91000562 and 91003766, name `last_hop_full` for a viewer without a shaped last
  hop, and [are fixed](bug-viewer-counts-as-outside-after-outage.md).
- **Test.** `tests/known_issues/schedules/`, expected failures.

## The schedules `view_change.recovery_*`

Four of the seven still fail, and none is fixed. In 91006971 the site's only running gateway has just started, and serves no
client for 1.8 s while it waits for its paused sibling's revocations. In 91002732 a viewer on Wi-Fi gets nothing until 5 s after
its gateway's start, which matches the wait for the air state; the fault at another site only starts the timer. In 47009806 and 91005776 a
downlink collapses within 0.2 s of the fault, and the key frames wait for the new capacity estimate.
- **Later.** Those two are fixed. On d63669e, 26 of the 10,000 fail. Four seeds, such as 91002100 and 91008893, newly state
  `uplink_full` for an uplink with spare capacity; the new cause for outside viewers is the suspect. Two, such as
  91005801, newly refuse a stream as `unsynchronized` without a cause. Neither kind is traced.

## Lasting faults

8 of the first 950 seeds of `--lasting` fail. 157, 597, 661, 712 and 718 are new files, and none is fixed. In 661 a
site's link loses 52% of its packets, and its two gateways take over from each other. 712 and 718 have a lossy link to a
relay. 661 and 718 pass on 7cbda5d0.
- **The release.** On 97a34e1, 9 of the 48 files fail, and 11 of the 4,000 seeds from 96000000. Those are saved, and none
  fails a check of integrity or synchronization.
