# Bug: an edge with room refuses newcomers or streams, because one thread's share is used up

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** An edge stayed at 257 of 300 viewers while `/healthz` gave 200. Two spectators who needed 120 of 400 Mbps got half
  of their streams.
- **Cause.** `max_viewers` and the uplink were divided equally among the threads, and a full thread got every new connection.
- **Fix.** The threads share one `AdmissionController`. A thread without CPU time gets no connection while another has some.
- **Tests.** `EdgeAdmission.OneThreadMay*`, `TheProcessIsFullOnlyIfEveryThreadIs`, and `load/idle_edge_refuses_streams_as_uplink_full`.
