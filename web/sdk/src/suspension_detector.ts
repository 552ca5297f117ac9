// Detects that the device has slept. On Linux, macOS and Android, performance.now() stands still meanwhile, and
// Date.now() does not. A forward step of the wall clock looks the same.

// Exceeds the 100 ms to which a browser may round both clocks.
const MIN_SUSPENSION_MS = 250;

export class SuspensionDetector {
  // An upper bound on Date.now() less performance.now() at the last poll.
  #maxOffsetMs = Infinity;

  /** Whether the device has been suspended since the last call. */
  pollSuspension(): boolean {
    const [startTimeMs, wallTimeMs, endTimeMs] = [performance.now(), Date.now(), performance.now()];
    const wasSuspended = wallTimeMs - endTimeMs > this.#maxOffsetMs + MIN_SUSPENSION_MS;
    this.#maxOffsetMs = wallTimeMs - startTimeMs;
    return wasSuspended;
  }
}
