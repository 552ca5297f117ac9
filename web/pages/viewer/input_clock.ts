// Converts the times of an AudioContext's input to those of `performance.now()`.
//
// The context's clock advances in steps, and blocks wait for the page's thread. So the smallest lag behind the page's
// clock is the true one, apart from a slow drift. A stall of the whole browser stops the context's clock, and raises
// the true lag in one step. Every later block then has the higher lag, whereas a backlog ends with a timely block.

const MAX_DRIFT = 1 / 200;
// A smaller step is left to the drift.
const MIN_STEP_MS = 30;
// Both the time that passes and the samples that arrive must cover it, which one backlog or one stall does not do.
const STEP_CONFIRMATION_MS = 250;

export class InputClock {
  #lagMs = Infinity;
  /** Of the last blocks, while each exceeds `#lagMs` by MIN_STEP_MS. */
  #step: { startTimeMs: number; durationMs: number; firstLagMs: number } | undefined;

  /** Returns the capture time of the first sample, which has `contextTimeMs`, of a block that arrives at `nowMs`. */
  addBlock(nowMs: number, contextTimeMs: number, durationMs: number): number {
    const lagMs = nowMs - durationMs - contextTimeMs;
    this.#lagMs = Math.min(this.#lagMs + MAX_DRIFT * durationMs, lagMs);
    if (lagMs < this.#lagMs + MIN_STEP_MS) {
      this.#step = undefined;
    } else {
      // A falling lag is a backlog that drains.
      if (!this.#step || lagMs < this.#step.firstLagMs - MIN_STEP_MS)
        this.#step = { startTimeMs: nowMs, durationMs: 0, firstLagMs: lagMs };
      this.#step.durationMs += durationMs;
      if (Math.min(this.#step.durationMs, nowMs - this.#step.startTimeMs) >= STEP_CONFIRMATION_MS)
        [this.#lagMs, this.#step] = [Math.min(this.#step.firstLagMs, lagMs), undefined];
    }
    return contextTimeMs + this.#lagMs;
  }
}
