// The position in a take: paused, or running at a speed, within an optional loop. While sound can play, the
// AudioContext is the clock, so the picture never drifts from it.
import { readOutputLatency } from "../viewer/output_clock.js";
import type { Anchor, TakeSound } from "./take_sound.js";

// For reading and decoding the first audio.
const START_DELAY_SECONDS = 0.12;

export class Playback {
  /** It applies while `isLooping`. */
  readonly loop: { startSeconds: number; endSeconds: number };
  isLooping = false;
  speed = 1;
  #pausedSeconds = 0;
  /** Undefined while paused. */
  #running: { anchor: Anchor; readClock: () => number } | undefined;

  constructor(
    private readonly sound: TakeSound,
    private readonly durationSeconds: number,
  ) {
    this.loop = { startSeconds: 0, endSeconds: durationSeconds };
    sound.context.onstatechange = () => this.applySettings();
  }

  get isPlaying(): boolean {
    return this.#running !== undefined;
  }

  get positionSeconds(): number {
    if (!this.#running) return this.#pausedSeconds;
    const { anchor, readClock } = this.#running;
    const elapsedSeconds = Math.max(readClock() - anchor.contextSeconds, 0);
    return Math.min(anchor.takeSeconds + elapsedSeconds * anchor.speed, this.#getEndSeconds());
  }

  /** Call it often. It restarts the loop, or pauses at the end. */
  advance(): void {
    if (!this.isPlaying || this.positionSeconds < this.#getEndSeconds()) return;
    if (this.isLooping) this.#runFrom(this.loop.startSeconds);
    else this.pause();
  }

  play(): void {
    void this.sound.context.resume();
    const isAtEnd = this.positionSeconds >= this.#getEndSeconds();
    this.#runFrom(isAtEnd ? (this.isLooping ? this.loop.startSeconds : 0) : this.positionSeconds);
  }

  pause(): void {
    this.#pausedSeconds = this.positionSeconds;
    this.#running = undefined;
    this.sound.stopPlayback();
  }

  seek(seconds: number): void {
    this.#pausedSeconds = Math.min(Math.max(seconds, 0), this.durationSeconds);
    if (this.isPlaying) this.#runFrom(this.#pausedSeconds);
  }

  /** Call it after changing the speed or the loop. */
  applySettings(): void {
    this.seek(this.positionSeconds);
  }

  #getEndSeconds(): number {
    return this.isLooping ? this.loop.endSeconds : this.durationSeconds;
  }

  #runFrom(takeSeconds: number): void {
    const { context } = this.sound;
    const hasSound = context.state === "running";
    const nowSeconds = hasSound ? context.currentTime : performance.now() / 1000;
    const anchor = { takeSeconds, contextSeconds: nowSeconds + START_DELAY_SECONDS, speed: this.speed };
    const readClock = () => (hasSound ? context.currentTime - readOutputLatency(context) : performance.now() / 1000);
    this.#running = { anchor, readClock };
    if (hasSound) this.sound.startPlayback(anchor, this.#getEndSeconds());
    else this.sound.stopPlayback();
  }
}
