# Bug: `viewcast_edge_refused_viewers_total` stays 0

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** 50 spectators were refused in 287 connections, and the metric was 0.
- **Cause.** The edge refuses before it checks a ticket, and only the later check counted.
- **Fix.** `ViewerHub::refuse_session_if_full` counts.
- **Test.** `load/refused_viewers_metric_stays_zero`.
