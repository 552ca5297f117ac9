// Keeps delivered frames back, so that they appear a fixed time after their capture. It runs in the viewer's worker.
import type { Frame } from "viewcast";
import { getSiteName } from "./shown_images.js";

export interface Hold {
  /** From capture to the screen. 0 holds nothing. */
  delayMs: number;
  /** This studio's frames are not held. */
  exemptSiteName?: string;
}

// From a decoded instant to the screen, at 60 Hz.
const RENDER_DURATION_MS = 16;
const DECODE_DURATION_WEIGHT = 0.1;

export class FrameHold {
  readonly #releaseFrames: (frames: Frame[]) => void;
  readonly #instants: { frames: Frame[]; captureTimeMs: number }[] = [];
  #hold: Hold = { delayMs: 0 };
  #decodeDurationMs = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(releaseFrames: (frames: Frame[]) => void) {
    this.#releaseFrames = releaseFrames;
  }

  setHold(hold: Hold): void {
    this.#hold = hold;
    this.#releaseDueFrames();
  }

  /** Frames are released earlier by the mean of these durations. */
  recordDecode(durationMs: number): void {
    this.#decodeDurationMs += DECODE_DURATION_WEIGHT * (durationMs - this.#decodeDurationMs);
  }

  addInstant(frames: Frame[]): void {
    const isHeld = ({ stream }: Frame) => this.#hold.delayMs > 0 && getSiteName(stream) !== this.#hold.exemptSiteName;
    const heldFrames = frames.filter(isHeld);
    if (heldFrames.length === 0 || heldFrames.length < frames.length)
      this.#releaseFrames(frames.filter((frame) => !isHeld(frame)));
    if (heldFrames.length === 0) return;
    const captureTimeMs = heldFrames.reduce((sum, frame) => sum + frame.captureTimeMs, 0) / heldFrames.length;
    this.#instants.push({ frames: heldFrames, captureTimeMs });
    // With independent playout, a distant studio's instant arrives after later ones of a near studio.
    this.#instants.sort((first, second) => first.captureTimeMs - second.captureTimeMs);
    this.#releaseDueFrames();
  }

  #releaseDueFrames(): void {
    clearTimeout(this.#timer);
    for (let instant = this.#instants[0]; instant; instant = this.#instants[0]) {
      const ageMs = performance.now() - instant.captureTimeMs + this.#decodeDurationMs + RENDER_DURATION_MS;
      if (ageMs < this.#hold.delayMs) {
        this.#timer = setTimeout(() => this.#releaseDueFrames(), Math.ceil(this.#hold.delayMs - ageMs));
        return;
      }
      this.#instants.shift();
      this.#releaseFrames(instant.frames);
    }
  }
}
