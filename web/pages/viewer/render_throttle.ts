// Keeps rendering from starving the page's input and messages. A browser runs animation frames ahead of other tasks, so
// with a slow or software GPU those would wait. After a slow frame, rendering pauses for as long again.
// Slow frames also lower the detail of the geometry, and fast ones raise it again.

const SLOW_FRAME_MS = 30;
const MAX_PAUSE_MS = 250;
// Longer than a frame of a display that saves power at 30 Hz.
const COARSENING_FRAME_MS = 40;
const MIN_DETAIL = 0.3;
const DETAIL_DECREASE = 0.9;
const DETAIL_INCREASE = 1.005;

export class RenderThrottle {
  /** From MIN_DETAIL to 1. */
  detail = 1;
  #frameStartMs: number | undefined;
  #resumeTimeMs = 0;

  /** Call it in every animation frame. A rendered frame's cost is the time until the next call. */
  admitFrame(timeMs: number, canPause: boolean): boolean {
    const costMs = timeMs - (this.#frameStartMs ?? timeMs);
    if (costMs > COARSENING_FRAME_MS) this.detail = Math.max(this.detail * DETAIL_DECREASE, MIN_DETAIL);
    else if (costMs > 0) this.detail = Math.min(this.detail * DETAIL_INCREASE, 1);
    if (canPause && costMs > SLOW_FRAME_MS) this.#resumeTimeMs = timeMs + Math.min(costMs, MAX_PAUSE_MS);
    this.#frameStartMs = timeMs >= this.#resumeTimeMs ? timeMs : undefined;
    return this.#frameStartMs !== undefined;
  }
}
