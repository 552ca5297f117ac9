# The dashboard blamed a full downlink on other studios

- **Found by** an independent tester (a model), on a testbed whose downlink fell to 2.6 Mbps.
- **Symptom:** "a full link" at two other sites for half of the fault, and "No faults" for 6 s while the cause alternated.
- **Cause:** the senders lower their links' estimates too, and then refuse before the receiver does. No single cause lasted the 3 s that confirm a problem.
- **Fix:** the monitor remembers the rate at which a downlink was found full. While the site's total stays near that, refusals that name a link into
  it count for the downlink. A confirmed full line also stays listed while its viewers are refused for another, unconfirmed one.
- **Result:** in one simulated run of the tester's scenario, the only warning during the 100 s was `downlink_full`. Before, 96 of its seconds had a `link_full`.
- **Cost:** a link that fills just as the downlink recovers is named only once the total has changed. The viewer's own refusal still names the link.
- **Test:** `RefusedStreamTest`.
