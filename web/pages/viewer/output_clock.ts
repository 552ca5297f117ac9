// Converts times of `performance.now()` to those of an AudioContext, at the loudspeaker.
//
// When Chromium resamples for a device of another rate, its output timestamp omits what waits in the resampler. It is
// then early by up to one buffer, in a sawtooth. So the clock follows the upper envelope of the recent readings.

const MAX_READING_COUNT = 60;
const MIN_READING_COUNT = 25;
// Drops single late readings.
const ENVELOPE_QUANTILE = 0.95;

export class OutputClock {
  readonly #offsetsMs: number[] = [];
  #contextTime = 0;

  addReading({ contextTime, performanceTime }: AudioTimestamp): void {
    if (!contextTime || !performanceTime || contextTime === this.#contextTime) return;
    this.#contextTime = contextTime;
    if (this.#offsetsMs.push(performanceTime - 1000 * contextTime) > MAX_READING_COUNT) this.#offsetsMs.shift();
  }

  /** In seconds. Returns undefined until the output has run for some buffers. */
  findContextTime(timeMs: number): number | undefined {
    const offsetsMs = [...this.#offsetsMs].sort((left, right) => left - right);
    const offsetMs = offsetsMs[Math.floor(ENVELOPE_QUANTILE * offsetsMs.length)];
    return offsetMs === undefined || offsetsMs.length < MIN_READING_COUNT ? undefined : (timeMs - offsetMs) / 1000;
  }
}
