# Bug: the children of a nearly full parent move in herds

- **Found by** a developer (a model), in a simulated trace of `dancer_day`.
- **Trigger.** Intra-coded streams, several uplinks that are over 70% used, and viewers whose views keep changing.
- **How it showed.** Three uplinks swung between 55% and 100% every 0.8 s, with layer drops and detours of up to 70 ms.
- **Cause.** The random wait and the new parent's limit applied only to moves without any gain but speed. A nearly full parent's
  scarcity cost gave all its children such a gain at once.
- **Fix.** The scarcity cost exempts a move from neither. [latency-tail.md](../latency-tail.md) has the measurements.
- **Test.** `SpeedMoveTest` in `tests/core/forest/speed_move_test.cpp`.
