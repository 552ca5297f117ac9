# A busy gateway is not a dead one

## Problem

Heartbeats left from the protocol thread when a turn ended. A long turn, or a wait for a core, therefore looked like a
crash after 50 ms. With 32 sites on too few cores, 0.4.0 had 115 takeovers in 6 s. Three patches had reduced that: a
timeout that grew with the audience, heartbeats every 2 ms after a slow turn, and an allowance for late polls in large
audiences. One of three runs with 750 joining browsers, and 2 of 8 simulated squeezes, still had a takeover.

## Options

| Option | Verdict |
| --- | --- |
| A longer timeout | Every crash would blank the viewers for longer |
| The active gateway announces its load, and the standby waits longer | A sudden shortage comes before the announcement |
| The kernel reports the crash, by ICMP or a TCP reset | It says nothing about SIGSTOP or a power loss |
| A second thread sends heartbeats of the session | Packet numbers are consecutive and the cipher belongs to one thread |
| A second thread repeats one sealed datagram (chosen) | It can be replayed, so it counts only for 450 ms after a real packet. That also bounds a hung protocol thread |

The protocol thread rearms a timerfd every 5 ms, so the second thread never wakes on a healthy gateway. It asks for a time
slice of 0.1 ms, which lets it run first on a crowded core since Linux 6.12. Its effect was not measured by itself.

`FailureDetector` replaces the three patches, and holds the timeouts of links, sites and viewers. It adds two terms to a
timeout: how old the unread datagrams are, which the host knows from kernel timestamps, and up to 1 s while the loop is
saturated and late. The second needs a load report, so a pause of an idle process extends nothing. The standby gets only the
first when it compares its reachability, since it would be as late once it is active.

The timeouts of the privacy rules, data tracks, cameras and edges are still their own. Extending the first of those would
weaken a promise, and the others were not needed for this problem.

## What failed

The first notices cost the standby a tenth of its CPU time. Signals have packet numbers of their own key generation, so each
notice evicted the data packets' key, and both were derived again. A notice is now opened once, and compared afterwards.

## A CPU quota

A cgroup's CPU quota stops both threads for up to one period, 100 ms by default. The timeout that grows with repeated stalls
learns that only from the second stop, and the first one is a takeover.

| Option | Verdict |
| --- | --- |
| Announce the quota once `cpu.stat` counts a throttled period | The first stop comes before the announcement |
| Keep the own use below the quota | Other processes may share the cgroup |
| Announce the period whenever a quota exists, and add it to the timeout (chosen) | A crash under a quota is noticed after 150 ms instead of 50 |

On virtual time, a gateway that is silent for 85 of every 100 ms is replaced without the announcement, and never with it. No real
cgroup was tested, only files in its format. A period of over 150 ms, a quota of cgroup version 1, and one on an ancestor that a
container cannot see are not covered.
