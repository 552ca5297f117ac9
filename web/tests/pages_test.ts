// The pages, the package and the operator's endpoints of one running space. Each test waits for a condition, and none
// depends on how fast the machine is.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import type * as Package from "viewcast";
import { launchBrowser, makeScenario, openPage, runViewcast, TestbedRun, waitUntil } from "./harness.js";

void describe("a running space", () => {
  let browser: Browser;
  let run: TestbedRun;
  let url: string;

  async function visitPage(path: string, checkPage: (page: Page) => Promise<void>): Promise<void> {
    const errors: string[] = [];
    const page = await openPage(browser, errors);
    await page.goto(url + path);
    await checkPage(page).finally(() => page.close());
    assert.deepEqual(
      errors.filter((error) => !error.includes("404")),
      [],
    );
  }

  function waitForText(page: Page, selector: string, text: RegExp): Promise<void> {
    return page.locator(selector, { hasText: text }).first().waitFor();
  }

  before(async () => {
    browser = await launchBrowser();
    const events = [{ time_s: 0.5, type: "kill_camera", stream: "home/3" }];
    run = new TestbedRun(makeScenario({ events }));
    url = await run.waitForUrl();
  });

  after(async () => {
    await browser.close();
    await run.close();
  });

  void test("the example decodes the frames of another site", () =>
    visitPage("/example", (page) => waitForText(page, "#output", /away\/\d: \d{3,} points/)));

  void test("the viewer page follows the viewpoint and says why a stream is refused", () =>
    visitPage("/?ranker=contribution&panels=details", async (page) => {
      await page.getByRole("button", { name: "away" }).click();
      await waitForText(page, "#ranking li", /^1away\/\dgranted$/);
      await waitForText(page, "#statistics", /\d,\d{3}points/);
      await page.getByRole("button", { name: "home" }).click();
      await waitForText(page, "#ranking li", /^1home\/2granted$/);
      await waitForText(page, "#ranking li", /home\/3refused: offline.*camera/);
    }));

  void test("the viewer page switches to independent playout, and states each site's latency", () =>
    visitPage("/?panels=details&view=14,1.5,4,0,1,-4&streams=8", async (page) => {
      await page.getByRole("button", { name: "Show near studios sooner" }).click();
      await waitForText(page, "#statistics", /\d+ msfrom away\d+ msfrom home.*\d,\d{3}points/);
      assert.match(page.url(), /sync_scope=independent/);
    }));

  void test("status and metrics describe the space", async () => {
    await waitUntil("the tree of home/0 is reported", async () =>
      /home\/0 +home > away\n/.test(await runViewcast("status", url)),
    );
    const status = JSON.parse(await runViewcast("status", url, "--json", "--site-only")) as {
      gateways: { site: string }[];
    };
    assert.deepEqual(
      status.gateways.map(({ site }) => site),
      ["home"],
    );
    assert.match(await (await fetch(`${url}/metrics`)).text(), /^viewcast_camera_publishing\{camera="3"\} 0/m);
  });

  void test("decoded points lie on the stage, and damaged payloads and bad arguments are rejected", () =>
    visitPage("/healthz", async (page) => {
      const result = await page.evaluate(async (packageUrl) => {
        const { Viewer, decodePointCloud } = (await import(packageUrl)) as typeof Package;
        const payloads: Uint8Array<ArrayBuffer>[] = [];
        const viewer = await Viewer.connect({
          urls: [location.origin],
          onEvent: (event) =>
            payloads.push(
              ...(event.type === "instant"
                ? event.frames.map(({ layers }) => new Uint8Array(layers.flatMap(({ payload }) => [...payload])))
                : []),
            ),
        });
        viewer.setRanking(["away/1"]);
        while (payloads[0] === undefined) await new Promise((resolve) => setTimeout(resolve, 50));
        const payload = payloads[0];
        const { positions } = await decodePointCloud(payload, { stage: [0, 0, -4], stageYawRadians: 0 });
        const getRange = (axis: number) => {
          const values = positions.filter((_, index) => index % 3 === axis);
          return [Math.min(...values), Math.max(...values)];
        };
        const failures = await Promise.allSettled([
          decodePointCloud(payload.slice(0, 100)),
          decodePointCloud(payload.with(4, 4)),
          decodePointCloud(payload.with(6, 255)),
          decodePointCloud(payload.with(100, ~(payload[100] ?? 0))),
          Viewer.connect({ urls: [location.origin], ranker: "best", onEvent: () => undefined }),
          Promise.resolve().then(() => viewer.setRanking(["away"])),
          Viewer.connect({ urls: [location.origin], deadlineMs: -1, onEvent: () => undefined }),
          Viewer.connect({ urls: [location.origin], syncScope: "room" as "site", onEvent: () => undefined }),
        ]);
        return {
          ranges: [0, 1, 2].map(getRange),
          errors: failures.map((failure) => (failure.status === "rejected" ? String(failure.reason) : "")),
        };
      }, `${url}/viewcast.js`);

      const [[minX, maxX], [minY, maxY], [minZ, maxZ]] = result.ranges as [
        [number, number],
        [number, number],
        [number, number],
      ];
      // A dancer travels 1.3 m from the centre, sways by 0.5 m, and has arms of under 1 m.
      assert.ok(
        [minX, maxX, minZ + 4, maxZ + 4].every((offset) => Math.abs(offset) < 2.8) &&
          maxX - minX < 2 &&
          maxZ - minZ < 2,
        JSON.stringify(result.ranges),
      );
      assert.ok(Math.abs(minY) < 0.25 && maxY > 1.4 && maxY < 2.3, JSON.stringify(result.ranges));
      const expectedErrors = [
        /truncated/,
        /version 4/,
        /unknown flag/,
        /corrupt/,
        /"best" is unknown/,
        /"away"/,
        /deadlineMs is -1/,
        /syncScope is "room"/,
      ];
      expectedErrors.forEach((pattern, index) => assert.match(result.errors[index] ?? "", pattern));
    }));

  void test("a viewer has its own deadline and layer limits, and learns of timing and causes", () =>
    visitPage("/healthz", async (page) => {
      const result = await page.evaluate(async (packageUrl) => {
        const { Viewer } = (await import(packageUrl)) as typeof Package;
        const seen: { cause?: string; spreadMs?: number } = {};
        const viewer = await Viewer.connect({
          urls: [location.origin],
          syncScope: "site",
          deadlineMs: 280,
          acceptsPartialFrames: true,
          onEvent: (event) => {
            if ("reason" in event && event.reason === "offline")
              seen.cause = `${event.detail?.cause} at ${event.detail?.site}`;
            if (event.type === "instant" && event.frames.map(({ layers }) => layers.length).join() === "2,3") {
              seen.spreadMs = event.timing.worstCaseSpreadMs;
            }
          },
        });
        viewer.setLayerLimit("away/1", 2);
        viewer.setRanking(["away/1", "home/0", "home/3"]);
        while (seen.cause === undefined || seen.spreadMs === undefined)
          await new Promise((resolve) => setTimeout(resolve, 50));
        return [seen.cause, seen.spreadMs > 0, viewer.getStatus().deadlineMs];
      }, `${url}/viewcast.js`);
      assert.deepEqual(result, ["camera_offline at home", true, 280]);
    }));

  void test("closed pages leave no session behind", () =>
    waitUntil("no browser session is open", async () =>
      /^viewcast_browser_sessions 0/m.test(await (await fetch(`${url}/metrics`)).text()),
    ));
});
