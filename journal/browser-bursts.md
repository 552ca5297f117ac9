# Browsers that join one gateway at once

## Problem

750 browsers in Node that joined one site at once waited up to 11 s, and read `timeout` or `no_frames`. Handshakes that queue past the
browser's timeouts were suspected.

That guess was wrong for 750. The gateway's HTTP thread was about half idle during that join, and six Node processes were the limit.
With the C++ browsers of `bench/audience/run_gateway_burst.py`, 750 have their first instant within 0.8 s. One core serves about 2,000.
Beyond that, four real defects showed.

| Defect | Change |
| --- | --- |
| A browser whose handshake waits at the active gateway has only the idle standby, which knew nothing | The active gateway announces that it defers sessions, and the standby tells its browsers |
| A refusal with `cpu_full` was shown only if no gateway answered, so the standby hid it | It is shown while no active gateway answers |
| A saturated loop ended a fifth of its sessions every 200 ms. That work kept it saturated, and 2,800 sessions fell to 685 | It ends 5% at a time, keeps layer 0 for the others, and refuses newcomers while it still has some upper layers |
| With a full connection table, each new connection cost a pass with a `std::map` of all addresses. That took over 80% of the thread, and nobody got a frame | One pass selects the next 3% of the table |

A refusal costs a TLS handshake, and cannot come sooner, since a browser shows its page nothing before that. Refused browsers
therefore skip seven of eight retries while the standby says that the active gateway defers. The rule has no state, and ends with
the statement. Keeping refused browsers connected was rejected without a trial: native viewers' idle sessions had taken most of the time.

## Each step

4,000 browsers, one core for each gateway, one run each on a shared machine. *Served* browsers get 95% of their frames from 5 s after the join.

| | Served | Statuses with `no_frames` | Answer, p95 |
| --- | --- | --- | --- |
| Before, two runs | 499; 1,277 | 19,402; 16,918 | 12 s, and 700 had none |
| The standby's statement, and the refusal shown | 685 | 0 | 2.9 s |
| Ending 5% at a time, and refusing sooner (the generator was saturated) | 1,039 | 518 | 5.3 s |
| Fewer retries, two runs | 2,220; 1,987 | 0 | 3.1 s; 4.6 s |

The answer's time is that of the standby's own handshakes on its one core.

## Three times the capacity

| Browsers | Served | Answer, p95 | Notes |
| --- | --- | --- | --- |
| 750 | 750 | 0.4 s | Half read `cpu_full` for a moment |
| 2,000, three runs | 2,000; 1,919; 2,000 | 1.0 to 1.1 s | The capacity |
| 6,000, with a pass for each eviction, two runs | 0 | | |
| 6,000, with evictions in batches, two runs | 1,042; 906 | | A new connection replaced the oldest handshake, which was the next to be served |
| 6,000, also with 8,192 connections instead of 4,352, three runs | 1,872; 1,812; 1,856 | 5.5 to 7.0 s | 700 to 860 had no answer after 13 s |

No run had a takeover or a violation.

## What remains

- A standby also has at most 4,096 sessions. Browsers beyond that learn nothing until the active gateway reaches their handshake.
- When the standby's statement ends, a refused browser reads `no_frames` until its next retry, for up to 3 s. This is the likely cause of the 520 to 1,300
  such statuses with 6,000 browsers, and of 286 in one run with 2,000.
- A site with one gateway has nobody to tell. Of 4,000 browsers, 1,986 were served, and 1,440 had no answer after 13 s. About 150 that it had ended
  read `site_down`, probably because their refusal expired after 4 s while their next handshake waited.
