// Usage: node decode_bench.cjs LAYER_FILE...
//
// The median time of decodeDepthImage in headless Chromium, for each prefix of the layers that rgbd_bench wrote.
import { readFileSync } from "node:fs";
import type * as Package from "viewcast";
import { launchBrowser, readPackageUrl } from "../tests/harness.js";

async function measureMedianMs({
  packageUrl,
  payloads,
}: {
  packageUrl: string;
  payloads: number[][];
}): Promise<number> {
  const { decodeDepthImage } = (await import(packageUrl)) as typeof Package;
  const layers = payloads.map((bytes) => ({ isKeyframe: true, payload: new Uint8Array(bytes) }));
  const timesMs = new Float64Array(41);
  for (let index = 0; index < timesMs.length; ++index) {
    const startMs = performance.now();
    await decodeDepthImage({ layers });
    timesMs[index] = performance.now() - startMs;
  }
  return timesMs.sort()[timesMs.length >> 1] ?? NaN;
}

void (async () => {
  const browser = await launchBrowser();
  const page = await browser.newPage();
  const payloads: number[][] = [];
  for (const path of process.argv.slice(2)) {
    payloads.push([...readFileSync(path)]);
    const timeMs = await page.evaluate(measureMedianMs, { packageUrl: readPackageUrl(), payloads });
    console.log(`${payloads.length} layers: ${timeMs.toFixed(1)} ms`);
  }
  await browser.close();
})();
