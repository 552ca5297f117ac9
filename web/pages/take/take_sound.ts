// Plays a take's audio tracks from a position, by scheduling each second's packets shortly ahead of time.
/*! Includes opus-decoder (MIT, Ethan Halsall) with libopus (BSD-3-Clause, Xiph.Org Foundation and others). */
import { OpusDecoder } from "opus-decoder";
import { parseMusicMessage } from "../viewer/music_message.js";
import { SAMPLES_PER_SECOND } from "../viewer/playout_schedule.js";
import type { TakeItem } from "./take_file.js";
import type { TakeReader } from "./take_reader.js";

/** Take time `takeSeconds` sounds at `contextSeconds` on the AudioContext's clock, and runs at `speed` from there. */
export interface Anchor {
  takeSeconds: number;
  contextSeconds: number;
  speed: number;
}

// Music is heard up to 2 s after its message's time.
const PRE_ROLL_SECONDS = 2.1;
// Longer than the interval of the timers of a hidden tab.
const LOOKAHEAD_SECONDS = 1.5;
const POLL_INTERVAL_MS = 100;
// A packet is joined to its predecessor unless its time is off by more.
const MAX_JOIN_ERROR_SECONDS = 0.02;

interface Run {
  startSeconds: number;
  blocks: Float32Array[][];
}

class TrackDecoder {
  readonly opus = new OpusDecoder();
  #nextSeconds = -Infinity;

  constructor(private readonly format: string) {}

  /** Returns the runs of samples without a gap. */
  decodeItems(items: TakeItem[]): Run[] {
    const runs: Run[] = [];
    for (const { timeSeconds, layers } of items) {
      const payload = layers[0] ?? new Uint8Array();
      const message = this.format === "music" ? parseMusicMessage(payload) : { leadMs: 0, packet: payload };
      if (!message || message.packet.length === 0) continue;
      const { channelData, samplesDecoded } = this.opus.decodeFrame(message.packet);
      if (samplesDecoded === 0) continue;
      const playSeconds = timeSeconds + message.leadMs / 1000;
      const isJoined = Math.abs(playSeconds - this.#nextSeconds) <= MAX_JOIN_ERROR_SECONDS;
      if (!isJoined) this.#nextSeconds = playSeconds;
      if (!isJoined || runs.length === 0) runs.push({ startSeconds: this.#nextSeconds, blocks: [] });
      runs.at(-1)?.blocks.push(channelData);
      this.#nextSeconds += samplesDecoded / SAMPLES_PER_SECOND;
    }
    return runs;
  }
}

function createBuffer({ blocks }: Run): AudioBuffer {
  const length = blocks.reduce((sum, [samples]) => sum + (samples?.length ?? 0), 0);
  const buffer = new AudioBuffer({ length, numberOfChannels: 2, sampleRate: SAMPLES_PER_SECOND });
  let offset = 0;
  for (const block of blocks) {
    block.forEach((samples, channel) => buffer.getChannelData(channel).set(samples, offset));
    offset += block[0]?.length ?? 0;
  }
  return buffer;
}

export class TakeSound {
  readonly context = new AudioContext({ sampleRate: SAMPLES_PER_SECOND });
  readonly #gains = new Map<string, GainNode>();
  #playback = new AbortController();

  /** `formats` is by track. */
  constructor(
    private readonly reader: TakeReader,
    private readonly formats: Map<string, string>,
  ) {
    for (const track of formats.keys()) {
      const gain = new GainNode(this.context);
      gain.connect(this.context.destination);
      this.#gains.set(track, gain);
    }
  }

  setMuted(track: string, isMuted: boolean): void {
    this.#gains.get(track)?.gain.setValueAtTime(isMuted ? 0 : 1, 0);
  }

  /** Replaces what plays, and ends at take time `endSeconds`. */
  startPlayback(anchor: Anchor, endSeconds: number): void {
    this.stopPlayback();
    if (this.formats.size > 0) void this.#playSegments(anchor, endSeconds, this.#playback.signal);
  }

  stopPlayback(): void {
    this.#playback.abort();
    this.#playback = new AbortController();
  }

  async #playSegments(anchor: Anchor, endSeconds: number, signal: AbortSignal): Promise<void> {
    const decoders = new Map([...this.formats].map(([track, format]) => [track, new TrackDecoder(format)]));
    await Promise.all([...decoders.values()].map(({ opus }) => opus.ready));
    const toContextSeconds = (seconds: number) => anchor.contextSeconds + (seconds - anchor.takeSeconds) / anchor.speed;
    let index = Math.floor(anchor.takeSeconds - PRE_ROLL_SECONDS);
    while (index < endSeconds && !signal.aborted) {
      if (toContextSeconds(index) > this.context.currentTime + LOOKAHEAD_SECONDS) {
        await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
        continue;
      }
      // The picture reports a damaged segment.
      const items = await this.reader.call("readAudio", index++).catch(() => []);
      for (const [track, decoder] of decoders) {
        for (const run of decoder.decodeItems(items.filter(({ source }) => source === track))) {
          const times = [run.startSeconds, anchor.takeSeconds, endSeconds].map(toContextSeconds);
          this.#scheduleBuffer(track, createBuffer(run), anchor.speed, times, signal);
        }
      }
    }
    for (const { opus } of decoders.values()) opus.free();
  }

  // The times are on the context's clock: of the buffer's first sample, and of the playback's start and end.
  #scheduleBuffer(track: string, buffer: AudioBuffer, speed: number, times: number[], signal: AbortSignal): void {
    const [exactSeconds = 0, startSeconds = 0, endSeconds = 0] = times;
    // Buffers join without a click only if they start on whole samples.
    const bufferSeconds = Math.round(exactSeconds * SAMPLES_PER_SECOND) / SAMPLES_PER_SECOND;
    const playSeconds = Math.max(bufferSeconds, startSeconds, this.context.currentTime);
    const offsetSeconds = (playSeconds - bufferSeconds) * speed;
    if (signal.aborted || offsetSeconds >= buffer.duration || playSeconds >= endSeconds) return;
    const source = new AudioBufferSourceNode(this.context, { buffer, playbackRate: speed });
    const stopSource = () => source.stop();
    signal.addEventListener("abort", stopSource);
    source.onended = () => signal.removeEventListener("abort", stopSource);
    source.connect(this.#gains.get(track) ?? this.context.destination);
    source.start(playSeconds, offsetSeconds);
    source.stop(endSeconds);
  }
}
