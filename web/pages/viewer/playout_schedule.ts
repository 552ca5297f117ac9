// Decides when each message of an audio track plays. Times are sample indexes of the audio output.
//
// Each message follows the previous one. One that comes too late restarts the schedule, and so lengthens the buffer.
// The part of the buffer that a whole second did not need is removed again, by skipping messages.

export const SAMPLES_PER_SECOND = 48_000;
// Covers the page's rendering of one picture.
export const MARGIN_SAMPLES = 0.05 * SAMPLES_PER_SECOND;
const MAX_BUFFER_SAMPLES = 0.3 * SAMPLES_PER_SECOND;

export interface Slot {
  startIndex: number;
  sampleCount: number;
}

export class PlayoutSchedule {
  #nextIndex = 0;
  #sequence = 0n;
  #windowEndIndex = 0;
  #minBufferSize = 0;
  #excessSize = 0;

  /** Returns when to play how many of the message's samples, or undefined to skip it. */
  scheduleMessage(nowIndex: number, sequence: bigint, sampleCount: number): Slot | undefined {
    const lostCount = Number(sequence - this.#sequence - 1n) * sampleCount;
    this.#sequence = sequence;
    if (lostCount > 0 && lostCount < MARGIN_SAMPLES) this.#nextIndex += lostCount;
    const bufferSize = this.#nextIndex - nowIndex;
    this.#measureExcess(nowIndex, bufferSize);
    if (bufferSize <= 0) this.#nextIndex = nowIndex + MARGIN_SAMPLES;
    if (bufferSize > MAX_BUFFER_SAMPLES) return undefined;
    // One sample less is inaudible, and absorbs the drift between two sound cards.
    const removedCount = this.#excessSize >= sampleCount ? sampleCount : Math.sign(this.#excessSize);
    this.#excessSize -= removedCount;
    const slot = { startIndex: this.#nextIndex, sampleCount: sampleCount - removedCount };
    this.#nextIndex += slot.sampleCount;
    return slot.sampleCount > 0 ? slot : undefined;
  }

  #measureExcess(nowIndex: number, bufferSize: number): void {
    this.#minBufferSize = Math.min(this.#minBufferSize, bufferSize);
    if (nowIndex < this.#windowEndIndex) return;
    this.#excessSize = Math.max(0, this.#minBufferSize - MARGIN_SAMPLES);
    this.#minBufferSize = Infinity;
    this.#windowEndIndex = nowIndex + SAMPLES_PER_SECOND;
  }
}
