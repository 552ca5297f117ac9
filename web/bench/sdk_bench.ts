// Throughput and added latency of the package in headless Chromium. A native viewer of the same site ranks the same 4
// streams, and the added latency is how much later the page gets the same instant.
//
// Run it with `cmake --build build --target web_bench`.
import { readFileSync } from "node:fs";
import type * as Package from "viewcast";
import { launchBrowser, makeScenario, measureClockOffsetUs, TestbedRun } from "../tests/harness.js";

const STREAMS = ["home/0", "home/1", "home/2", "home/3"];
const START_US = 2e6;
const END_US = 10e6;

interface HistoryLine {
  event: string;
  time_us: number;
  capture_us: number;
  digest: string;
  size: number;
  frames?: { digest: string }[];
}

interface Instant {
  timeMs: number;
  captureTimeMs: number;
  size: number;
}

// Runs in the browser, until the gateways stop. Returns times on the clock that starts at `timeOrigin`.
async function recordInstants(url: string, streams: string[], timeOrigin: number): Promise<Instant[]> {
  const packageUrl = `${url}/viewcast.js`;
  const shiftMs = performance.timeOrigin - timeOrigin;
  const { Viewer } = (await import(packageUrl)) as typeof Package;
  const instants: Instant[] = [];
  const viewer = await Viewer.connect({
    urls: [url],
    onEvent: (event) => {
      if (event.type !== "instant") return;
      const size = event.frames.reduce((sum, frame) => sum + frame.payload.length, 0);
      instants.push({
        timeMs: performance.now() + shiftMs,
        captureTimeMs: (event.frames[0]?.captureTimeMs ?? 0) + shiftMs,
        size,
      });
    },
  });
  viewer.setRanking(streams);
  while (viewer.getStatus().gateways.length > 0) await new Promise((resolve) => setTimeout(resolve, 200));
  return instants;
}

// Playwright has every WebSocket message of a page or dedicated worker copied to it as text, which would be most of
// the measured cost. It does not attach to a shared worker.
function recordInSharedWorker({ source, streams }: { source: string; streams: string[] }): Promise<Instant[]> {
  const call = `(${source})(...${JSON.stringify([location.origin, streams, performance.timeOrigin])})`;
  const script = new Blob([`onconnect = async (event) => event.ports[0].postMessage(await ${call}.catch(String));`], {
    type: "text/javascript",
  });
  return new Promise((resolve, reject) => {
    new SharedWorker(URL.createObjectURL(script), { type: "module" }).port.onmessage = ({
      data,
    }: MessageEvent<Instant[] | string>) => (typeof data === "string" ? reject(new Error(data)) : resolve(data));
  });
}

function readHistory(path: string): HistoryLine[] {
  return readFileSync(path, "utf8")
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line) as HistoryLine);
}

async function measureRate(streamMbps: number): Promise<void> {
  const browser = await launchBrowser();
  const page = await browser.newPage({ bypassCSP: true });
  const viewers = [{ name: "native", site: "home", rankings: [{ time_s: 0, streams: STREAMS }] }];
  const site = { name: "home", camera_count: STREAMS.length, uplink_mbps: 100, downlink_mbps: 100, stage: [0, 0, 0] };
  const stream = { fps: 15, mbps: streamMbps, size_jitter: 0 };
  const run = new TestbedRun(makeScenario({ duration_s: END_US / 1e6 + 1, stream, sites: [site], links: [], viewers }));
  try {
    const url = await run.waitForUrl();
    await page.goto(`${url}/healthz`);
    const instants = await page.evaluate(recordInSharedWorker, { source: recordInstants.toString(), streams: STREAMS });
    const offsetUs = (await measureClockOffsetUs(page)) - (await run.waitForEnd());
    const captures = readHistory(`${run.directory}/cameras/home-0.jsonl`).filter(
      ({ capture_us }) => capture_us >= START_US && capture_us < END_US,
    );
    const nativeEvents = readHistory(`${run.directory}/viewers/native.jsonl`);
    const addedMs: number[] = [];
    let byteCount = 0;
    for (const { capture_us, digest } of captures) {
      const native = nativeEvents.find(({ frames }) => frames?.[0]?.digest === digest);
      const instant = instants.find(
        ({ captureTimeMs }) => Math.abs(1000 * captureTimeMs + offsetUs - capture_us) < 20_000,
      );
      byteCount += instant?.size ?? 0;
      if (native && instant) addedMs.push(instant.timeMs + (offsetUs - native.time_us) / 1000);
    }
    addedMs.sort((left, right) => left - right);
    const formatPercentile = (share: number) => addedMs[Math.floor(share * (addedMs.length - 1))]?.toFixed(1) ?? "none";
    console.log(
      `offered ${STREAMS.length * streamMbps} Mbps, delivered ${((8 * byteCount) / (END_US - START_US)).toFixed(0)} Mbps, ` +
        `added latency p50 ${formatPercentile(0.5)} ms, p99 ${formatPercentile(0.99)} ms`,
    );
  } finally {
    await browser.close();
    await run.close();
  }
}

void (async () => {
  for (const streamMbps of [15, 100, 250, 500]) await measureRate(streamMbps);
})();
