// Decides when each message plays, for a track whose messages have due times. Times are sample indexes of the audio output.
//
// Each message follows the previous one without a gap. Due times are noisy, since they come from two clock estimates, so
// the schedule acts on the median error of each WINDOW_SIZE messages. It removes an error over MAX_SLEWED_ERROR at once,
// and a smaller one by one sample in each message, which also follows the sound card's drift.
import { SAMPLES_PER_SECOND, type Slot } from "./playout_schedule.js";

const WINDOW_SIZE = 15;
const MAX_SLEWED_ERROR = 0.002 * SAMPLES_PER_SECOND;
// A larger error is no noise: the track has paused, or its delay has changed.
const MAX_NOISE = 0.03 * SAMPLES_PER_SECOND;

export class TimedSchedule {
  #nextIndex = -Infinity;
  #sequence = 0n;
  #errors: number[] = [];
  #slewCount = 0; // Still to be added, or to be removed if it is negative.

  /** Returns when the message starts, and how many samples it lasts: one more or less than it has, or as many. */
  scheduleMessage(dueIndex: number, sequence: bigint, sampleCount: number): Slot {
    this.#nextIndex += Number(sequence - this.#sequence - 1n) * sampleCount;
    this.#sequence = sequence;
    const error = dueIndex - this.#nextIndex;
    this.#errors.push(error - this.#slewCount);
    if (Math.abs(error) > MAX_NOISE) {
      [this.#nextIndex, this.#errors, this.#slewCount] = [dueIndex, [], 0];
    } else if (this.#errors.length === WINDOW_SIZE) {
      this.#slewCount += this.#errors.sort((left, right) => left - right)[WINDOW_SIZE >> 1] ?? 0;
      this.#errors = [];
      if (Math.abs(this.#slewCount) > MAX_SLEWED_ERROR)
        [this.#nextIndex, this.#slewCount] = [this.#nextIndex + this.#slewCount, 0];
    }
    const slot = { startIndex: this.#nextIndex, sampleCount: sampleCount + Math.sign(this.#slewCount) };
    this.#slewCount -= Math.sign(this.#slewCount);
    this.#nextIndex += slot.sampleCount;
    return slot;
  }
}
