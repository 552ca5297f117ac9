// Converts times of `performance.now()` to those of an AudioContext, at the loudspeaker.
//
// When Chromium resamples for a device of another rate, its output timestamp omits what waits in the resampler. It is
// then early by up to one buffer, in a sawtooth. So the clock follows the upper envelope of the recent readings.

const MAX_READING_COUNT = 60;
const MIN_READING_COUNT = 25;
// Drops single late readings.
const ENVELOPE_QUANTILE = 0.95;

// With PulseAudio, Firefox can deadlock in `outputLatency` and `getOutputTimestamp`: it asks the audio server while it holds
// a lock that the audio callback needs. See journal/bugs/bug-firefox-deadlocks-on-output-latency.md.
const CAN_READ_LATENCY = !/Linux.*Gecko\//.test(navigator.userAgent);

/** In seconds. 0 if it is unknown, as in Safari. */
export function readOutputLatency(context: AudioContext): number {
  return (CAN_READ_LATENCY && context.outputLatency) || 0;
}

/** Firefox subtracts the latency from both of its times, so the substitute gives the same offset. */
export function readOutputTimestamp(context: AudioContext): AudioTimestamp {
  return CAN_READ_LATENCY
    ? context.getOutputTimestamp()
    : { contextTime: context.currentTime, performanceTime: performance.now() };
}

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
