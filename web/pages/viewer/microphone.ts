// Captures the microphone with the browser's echo cancellation, and encodes it as Opus packets of 20 ms.
import { InputClock } from "./input_clock.js";
import { SAMPLES_PER_SECOND } from "./playout_schedule.js";
import type { VoiceBlock } from "./voice_worker.js";

export const ENCODER_CONFIG: AudioEncoderConfig = {
  codec: "opus",
  sampleRate: SAMPLES_PER_SECOND,
  numberOfChannels: 1,
  bitrate: 32_000,
  // Firefox's variable rate has no limit, and a pure tone exceeds that of the track.
  bitrateMode: "constant",
};

export interface MicrophoneListener {
  /** `captureTimeMs` is that of the first sample, on the clock of `performance.now()`. */
  onPacket(payload: Uint8Array, captureTimeMs: number): void;
  onError(error: Error): void;
}

let contextPromise: Promise<AudioContext> | undefined;

async function createContext(): Promise<AudioContext> {
  if (!isSecureContext) throw new Error("a browser offers the microphone only to a page with HTTPS");
  const context = new AudioContext({ sampleRate: SAMPLES_PER_SECOND });
  void context.suspend();
  try {
    await context.audioWorklet.addModule("voice_worker.js");
  } catch (error) {
    void context.close();
    throw error;
  }
  return context;
}

/** Call it early, since it needs the gateway that served the page. The context is suspended while it is unused. */
export function loadVoiceContext(): Promise<AudioContext> {
  return (contextPromise ??= createContext().catch((error: unknown) => {
    contextPromise = undefined;
    throw error;
  }));
}

/** Returns the function that stops it. */
export async function startMicrophone(listener: MicrophoneListener): Promise<() => void> {
  const context = await loadVoiceContext();
  if (!("AudioEncoder" in globalThis)) throw new Error("this browser has no Opus encoder (WebCodecs)");
  const stream = await navigator.mediaDevices.getUserMedia({
    audio: { echoCancellation: true, noiseSuppression: true, autoGainControl: true, channelCount: 1 },
  });
  const source = context.createMediaStreamSource(stream);
  const node = new AudioWorkletNode(context, "voice", { numberOfOutputs: 0 });
  const captureTimesMs: number[] = [];
  const encoder = new AudioEncoder({
    output: (chunk) => {
      const payload = new Uint8Array(chunk.byteLength);
      chunk.copyTo(payload);
      listener.onPacket(payload, captureTimesMs.shift() ?? performance.now());
    },
    error: (error) => listener.onError(error),
  });
  const stopMicrophone = () => {
    for (const track of stream.getTracks()) track.stop();
    source.disconnect();
    node.port.postMessage("stop");
    void context.suspend();
    if (encoder.state !== "closed") encoder.close();
  };
  const clock = new InputClock();
  const encodeBlock = ({ samples, timeSeconds }: VoiceBlock) => {
    if (encoder.state !== "configured") return;
    const durationMs = (1000 * samples.length) / SAMPLES_PER_SECOND;
    captureTimesMs.push(clock.addBlock(performance.now(), 1000 * timeSeconds, durationMs));
    const data = new AudioData({
      format: "f32",
      sampleRate: SAMPLES_PER_SECOND,
      numberOfChannels: 1,
      numberOfFrames: samples.length,
      timestamp: Math.round(1e6 * timeSeconds),
      data: samples,
    });
    encoder.encode(data);
    data.close();
  };
  try {
    encoder.configure(ENCODER_CONFIG);
    node.port.onmessage = ({ data }: MessageEvent<VoiceBlock>) => encodeBlock(data);
    source.connect(node);
    void context.resume();
    for (const track of stream.getTracks())
      track.onended = () => listener.onError(new Error("the microphone was disconnected"));
  } catch (error) {
    stopMicrophone();
    throw error;
  }
  return stopMicrophone;
}
