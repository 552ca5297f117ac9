# A blank's cost that rises with its duration

On `thin_uplinks`, a viewer had no remote stream for 5.5 s without any fault. All six of its streams stood refused: the fixed cost of a
blank was below every price, and rank order spreads it over the higher ranks.

In this experiment, each site raises that cost by its base value every 250 ms while one of its viewers has only refused streams, up to four times, and lowers it
by as much every 3 s. Simulator, rate scale 0.1, generator seeds 11 to 16, one run each; we tried no other constants.

| | longest `blank_ms` by seed | `view_quality` | worst viewer | status flips |
| --- | --- | --- | --- | --- |
| fixed cost | 2,846; 5,470; 1,072; 2,642; 3,422; 1,178 | 0.510 | 0.340 | 46 |
| rising cost | 677; 779; 779; 869; 658; 1,014 | 0.507 | 0.313 | 53 |

On `flash_crowd` (seed 11, rate scale 0.05) it shortened the 99th percentile of blanks from 11.4 to 4.7 s, left the longest at 15 s, and cost 2.8 points.

**Not kept.** Where there are fewer copies than blank viewers, sites outbid each other without end: a test with constant views had 18 changes of
edges in 10 s. A rule that ends long blanks must also come to rest.

With the fixed cost, the longest blanks on seeds 901 to 904 at the full rate are 1.0, 5.4, 4.6 and 5.0 s. Those of 0.2.0 are 1.2, 0.9, 1.0 and
3.7 s, and commit fd5f067 had a mean of 0.95 s. The commit that lengthened them is not known.
