// An AudioWorklet that posts its mono input in blocks of 20 ms, each with the context's time of its first sample.

// The DOM library lacks the types of an AudioWorklet.
declare const AudioWorkletProcessor: new () => { port: MessagePort };
declare const currentFrame: number;
declare const sampleRate: number;
declare function registerProcessor(name: string, processor: new () => object): void;

export interface VoiceBlock {
  samples: Float32Array<ArrayBuffer>;
  timeSeconds: number;
}

const BLOCKS_PER_SECOND = 50;

class VoiceProcessor extends AudioWorkletProcessor {
  readonly #samples = new Float32Array(sampleRate / BLOCKS_PER_SECOND);
  #sampleCount = 0;
  #isStopped = false;

  // Any message ends the processor, since its context outlives it.
  constructor() {
    super();
    this.port.onmessage = () => (this.#isStopped = true);
  }

  process(inputs: Float32Array[][]): boolean {
    inputs[0]?.[0]?.forEach((sample, index) => {
      this.#samples[this.#sampleCount++] = sample;
      if (this.#sampleCount < this.#samples.length) return;
      const timeSeconds = (currentFrame + index + 1 - this.#sampleCount) / sampleRate;
      this.port.postMessage({ samples: this.#samples, timeSeconds } satisfies VoiceBlock);
      this.#sampleCount = 0;
    });
    return !this.#isStopped;
  }
}

registerProcessor("voice", VoiceProcessor);
