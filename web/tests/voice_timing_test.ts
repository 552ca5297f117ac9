// The capture times of the page's microphone, and the play times of a late voice.
import assert from "node:assert/strict";
import { test } from "node:test";
import { InputClock } from "../pages/viewer/input_clock.js";
import { LateDelay } from "../pages/viewer/late_delay.js";

const BLOCK_MS = 20;
const SAMPLES_PER_MS = 48;

/** Returns the error of each block's capture time. The functions take the block's time in its context. */
function listErrorsMs(getCaptureTimeMs: (timeMs: number) => number, getArrivalTimeMs: (timeMs: number) => number) {
  const clock = new InputClock();
  return Array.from({ length: 500 }, (_, index) => {
    const timeMs = BLOCK_MS * index;
    return clock.addBlock(getArrivalTimeMs(timeMs), timeMs, BLOCK_MS) - getCaptureTimeMs(timeMs);
  });
}

void test("capture times are true again soon after a stall has stopped the context's clock", () => {
  for (const stallMs of [100, 500, 60_000]) {
    const getCaptureTimeMs = (timeMs: number) => timeMs + (timeMs < 2000 ? 0 : stallMs);
    const errorsMs = listErrorsMs(
      getCaptureTimeMs,
      (timeMs) => getCaptureTimeMs(timeMs) + BLOCK_MS + (timeMs % 60) / 4,
    );
    for (const errorMs of errorsMs.slice(120)) assert.ok(Math.abs(errorMs) < 11, `${errorMs} after ${stallMs} ms`);
  }
});

void test("blocks that have waited for the page's thread keep their capture times", () => {
  // The thread stalls from 2 to 4 s, and then takes a time for each block.
  for (const durationMs of [0, 10]) {
    const getArrivalTimeMs = (timeMs: number) =>
      Math.max(timeMs + BLOCK_MS, timeMs < 2000 ? 0 : 4000 + (durationMs * (timeMs - 2000)) / BLOCK_MS);
    for (const errorMs of listErrorsMs((timeMs) => timeMs, getArrivalTimeMs)) assert.ok(Math.abs(errorMs) < 25);
  }
});

void test("a late voice plays with a steady delay, and at its time once it is no longer late", () => {
  const delay = new LateDelay();
  const listDelays = (startMs: number, latenessMs: number) =>
    Array.from({ length: 500 }, (_, index) => {
      const dueIndex = SAMPLES_PER_MS * (startMs + BLOCK_MS * index);
      const nowIndex = dueIndex + SAMPLES_PER_MS * (latenessMs + (index % 20));
      const startIndex = delay.findStartIndex(nowIndex, dueIndex);
      assert.ok(startIndex >= nowIndex);
      return startIndex - dueIndex;
    });
  assert.deepEqual(new Set(listDelays(1000, -100)), new Set([0]));
  assert.equal(new Set(listDelays(11_000, 150)).size, 1);
  assert.equal(listDelays(21_300, -100).at(-1), 0);
});
