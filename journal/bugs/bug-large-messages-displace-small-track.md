# Bug: a small track loses messages beside two tracks with large ones

- **Found by** an independent tester (a model). 0.3.0 showed it in its only run.
- **Trigger.** A site with an uplink of 6 Mbps and a queue of 100 ms sends three tracks and a stream of 0.7 Mbps to three
  sites, 60 ms away. One track has 50 small messages a second. The other two publish 8,192 bytes together, every 2 s.
- **How it showed.** One or two sites lost 0.3 to 1.4% of the small track, which stayed `available`. Where timed, the losses were
  2 or 4 s apart. That happened in 3 of 13 runs before this release's fixes for large messages, and in 1 of 13 after the
  first two of them. In another of those, two sites got nothing of one large track; its state was not recorded.
  Single runs with 10 Mbps, or with messages of 1,000 bytes, lost nothing.
- **Cause.** Not traced.
- **Test.** `large_messages_displace_small_track` showed it in 3 of 6 runs before those fixes, and in 0 of 6 once
  [later copies were spread](bug-large-message-overflows-short-queue.md). That is too few runs to call it fixed.
