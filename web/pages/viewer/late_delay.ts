// The delay that is added to a voice whose messages miss their due times, as behind headphones with a long latency.
// It rises at once, and falls when a whole window has needed less. Times are sample indexes of the audio output.
import { MARGIN_SAMPLES, SAMPLES_PER_SECOND } from "./playout_schedule.js";

const WINDOW_SAMPLES = 4 * SAMPLES_PER_SECOND;
// A later message has waited in a stalled page, and is dropped.
const MAX_LATENESS_SAMPLES = SAMPLES_PER_SECOND;

export class LateDelay {
  #delay = 0;
  #windowDelay = 0; // The largest that a message of this window needed.
  #windowEndIndex = 0;

  /** Returns when a message that is due at `dueIndex` should play. */
  findStartIndex(nowIndex: number, dueIndex: number): number {
    const lateness = nowIndex - dueIndex;
    if (lateness > MAX_LATENESS_SAMPLES) return dueIndex;
    const neededDelay = lateness > 0 ? lateness + MARGIN_SAMPLES : 0;
    this.#windowDelay = Math.max(this.#windowDelay, neededDelay);
    if (lateness > this.#delay) this.#delay = neededDelay;
    if (nowIndex >= this.#windowEndIndex) {
      // Each change is audible, so a small one is not worth it.
      if (this.#windowDelay === 0 || this.#windowDelay < this.#delay - MARGIN_SAMPLES) this.#delay = this.#windowDelay;
      [this.#windowDelay, this.#windowEndIndex] = [0, nowIndex + WINDOW_SAMPLES];
    }
    return dueIndex + this.#delay;
  }
}
