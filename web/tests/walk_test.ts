// Walks and spins round a studio of 8 cameras, whose uplink carries less than three whole streams.
// SCREENSHOT_DIRECTORY, if it is set, receives a picture after each lap.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { SiteLayout } from "viewcast";
import { launchBrowser, makeScenario, openPage, TestbedRun } from "./harness.js";

// Dragging by the canvas's height is one lap.
async function orbitStage(page: Page, stepCount: number): Promise<void> {
  const lapPixels = (await page.locator("#scene").boundingBox())?.height ?? 0;
  await page.mouse.move(100, 400);
  await page.mouse.down();
  for (let step = 1; step <= stepCount; ++step) {
    await page.mouse.move(100 + (lapPixels * step) / stepCount, 400);
    await page.waitForTimeout(50);
  }
  await page.mouse.up();
}

// Runs in the page. The sets grow as the page changes.
function observePage() {
  const scene = document.getElementById("scene") as HTMLElement;
  const observed = { descriptions: new Set([scene.ariaLabel]), topStreams: new Set<string | undefined>() };
  new MutationObserver(() => {
    observed.descriptions.add(scene.ariaLabel);
    observed.topStreams.add(document.querySelector("#ranking b")?.textContent);
  }).observe(document.body, { subtree: true, childList: true, attributeFilter: ["aria-label"] });
  return observed;
}

// Runs in the page. Resolves once the SDK's layout has the dancer of "away" 1 m from the centre of its stage.
async function waitForDancerOffCentre(packageUrl: string): Promise<void> {
  const { Viewer } = (await import(packageUrl)) as typeof import("viewcast");
  const viewer = await Viewer.connect({ urls: [location.origin], onEvent: () => undefined });
  const isOffCentre = ({ stage, dancerPositions }: SiteLayout) =>
    dancerPositions.some(([x, , z]) => Math.hypot(x - stage[0], z - stage[2]) > 1);
  while (!viewer.getLayout().some(isOffCentre)) await new Promise((resolve) => setTimeout(resolve, 100));
  viewer.close();
}

void test("walking and spinning round a studio never leaves its stage empty", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const sites = [
    { name: "home", stage: [6, 0, 0], camera_count: 0, uplink_mbps: 100, downlink_mbps: 100 },
    { name: "away", stage: [0, 0, -4], camera_count: 8, uplink_mbps: 3, downlink_mbps: 100 },
  ];
  // With this deadline, a slow machine does not lose frames.
  const run = new TestbedRun(makeScenario({ sites, viewers: [], deadline_ms: 2000 }));
  context.after(() => run.close());
  const errors: string[] = [];
  const page = await openPage(browser, errors);
  await page.goto(`${await run.waitForUrl()}/?panels=details`);
  await page.getByRole("button", { name: "away" }).click();
  await page.getByLabel("Stages in view: away", { exact: true }).waitFor();
  await page
    .locator("#ranking li:has(.coarse)", { hasText: /\d of 3 layersthe (uplink of|link from) away.* does not admit/ })
    .first()
    .waitFor();

  const observed = await page.evaluateHandle(observePage);
  for (const [lap, stepCount] of [100, 12, 12, 6].entries()) {
    await orbitStage(page, stepCount);
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: `${directory}/lap-${lap}.png` });
  }
  assert.deepEqual(await observed.evaluate(({ descriptions }) => [...descriptions]), ["Stages in view: away"]);
  assert.ok((await observed.evaluate(({ topStreams }) => topStreams.size)) >= 3, "the ranking follows the walk");
  await page.evaluate(waitForDancerOffCentre, "/viewcast.js");
  assert.deepEqual(errors, []);
});
