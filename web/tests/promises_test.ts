// Records what the package delivers in Chromium while a gateway is killed, and gives that history to `viewcast check`.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { xxhash3 } from "hash-wasm";
import type * as Package from "viewcast";
import {
  launchBrowser,
  makeScenario,
  measureClockOffsetUs,
  openPage,
  runViewcast,
  TestbedRun,
  type Scenario,
} from "./harness.js";

const RANKINGS = [
  ["away/0", "away/1", "home/2"],
  ["away/2", "home/2", "away/1", "home/3"],
  ["home/0", "away/3"],
];
const KILL_TIME_S = 8;
const DURATION_S = 16;
// These also fail if the operating system starves a gateway or a camera, which the history cannot show. The simulator's
// tests check them on the same viewer code; VIEWCAST_CHECK_TIMING=1 adds them here, on a machine with idle cores.
const SCHEDULING_DEPENDENT_KINDS = process.env.VIEWCAST_CHECK_TIMING
  ? []
  : ["view_change.recovery", "rank_order.reason", "load.camera"];

interface RecordedEvent {
  event: string;
  timeMs: number;
  gatewayIndex?: number;
  ranking?: string[];
  frames?: { stream: string; payloads: string[] }[];
  [field: string]: unknown;
}

// Runs in the page. It changes the view every 700 ms, and returns once it has seen both gateways stop.
async function recordHistory({
  packageUrl,
  rankings,
}: {
  packageUrl: string;
  rankings: string[][];
}): Promise<RecordedEvent[]> {
  const { Viewer } = (await import(packageUrl)) as typeof Package;
  const events: RecordedEvent[] = [];
  let lastRunTimeMs = performance.now();
  const recordStall = (timeMs: number) => {
    if (timeMs - lastRunTimeMs > 20)
      events.push({ event: "stall", timeMs, duration_us: Math.round(1000 * (timeMs - lastRunTimeMs)) });
    lastRunTimeMs = timeMs;
  };
  setInterval(() => recordStall(performance.now()), 4);
  const viewer = await Viewer.connect({
    urls: [location.origin],
    acceptsPartialFrames: true,
    onEvent: (event, timeMs) => {
      recordStall(timeMs);
      const record: RecordedEvent = { ...event, event: event.type, timeMs, frames: undefined };
      if ("viewId" in event) record.view_id = event.viewId;
      if ("detail" in event && event.detail) {
        const { cause, site, peerSite, delayMs } = event.detail;
        record.detail = { cause, site, peer_site: peerSite, delay_us: Math.round(1000 * delayMs) };
      }
      if (event.type === "instant") {
        record.deadline_verified = event.timing.isDeadlineVerified;
        record.window_verified = event.timing.isWindowVerified;
        record.max_spread_us = Math.ceil(1000 * event.timing.worstCaseSpreadMs);
        record.gatewayIndex = viewer.getStatus().gateways.find((gateway) => gateway.isActive)?.index;
        record.frames = event.frames.map(({ stream, layers }) => ({
          stream,
          payloads: layers.map(({ payload }) => btoa(String.fromCharCode(...payload))),
        }));
      }
      events.push(record);
    },
  });
  for (let index = 0; viewer.getStatus().gateways.length > 0; ++index) {
    viewer.setRanking(rankings[index % rankings.length] ?? []);
    await new Promise((resolve) => setTimeout(resolve, 700));
  }
  return events;
}

/** Adds the browser to the run as one more viewer, with the rankings that it sent. Returns the violations. */
async function checkHistory(directory: string, events: (RecordedEvent & { time_us: number })[]) {
  const lines = [];
  for (const event of events) {
    const frames = event.frames?.map(async ({ stream, payloads }) => {
      const [digest, ...upper_digests] = await Promise.all(
        payloads.map((payload) => xxhash3(Buffer.from(payload, "base64"))),
      );
      return { stream, digest, upper_digests };
    });
    lines.push(`${JSON.stringify({ ...event, frames: frames && (await Promise.all(frames)) })}\n`);
  }
  writeFileSync(`${directory}/viewers/browser.jsonl`, lines.join(""));
  const scenario = JSON.parse(readFileSync(`${directory}/scenario.json`, "utf8")) as Scenario;
  const views = events.filter(({ event }) => event === "view_sent");
  const rankings = views
    .slice(
      Math.max(
        0,
        views.findLastIndex(({ time_us }) => time_us <= 0),
      ),
    )
    .map(({ time_us, ranking }) => ({ time_s: Math.max(0, time_us / 1e6), streams: ranking }));
  scenario.viewers = [{ name: "browser", site: "home", rankings }];
  writeFileSync(`${directory}/scenario.json`, JSON.stringify(scenario));
  const output = await runViewcast("check", directory, "--json");
  assert.match(output, /^\{/);
  const report = JSON.parse(output) as { violation_examples: { kind: string }[] };
  return report.violation_examples.filter(({ kind }) => !SCHEDULING_DEPENDENT_KINDS.includes(kind));
}

async function startRun(context: TestContext, fields: Parameters<typeof makeScenario>[0]) {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await openPage(browser);
  const run = new TestbedRun(makeScenario(fields));
  context.after(() => run.close());
  const url = await run.waitForUrl();
  await page.goto(`${url}/healthz`);
  return { page, run, url };
}

void test("a browser keeps the four promises across a gateway kill", async (context) => {
  const kill = { time_s: KILL_TIME_S, type: "kill_gateway", site: "home", gateway: "busiest" };
  const { page, run, url } = await startRun(context, { duration_s: DURATION_S, events: [kill], viewers: [] });
  const recorded = await page.evaluate(recordHistory, { packageUrl: `${url}/viewcast.js`, rankings: RANKINGS });
  const offsetUs = (await measureClockOffsetUs(page)) - (await run.waitForEnd());
  const events = recorded
    .map((event) => ({ ...event, time_us: Math.round(1000 * event.timeMs + offsetUs) }))
    .filter(({ time_us }) => time_us < DURATION_S * 1e6);

  assert.deepEqual(await checkHistory(run.directory, events), []);

  const instants = events.filter(({ event }) => event === "instant");
  const resumedIndex = instants.findIndex(({ time_us }) => time_us > KILL_TIME_S * 1e6 + 300_000);
  assert.ok(resumedIndex > 0, "instants arrive before and after the kill");
  const gaps = instants.slice(1).map(({ time_us }, index) => time_us - (instants[index]?.time_us ?? 0));
  context.diagnostic(
    `${instants.length} instants, longest gap ${Math.max(...gaps) / 1000} ms, gateways ${[...new Set(instants.map((instant) => instant.gatewayIndex))].join(" then ")}`,
  );
  assert.ok(
    instants.slice(resumedIndex).some(({ frames }) => frames?.some(({ stream }) => stream.startsWith("away/"))),
  );

  // The check can fail: a frame that is delivered under another stream's name is a violation.
  Object.assign(instants[0]?.frames?.[0] ?? {}, { stream: "home/1" });
  assert.ok((await checkHistory(run.directory, events)).some(({ kind }) => kind === "integrity.digest"));
});

// Runs in the page. It blocks for suspensionMs, which performance.now() then omits, while frames wait in the socket.
// Returns by how many frames the first instant afterwards follows the last one before.
async function suspendViewer({ packageUrl, suspensionMs }: { packageUrl: string; suspensionMs: number }) {
  const { Viewer } = (await import(packageUrl)) as typeof Package;
  let onSequence: ((sequence: number) => void) | undefined;
  const waitForSequence = () => new Promise<number>((resolve) => (onSequence = resolve));
  const viewer = await Viewer.connect({
    urls: [location.origin],
    onEvent: (event) => {
      if (event.type === "instant") onSequence?.(Number(event.frames[0]?.sequence));
    },
  });
  viewer.setRanking(["home/0"]);
  const lastSequence = await waitForSequence();
  const readClock = performance.now.bind(performance);
  const endTimeMs = readClock() + suspensionMs;
  while (readClock() < endTimeMs);
  performance.now = () => readClock() - suspensionMs;
  return (await waitForSequence()) - lastSequence;
}

void test("a browser delivers no frame that waited through a suspension", async (context) => {
  const { page, url } = await startRun(context, { viewers: [] });
  const frameCount = await page.evaluate(suspendViewer, { packageUrl: `${url}/viewcast.js`, suspensionMs: 2000 });
  // At 15 frames a second, the first 25 frames after the last instant are past the deadline of 300 ms.
  assert.ok(frameCount > 25, `frameCount is ${frameCount}`);
});
