// Plays one Opus track, and measures its level. The decoder is libopus in WebAssembly, because WebCodecs is absent from
// pages without HTTPS.
/*! Includes opus-decoder (MIT, Ethan Halsall) with libopus (BSD-3-Clause, Xiph.Org Foundation and others). */
import { OpusDecoder } from "opus-decoder";
import { LateDelay } from "./late_delay.js";
import { OutputClock, readOutputTimestamp } from "./output_clock.js";
import { PlayoutSchedule, SAMPLES_PER_SECOND, type Slot } from "./playout_schedule.js";
import { TimedSchedule } from "./timed_schedule.js";

// Longer than a rest in music or speech.
const PEAK_WINDOW_MS = 2000;

export class TrackPlayer {
  readonly #context: AudioContext;
  readonly #decoder = new OpusDecoder();
  readonly #schedule = new PlayoutSchedule();
  readonly #timedSchedule = new TimedSchedule();
  readonly #clock = new OutputClock();
  readonly #lateDelay: LateDelay | undefined;
  readonly #output: GainNode;
  readonly #peaks: { timeMs: number; amplitude: number }[] = [];
  #isReady = false;

  /** A packet that misses its time is dropped, which keeps music on the beat, unless `canPlayLate`. */
  constructor(context: AudioContext, canPlayLate: boolean) {
    this.#context = context;
    this.#lateDelay = canPlayLate ? new LateDelay() : undefined;
    this.#output = new GainNode(context);
    this.#output.connect(context.destination);
    void this.#decoder.ready.then(() => (this.#isReady = true));
  }

  /** Its first sample is heard at `playTimeMs`, on the clock of `performance.now()`, or else as early as possible. */
  playPacket(packet: Uint8Array, sequence: bigint, playTimeMs?: number): void {
    if (!this.#isReady || packet.length === 0) return;
    const { channelData, samplesDecoded } = this.#decoder.decodeFrame(packet);
    if (samplesDecoded < 2) return;
    const slot = this.#findSlot(sequence, samplesDecoded, playTimeMs);
    if (!slot) return;
    const { startIndex, sampleCount } = slot;
    const buffer = this.#context.createBuffer(channelData.length, sampleCount, SAMPLES_PER_SECOND);
    channelData.forEach((samples, channel) => {
      const output = buffer.getChannelData(channel);
      output.set(samples.subarray(0, sampleCount));
      output.fill(samples[samplesDecoded - 1] ?? 0, samplesDecoded);
    });
    const source = new AudioBufferSourceNode(this.#context, { buffer });
    source.connect(this.#output);
    source.start(startIndex / SAMPLES_PER_SECOND);
    this.#recordPeak(channelData);
  }

  /** The highest level in dBFS that was played in the last `durationMs`, or undefined if nothing was. */
  getPeakLevel(durationMs = PEAK_WINDOW_MS): number | undefined {
    const peaks = this.#peaks.filter(({ timeMs }) => timeMs > performance.now() - durationMs);
    return peaks.length > 0 ? 20 * Math.log10(Math.max(...peaks.map(({ amplitude }) => amplitude))) : undefined;
  }

  /** Also silences what is already scheduled. */
  close(): void {
    this.#output.disconnect();
    void this.#decoder.ready.then(() => this.#decoder.free());
  }

  #findSlot(sequence: bigint, sampleCount: number, playTimeMs: number | undefined): Slot | undefined {
    const nowIndex = Math.round(this.#context.currentTime * SAMPLES_PER_SECOND);
    if (playTimeMs === undefined) return this.#schedule.scheduleMessage(nowIndex, sequence, sampleCount);
    this.#clock.addReading(readOutputTimestamp(this.#context));
    const dueTime = this.#clock.findContextTime(playTimeMs);
    if (dueTime === undefined) return undefined;
    const dueIndex = Math.round(dueTime * SAMPLES_PER_SECOND);
    const startIndex = this.#lateDelay?.findStartIndex(nowIndex, dueIndex) ?? dueIndex;
    const slot = this.#timedSchedule.scheduleMessage(startIndex, sequence, sampleCount);
    return slot.startIndex >= nowIndex ? slot : undefined;
  }

  #recordPeak(channelData: Float32Array[]): void {
    let amplitude = 0;
    for (const samples of channelData) for (const sample of samples) amplitude = Math.max(amplitude, Math.abs(sample));
    const timeMs = performance.now();
    this.#peaks.push({ timeMs, amplitude });
    while ((this.#peaks[0]?.timeMs ?? timeMs) < timeMs - PEAK_WINDOW_MS) this.#peaks.shift();
  }
}
