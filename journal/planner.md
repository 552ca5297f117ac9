# What should we buy?

The report listed the sites with the lowest quality, and readers took that for a list of lines to upgrade. A site's quality
depends on other sites' uplinks, so `viewcast plan` simulates each purchase. The optimal bound would be cheaper, but it ignores
what the product achieves and needs a solver that the packages lack.

Gains in points on `rehearsal` (rate scale 0.2, 15 s, quality 0.87), with 95% margins that hold together:

| option | line doubled, 8 seeds | 100 Mbps added, 6 seeds |
| --- | --- | --- |
| nyc, uplink 400 | 4.8 ± 0.4 | 1.3 ± 0.3 |
| sfo, uplink 150 | 2.7 ± 0.4 | 1.7 ± 0.3 |
| the six others | 2.0 to 4.1 | not run |
| a relay near lon | 6.6 ± 0.8 at 1,000 Mbps | 3.8 ± 0.4 at 400 Mbps |

Doubling was the first design, and it misled: it compares 400 Mbps for nyc with 150 for sfo. Every upgrade now adds the same rate.

Nine useless options, each tested at 95%, would recommend one in up to a fifth of all plans, so the margins are widened for their
number. Eight seeds then resolve about half a point. The first column took 25 CPU-minutes on a loaded machine. A relay near every
site would double that, so only the central one is tried by default.

A recording of a real testbed run gave a link of 30 Mbps and 35 ms as 30.01 Mbps and 35.6 ms. The share of 0.8 above which a link
counts as hidden by its line is a judgement, and was not swept.

## Events

A relay copied its studio's links and not their events: +30.0 points where the links were slowed by an event, and +18.2 where they
were slow from the start. Both now give +18.0 ± 0.2.

The report ended each event's cost at the next event, so a crash of 29.5 points read 0.0 among harmless changes. It now finds the
drops first and gives each to the events before it: 29.5 in both runs. A simulation without each event would be exact, but takes
a run for each, and says nothing about a testbed run. The first version charged `studio_day`'s crash 3.5 points, where a run without it gains 0.8: 463 view
changes fell in the same second, against a usual 90. Such a row now names the burst and gives only an upper bound.
