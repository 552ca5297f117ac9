# Bound chronyd's time by its raw samples

## Problem

The root dispersion in chronyd's tracking report includes one standard deviation of a regression. After a route change
its time was up to 15 ms outside our bound, and a wrong frequency made that grow while the server was down.

## What the command port gives

From `cmdmon.c`, `sourcestats.c` and `candm.h` of chrony 4.3: `N_SOURCES` and `SOURCE_DATA` are open to any local user.
The latter has each source's latest sample: its offset adjusted for later slews, half its root delay plus its root
dispersion, and its age. The age is truncated twice, so it is off by up to 1 s either way. `NTP_DATA` is not open.

## Options

Computed for a sample error of 10 ms and an oscillator that is 40 ppm slow:

| Drift since the sample | Error after 64 s | After 1024 s | Holds with a wrong frequency |
| --- | --- | --- | --- |
| A fixed 100 ppm | 16.5 ms | 112 ms | No: chronyd has stated an uncertainty of 4,756 ppm |
| 100 ppm plus chronyd's correction | 19.1 ms | 153 ms | Yes |
| The same, limited by an hour of earlier samples | 11.4 ms | 31 ms | Yes |

## Choice

The third. The second would exceed the 16 ms that triggered cameras need before every poll. No true bound is useful at
chronyd's default maximum of 1024 s, so the package sets `maxpoll 6`.

## What failed

The first version used only selected and combined sources. chronyd unselects a server that stops answering, so the
readings ended, and the holdover extrapolated chronyd's wrong frequency. The source of the last update now stays in use.
