// Captures the microphone with the browser's echo cancellation, and encodes it as Opus packets of 20 ms.
import { SAMPLES_PER_SECOND } from "./playout_schedule.js";
import type { VoiceBlock } from "./voice_worker.js";

// The track's limit leaves room for the encoder's variable rate.
const BITS_PER_SECOND = 32_000;

export interface MicrophoneListener {
  /** `captureTimeMs` is that of the first sample, on the clock of `performance.now()`. */
  onPacket(payload: Uint8Array, captureTimeMs: number): void;
  onError(error: Error): void;
}

/** Returns the function that stops it. */
export async function startMicrophone(listener: MicrophoneListener): Promise<() => void> {
  if (!isSecureContext) throw new Error("a browser offers the microphone only to a page with HTTPS");
  if (!("AudioEncoder" in globalThis)) throw new Error("this browser has no Opus encoder (WebCodecs)");
  const stream = await navigator.mediaDevices.getUserMedia({
    audio: { echoCancellation: true, noiseSuppression: true, autoGainControl: true, channelCount: 1 },
  });
  const context = new AudioContext({ sampleRate: SAMPLES_PER_SECOND });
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
    void context.close();
    if (encoder.state !== "closed") encoder.close();
  };
  // The context's clock advances in steps, so its smallest lag behind the page's clock is the true one. The lag may
  // rise slowly, because the two clocks drift.
  let lagMs = Infinity;
  const encodeBlock = ({ samples, timeSeconds }: VoiceBlock) => {
    if (encoder.state !== "configured") return;
    const durationMs = (1000 * samples.length) / SAMPLES_PER_SECOND;
    lagMs = Math.min(lagMs + durationMs / 200, performance.now() - durationMs - 1000 * timeSeconds);
    captureTimesMs.push(1000 * timeSeconds + lagMs);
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
    encoder.configure({ codec: "opus", sampleRate: SAMPLES_PER_SECOND, numberOfChannels: 1, bitrate: BITS_PER_SECOND });
    await context.audioWorklet.addModule("voice_worker.js");
    const node = new AudioWorkletNode(context, "voice", { numberOfOutputs: 0 });
    node.port.onmessage = ({ data }: MessageEvent<VoiceBlock>) => encodeBlock(data);
    context.createMediaStreamSource(stream).connect(node);
    for (const track of stream.getTracks())
      track.onended = () => listener.onError(new Error("the microphone was disconnected"));
  } catch (error) {
    stopMicrophone();
    throw error;
  }
  return stopMicrophone;
}
