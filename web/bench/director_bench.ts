// The age of a director's voice at another site's page, and its gap when her gateway is killed or frozen.
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { WorkerReport } from "../pages/viewer/viewer_worker.js";
import { DelayedSpace, FAKE_MICROPHONE_ARGUMENTS, SITE_TOKEN } from "../tests/delayed_space.js";
import { launchBrowser, openPage } from "../tests/harness.js";

declare const arrivals: { timeMs: number; ageMs: number }[];

// Runs in the page.
function recordArrivals(): void {
  Object.assign(globalThis, { arrivals: [] });
  globalThis.Worker = class extends Worker {
    constructor(url: string | URL, options?: WorkerOptions) {
      super(url, options);
      this.addEventListener("message", ({ data }: MessageEvent<WorkerReport>) => {
        if ("trackMessage" in data && data.trackMessage.format === "opus")
          arrivals.push({ timeMs: data.pollTimeMs, ageMs: data.pollTimeMs - data.trackMessage.captureTimeMs });
      });
    }
  };
}

for (const signal of ["SIGKILL", "SIGSTOP"] as const) {
  void test(signal, async (context) => {
    const space = new DelayedSpace(context);
    await space.startSites(context);
    const browser = await launchBrowser({}, FAKE_MICROPHONE_ARGUMENTS);
    context.after(() => browser.close());
    const [wall, director] = [await openPage(browser), await openPage(browser)];
    // Software rendering would otherwise take the cores.
    for (const page of [wall, director]) await page.setViewportSize({ width: 400, height: 200 });
    await wall.addInitScript(recordArrivals);
    await wall.goto(`${(await space.findActiveGateway("away")).url}/?panels=none&sound=on#token=${SITE_TOKEN}`);
    const home = await space.findActiveGateway("home");
    await director.goto(`${home.url}/#token=${space.issueToken("anna", "--director")}`);
    await director.getByRole("button", { name: "Talk" }).click();
    await sleep(10_000);
    const steady = await wall.evaluate(() => arrivals.splice(0, arrivals.length - 1).slice(-300));
    home.process?.kill(signal);
    await sleep(4000);
    const timesMs = await wall.evaluate(() => arrivals.map(({ timeMs }) => timeMs));
    const agesMs = steady.map(({ ageMs }) => Math.round(ageMs)).sort((left, right) => left - right);
    const gapMs = Math.max(...timesMs.map((timeMs, index) => timeMs - (timesMs[index - 1] ?? timeMs)));
    console.log(
      `age p50 ${agesMs[150]} ms, p99 ${agesMs[297]} ms; gap ${gapMs.toFixed(0)} ms; then ${timesMs.length} packets`,
    );
  });
}
