// Plays one Opus track, and measures its level. The decoder is libopus in WebAssembly, because WebCodecs is absent from
// pages without HTTPS.
/*! Includes opus-decoder (MIT, Ethan Halsall) with libopus (BSD-3-Clause, Xiph.Org Foundation and others). */
import { OpusDecoder } from "opus-decoder";
import type { TrackMessage } from "viewcast";
import { PlayoutSchedule, SAMPLES_PER_SECOND } from "./playout_schedule.js";

// Longer than a rest in music or speech.
const PEAK_WINDOW_MS = 2000;

export class TrackPlayer {
  readonly #context: AudioContext;
  readonly #decoder = new OpusDecoder();
  readonly #schedule = new PlayoutSchedule();
  readonly #peaks: { timeMs: number; amplitude: number }[] = [];
  #isReady = false;

  constructor(context: AudioContext) {
    this.#context = context;
    void this.#decoder.ready.then(() => (this.#isReady = true));
  }

  playMessage({ payload, sequence }: TrackMessage): void {
    if (!this.#isReady || payload.length === 0) return;
    const { channelData, samplesDecoded } = this.#decoder.decodeFrame(payload);
    if (samplesDecoded < 2) return;
    const nowIndex = Math.round(this.#context.currentTime * SAMPLES_PER_SECOND);
    const slot = this.#schedule.scheduleMessage(nowIndex, sequence, samplesDecoded);
    if (!slot) return;
    const { startIndex, sampleCount } = slot;
    const buffer = this.#context.createBuffer(channelData.length, sampleCount, SAMPLES_PER_SECOND);
    channelData.forEach((samples, channel) => buffer.getChannelData(channel).set(samples.subarray(0, sampleCount)));
    const source = new AudioBufferSourceNode(this.#context, { buffer });
    source.connect(this.#context.destination);
    source.start(startIndex / SAMPLES_PER_SECOND);
    this.#recordPeak(channelData);
  }

  /** The highest level in dBFS that was played in the last `durationMs`, or undefined if nothing was. */
  getPeakLevel(durationMs = PEAK_WINDOW_MS): number | undefined {
    const peaks = this.#peaks.filter(({ timeMs }) => timeMs > performance.now() - durationMs);
    return peaks.length > 0 ? 20 * Math.log10(Math.max(...peaks.map(({ amplitude }) => amplitude))) : undefined;
  }

  close(): void {
    void this.#decoder.ready.then(() => this.#decoder.free());
  }

  #recordPeak(channelData: Float32Array[]): void {
    let amplitude = 0;
    for (const samples of channelData) for (const sample of samples) amplitude = Math.max(amplitude, Math.abs(sample));
    const timeMs = performance.now();
    this.#peaks.push({ timeMs, amplitude });
    while ((this.#peaks[0]?.timeMs ?? timeMs) < timeMs - PEAK_WINDOW_MS) this.#peaks.shift();
  }
}
