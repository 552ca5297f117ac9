// Observes when a page plays the music and releases frames, relative to their capture times.
import { writeFileSync } from "node:fs";
import type { Page } from "playwright-core";
import type { Frame } from "viewcast";
import type { WorkerReport } from "../pages/viewer/viewer_worker.js";
import { waitUntil } from "./harness.js";

declare const musicDelaysMs: number[];
declare const frameAges: { siteName: string; ageMs: number }[];

/** Ten minutes of a square wave, as a WAV file of 8-bit samples at 8 kHz. */
export function writePiece(path: string): void {
  const samples = Buffer.alloc(
    600 * 8000,
    Buffer.from([...Array<number>(10).fill(96), ...Array<number>(10).fill(160)]),
  );
  const header = Buffer.from(
    "RIFF....WAVEfmt \x10\0\0\0\x01\0\x01\0\x40\x1f\0\0\x40\x1f\0\0\x01\0\x08\0data....",
    "latin1",
  );
  header.writeUInt32LE(36 + samples.length, 4);
  header.writeUInt32LE(samples.length, 40);
  writeFileSync(path, Buffer.concat([header, samples]));
}

// Runs in the page. For each packet that is not silent, it records how long after its time it leaves the output.
function observeMusic(): void {
  const delaysMs: number[] = [];
  let playTimeMs = () => NaN;
  Object.assign(globalThis, { musicDelaysMs: delaysMs });
  globalThis.Worker = class extends Worker {
    constructor(url: string | URL, options?: WorkerOptions) {
      super(url, options);
      this.addEventListener("message", ({ data }: MessageEvent<WorkerReport>) => {
        if (!("trackMessage" in data)) return;
        const leadMs = new DataView(data.trackMessage.payload.buffer).getUint16(0, true);
        playTimeMs = () => data.trackMessage.captureTimeMs + leadMs;
      });
    }
  };
  globalThis.AudioBufferSourceNode = class extends AudioBufferSourceNode {
    override start(when = 0) {
      // Firefox can deadlock in getOutputTimestamp, whose two times have the same difference as these.
      const { contextTime = NaN, performanceTime = NaN } = navigator.userAgent.includes("Firefox")
        ? { contextTime: this.context.currentTime, performanceTime: performance.now() }
        : (this.context as AudioContext).getOutputTimestamp();
      if (this.buffer?.getChannelData(0).some((sample) => sample > 0.1))
        delaysMs.push(performanceTime + 1000 * (when - contextTime) - playTimeMs());
      super.start(when);
    }
  };
}

// Runs in the viewer's worker.
function observeFrames(): void {
  const ages: typeof frameAges = [];
  if ("frameAges" in globalThis) return;
  Object.assign(globalThis, { frameAges: ages });
  // eslint-disable-next-line @typescript-eslint/unbound-method
  const { postMessage } = MessagePort.prototype;
  MessagePort.prototype.postMessage = function (frames: Frame[], ...rest: unknown[]) {
    for (const { stream, captureTimeMs } of frames)
      ages.push({ siteName: stream.split("/")[0] ?? "", ageMs: performance.now() - captureTimeMs });
    Reflect.apply(postMessage, this, [frames, ...rest]);
  };
}

function computeMedian(values: number[]): number {
  return values.sort((left, right) => left - right)[values.length >> 1] ?? NaN;
}

/** Call it before the page loads. */
export async function installMusicObserver(page: Page): Promise<void> {
  await page.addInitScript(observeMusic);
}

/** The median over the next second of music. */
export async function measureMusicDelayMs(page: Page): Promise<number> {
  await page.evaluate(() => musicDelaysMs.splice(0));
  await waitUntil("the music plays", () => page.evaluate(() => musicDelaysMs.length >= 50));
  return computeMedian(await page.evaluate(() => musicDelaysMs));
}

/** The median age of the site's next 15 frames, when they go to the decoder. */
export async function measureFrameAgeMs(page: Page, siteName: string): Promise<number> {
  const worker = page.workers().find((candidate) => candidate.url().endsWith("viewer_worker.js"));
  if (!worker) throw new Error("the page has no viewer");
  await worker.evaluate(observeFrames);
  await worker.evaluate(() => frameAges.splice(0));
  const listAges = async () => (await worker.evaluate(() => frameAges)).filter((age) => age.siteName === siteName);
  await waitUntil(`frames of ${siteName} arrive`, async () => (await listAges()).length >= 15);
  return computeMedian((await listAges()).map(({ ageMs }) => ageMs));
}
