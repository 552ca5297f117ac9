# Independent check of the dashboard

A non-author repeated the eight false statements that a trial of 0.4.0 had found, on real processes. The verdicts are
model-labelled. Every run had one shared core of a busy machine, and the testbed's emulator fell behind in those that reported it.
[dashboard-attribution.md](dashboard-attribution.md) has the fixes that were checked.

| In 0.4.0 | Trial | Result |
| --- | --- | --- |
| An uplink that other traffic fills was a full link, or a longer route | Six episodes of 35 s, with 55 to 57 of 60 Mbps taken | `uplink_full` in all six, and no `link_full` or `route_changed`. **Once, `line_queue` named the link for 10 s:** fixed, but tested only with constructed reports. Twice, a notice said that the uplink drops bursts, which it did, though it has no policer |
| "Off the air since" hid a short time on the air | Off, on after 4 s, and off 0.6 s later, five times | Holds: each problem dated from 0.1 to 0.9 s after the second `off` |
| A cut between siblings invented a total loss | Four cuts of 30 s, with both gateways polled | Holds: neither gateway named a loss of the site's viewer. Tests overloaded the core during the last two cuts, and the slow cameras were reported |
| Outdated command results stayed | In Chromium: a dead sibling, its restart, and `on` from another tab. Again with a hidden tab | Holds, once each |
| `air on` raised a warning about a viewer's Wi-Fi | Two H.264 pipes with a key frame every 2 s, 14 times, in two runs | 0 of 14 by itself, and **1 of 14** on a core that also ran a testbed and tests. That viewer's frames were not counted, so the loss may have been real |
| Listeners who got nothing were listed | A killed sender, and an outside listener of a gateway without contact | The first left the list within 3 s. **The second stayed listed**, although its track was withheld: fixed, and tried again |
| Bursty loss of 15% showed late, and as 6 to 8% | 90 s of bursts of 20 packets | Shown after 6 s as 14%, and cleared 8 s late. It then varied from 7 to 17%, and was absent for 5 s. Bursts of 4% for 60 s raised no notice |
| "Full" contradicted its figures | The first trial | Holds: a line whose newest estimate has room reads "was full" |

## The smaller finds

None of these had been fixed. Each has a test, and all but the keyboard's were also tried on a testbed or a simulated run.

- **A mistyped site** was a studio named by its hash. It is a problem of the viewer's site, and has no tree.
- **A site whose viewer lacks streams** read "OK", because a problem belongs to the site of its cause. Each problem now lists the
  sites of the viewers that it costs. Deriving that in the page from the refusals was rejected: those flicker with each view
  change, while a problem needs 3 s. A search for a viewer opens its first refused stream.
- **A recovered camera** stays a problem for twice its longest gap, so that a recurring fault is visible. The site's state now
  says "recovered from".
- **Cameras that start after their gateway** filled the log. The first rule, to log only cameras that have had a frame, failed for
  other sites: their next report has both the frames and the outage. An outage within the gateway's first 10 s now leaves no event.
- **An air command failed a testbed's report,** since the scenario has no cause for `off_air`. Cameras record their tally light, and the
  checker accepts the cause only with that record. The scores still count the time off the air as lost quality.
- **The report's row of a crash** said "and 46 more". Quality is known per second, so the cost cannot be divided between the crash
  and the drifting links of those seconds. The row names the faults, and counts the changes of settings separately.
- The ranking is the viewers' second column, so a phone shows the reasons. The streams' buttons are one tab stop. The verdict
  groups a site's sources, as in "nyc (camera 0, the sound)".
