// Usage: node watch_in_chromium.mjs LINK WINDOW_START_S WINDOW_END_S RANKING_LENGTH
// Views studio0 in a real Chromium with the edge's own package, and prints a JSON summary of the window, whose times
// are on CLOCK_MONOTONIC.
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

const FRAMES_PER_SECOND = 15;
const [link, startText, endText, lengthText] = process.argv.slice(2);
const { chromium } = createRequire(new URL("../../web/package.json", import.meta.url))("playwright-core");
const sleepUntil = (timeS) => sleep(Math.max(0, 1000 * timeS - Number(process.hrtime.bigint() / 1_000_000n)));

// Runs in the page. A payload starts with its true capture time in microseconds of Unix time.
async function startViewer({ token, rankingLength }) {
  const { Viewer } = await import("/viewcast.js");
  const record = { instants: [], violations: { order: 0, window: 0 } };
  const lastTimes = new Map();
  const onEvent = ({ type, frames }) => {
    if (type !== "instant" || frames.length === 0) return;
    const times = frames.map(({ payload }) => Number(new DataView(payload.buffer, payload.byteOffset).getBigInt64(0, true)));
    frames.forEach(({ stream }, index) => {
      if (times[index] <= (lastTimes.get(stream) ?? 0)) record.violations.order++;
      lastTimes.set(stream, times[index]);
    });
    if (Math.max(...times) - Math.min(...times) > 33_000) record.violations.window++;
    record.instants.push({ captureS: times[0] / 1e6, deliveryMs: performance.now(), frameCount: frames.length });
  };
  const viewer = await Viewer.connect({ urls: [location.origin], token, acceptsPartialFrames: true, onEvent });
  viewer.setRanking(Array.from({ length: rankingLength }, (_, index) => `studio0/${index}`));
  return record;
}

const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath, args: ["--ignore-certificate-errors"] });
const page = await browser.newPage();
await page.goto(new URL("/healthz", link).href);
const rankingLength = Number(lengthText);
const record = await page.evaluateHandle(startViewer, { token: link.split("=")[1], rankingLength });
const [startS, endS] = [Number(startText), Number(endText)];
await sleepUntil(endS + 0.6);
const { instants, violations } = await record.jsonValue();
await browser.close();
const unixOffsetS = Date.now() / 1000 - Number(process.hrtime.bigint()) / 1e9;
const measured = instants.filter(({ captureS }) => captureS >= startS + unixOffsetS && captureS < endS + unixOffsetS);
const frameCount = measured.reduce((sum, instant) => sum + instant.frameCount, 0);
const gapsMs = measured.slice(1).map((instant, index) => instant.deliveryMs - measured[index].deliveryMs);
console.log(
  JSON.stringify({
    frame_share: frameCount / ((endS - startS) * FRAMES_PER_SECOND * rankingLength),
    longest_gap_ms: Math.round(Math.max(...gapsMs)),
    violations,
  }),
);
