// Lets a test hear what a page plays.
import { spawn } from "node:child_process";
import { existsSync } from "node:fs";
import type { TestContext } from "node:test";
import { waitUntil } from "./harness.js";

// Runs in the page. The result returns the strongest frequency of what the page plays, or 0 for silence.
export function observeSound(): () => number {
  let analyser: AnalyserNode | undefined;
  globalThis.AudioBufferSourceNode = class extends AudioBufferSourceNode {
    constructor(context: BaseAudioContext, options?: AudioBufferSourceOptions) {
      super(context, options);
      this.connect((analyser ??= new AnalyserNode(context, { smoothingTimeConstant: 0 })));
    }
  };
  return () => {
    if (!analyser) return 0;
    const levels = new Float32Array(analyser.frequencyBinCount);
    analyser.getFloatFrequencyData(levels);
    return (levels.indexOf(Math.max(...levels)) * analyser.context.sampleRate) / analyser.fftSize;
  };
}

/** Firefox runs an AudioContext only with an output device. Returns the environment that selects a dummy one. */
export async function startAudioServer(context: TestContext, directory: string): Promise<NodeJS.ProcessEnv> {
  const socket = `${directory}/audio`;
  const modules = ["module-null-sink", `module-native-protocol-unix auth-anonymous=1 socket=${socket}`];
  const server = spawn("pulseaudio", ["-n", "--exit-idle-time=-1", ...modules.map((name) => `--load=${name}`)], {
    env: { PATH: process.env.PATH, HOME: directory, XDG_RUNTIME_DIR: directory },
    stdio: "ignore",
  });
  context.after(() => server.kill("SIGKILL"));
  await waitUntil("the audio server listens", () => Promise.resolve(existsSync(socket)));
  return { PULSE_SERVER: `unix:${socket}` };
}
