# Bug: `viewcastsink` exits after its process was stopped

- **Found by** an independent tester (a model), twice under load. It also repeats without load.
- **How it showed.** After SIGSTOP for 6 s, the pipeline ended with "the pad has stalled for stall-timeout-ms = 5000",
  although its source was healthy.
- **Cause.** The monitor thread counted the suspension as a stall if it woke up before the next picture arrived.
- **Fix.** Each check adds at most its own interval of 100 ms to a pad's stall time.
- **Cost.** On a starved machine, a real stall is reported later by the monitor thread's wake-up delays.
- **Test.** `sink_exits_after_suspension`. `sink_ignores_stalled_source` still passes.
