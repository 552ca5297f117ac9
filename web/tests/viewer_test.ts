// The viewer page as dancers and technicians use it. Each test waits for a condition, and the long deadline keeps a slow
// machine from losing frames.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { IS_FIREFOX, launchBrowser, makeScenario, openPage, TestbedRun, waitUntil } from "./harness.js";
import { readMiddleRow } from "./canvas_pixels.js";
import { emulateHeadset } from "./emulated_headset.js";

declare const headset: import("iwer").XRDevice;

function waitForDancer(page: Page, siteName: string): Promise<void> {
  return page.getByLabel(`Stages in view: ${siteName}`, { exact: true }).waitFor();
}

// The scenery is grey, and camera icons are above the middle row.
function isSaturated(pixel: number[]): boolean {
  return Math.max(...pixel) - Math.min(...pixel) > 80;
}

function getPose(page: Page): number[] {
  return new URL(page.url()).searchParams.get("view")?.split(",").map(Number) ?? [];
}

void describe("the viewer page", () => {
  let browser: Browser;
  let run: TestbedRun;
  let url: string;

  async function visitPage(
    query: string,
    checkPage: (page: Page) => Promise<void>,
    preparePage?: (page: Page) => Promise<unknown>,
  ): Promise<void> {
    const page = await openPage(browser);
    const exceptions: Error[] = [];
    // Firefox reports a failed connection as if it were an exception.
    page.on("pageerror", (error) => {
      if (!(IS_FIREFOX && /connection to (the server at )?ws:/.test(String(error)))) exceptions.push(error);
    });
    await page.setViewportSize({ width: 480, height: 320 });
    await preparePage?.(page);
    await page.goto(`${url}/${query}`);
    await checkPage(page).finally(() => page.close());
    assert.deepEqual(exceptions, []);
  }

  async function countRequestedStreams(): Promise<number> {
    const fetchStatus = async (origin: string) =>
      (await (await fetch(`${origin}/api/site`)).json()) as {
        site_urls: string[];
        gateways: { viewers: { ranking: unknown[] }[] }[];
      };
    const statuses = await Promise.all((await fetchStatus(url)).site_urls.map(fetchStatus));
    return statuses.flatMap(({ gateways }) => gateways[0]?.viewers ?? []).flatMap(({ ranking }) => ranking).length;
  }

  before(async () => {
    browser = await launchBrowser();
    run = new TestbedRun(makeScenario({ viewers: [], deadline_ms: 2000 }));
    url = await run.waitForUrl();
  });

  after(async () => {
    await browser.close();
    await run.close();
  });

  void test("keys move the viewpoint, the floor stops it, and a wall display keeps it", () =>
    visitPage("?view=0,2,10,0,1,-4", async (page) => {
      await page.getByRole("button", { name: "away" }).waitFor();
      for (const key of [...Array<string>(10).fill("ArrowDown"), "d"]) await page.keyboard.press(key);
      await waitUntil("the last key has moved the target", () => Promise.resolve(getPose(page)[3] === 0.25));
      assert.equal(getPose(page)[1], 0.2, "the eye stays above the floor");
      const pose = getPose(page);
      await page.getByRole("button", { name: "Details" }).click();
      await page.getByRole("button", { name: "Wall display" }).click();
      await page.waitForURL(/panels=none/);
      await page.reload();
      await page.getByLabel(/away(,|$)/).waitFor();
      assert.equal(await page.getByRole("button").count(), 0);
      await page.keyboard.press("d");
      await page.waitForTimeout(1000);
      assert.deepEqual(getPose(page), pose);
    }));

  void test("the first screen says how to move, until the viewpoint has moved", () =>
    visitPage("", async (page) => {
      await page.getByText("Drag to orbit, scroll").waitFor();
      await page.keyboard.press("w");
      await page.getByText("Drag to orbit, scroll").waitFor({ state: "hidden" });
    }));

  void test("a distant dancer's missing layers are no fault", () =>
    visitPage("?view=0,2,12,0,1,-4&panels=details", (page) =>
      page
        .locator("#ranking li:has(.granted)", { hasText: /of 3 layersenough at this distance/ })
        .first()
        .waitFor(),
    ));

  void test("the dashboard's button takes a studio off the air and back, and lists who is watching", () =>
    visitPage("?stage=home", async (page) => {
      await waitForDancer(page, "home");
      await visitPage("dashboard", async (dashboard) => {
        await dashboard.locator("#watchers", { hasText: /home: cameras? \d/ }).waitFor();
        await dashboard.getByRole("button", { name: "Take home off the air" }).click();
        await dashboard.getByText(/"Take home off the air" was confirmed/).waitFor();
        await dashboard.locator("#verdict", { hasText: "Off the air: home" }).waitFor();
        await dashboard.getByRole("button", { name: "Put home on the air" }).click();
        await dashboard.locator("#verdict", { hasNotText: "Off the air" }).waitFor();
        await dashboard.locator("#events", { hasText: "home the site is off the air" }).waitFor();
      });
    }));

  void test("a bad viewpoint in the address is named", () =>
    visitPage("?view=1,2", (page) => page.getByText('view is "1,2", expected 6 numbers').waitFor()));

  void test("on a phone the picture fills the screen, and no panel takes its touches", () =>
    visitPage("?stage=AWAY", async (page) => {
      await page.setViewportSize({ width: 360, height: 640 });
      await waitForDancer(page, "away");
      const measureTouchableHeight = () =>
        page.evaluate(() => {
          let y = 0;
          while (document.elementFromPoint(180, y)?.id === "scene") ++y;
          return y;
        });
      assert.ok((await measureTouchableHeight()) > 560);
      await page.getByRole("button", { name: "Details" }).click();
      await page.locator("#ranking li").first().waitFor();
      assert.ok((await measureTouchableHeight()) > 320);
    }));

  void test("a hidden tab requests no stream, and resumes when it is shown", () =>
    visitPage("?stage=away", async (page) => {
      // Headless Chromium never hides a tab.
      const setHidden = (isHidden: boolean) =>
        page.evaluate((value) => {
          Object.defineProperty(document, "hidden", { value, configurable: true });
          document.dispatchEvent(new Event("visibilitychange"));
        }, isHidden);
      await waitForDancer(page, "away");
      assert.ok((await countRequestedStreams()) > 0);
      await setHidden(true);
      await page.getByLabel("away (empty)").waitFor();
      await waitUntil("no stream is requested", async () => (await countRequestedStreams()) === 0);
      await setHidden(false);
      await waitForDancer(page, "away");
    }));

  void test("a studio that is hidden is not requested, until it is shown again", () =>
    visitPage("?view=0,1.6,0,0,1,-4&panels=details", async (page) => {
      await waitForDancer(page, "away");
      await page.getByRole("checkbox", { name: "away" }).uncheck();
      await waitForDancer(page, "none");
      await page.waitForURL(/hide=away/);
      await waitUntil("no stream is requested", async () => (await countRequestedStreams()) === 0);
      await page.getByRole("checkbox", { name: "away" }).check();
      await waitForDancer(page, "away");
    }));

  void test("in VR the streams follow the head, even if every rendering blocks the page for 100 ms", () =>
    visitPage(
      "?view=0,1.6,0,0,1,-4",
      async (page) => {
        await waitForDancer(page, "away");
        // A new canvas would wait for the page's thread, so decoding must go on without one. Playwright
        // cannot run a script in a worker of Firefox.
        const decoder = page.workers().find((worker) => worker.url().endsWith("decode_worker.js"));
        if (!IS_FIREFOX) assert.ok(await decoder?.evaluate("delete globalThis.OffscreenCanvas"));
        await page.getByRole("button", { name: "Enter VR" }).click();
        await waitUntil("the session has started", () => page.evaluate(() => headset.activeSession !== undefined));
        await page.evaluate(() => {
          const blockPage = () => {
            for (const endMs = performance.now() + 100; performance.now() < endMs;);
            headset.activeSession?.requestAnimationFrame(blockPage);
          };
          blockPage();
          headset.quaternion.set(0, -Math.SQRT1_2, 0, Math.SQRT1_2);
        });
        await waitForDancer(page, "home");
        await page.evaluate(() => headset.activeSession?.end());
        await waitForDancer(page, "away");
      },
      emulateHeadset,
    ));

  void test("it connects after its first attempt has timed out", () =>
    visitPage("?stage=away", async (page) => {
      await waitForDancer(page, "away");
      await page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
      for (const gateway of ["home-0", "home-1"]) run.signalGateway(gateway, "SIGSTOP");
      try {
        await page.reload();
        await page.getByText(/Still trying.*No gateway answered/).waitFor();
        assert.doesNotMatch(await page.getByRole("status").innerText(), /token/);
      } finally {
        for (const gateway of ["home-0", "home-1"]) run.signalGateway(gateway, "SIGCONT");
      }
      await waitForDancer(page, "away");
    }));

  void test("a reload moves a stage with its dancer and its ranking, while the page and the cameras run", () =>
    visitPage("?view=0,1.5,-14,0,1,-20&panels=details&ranker=contribution", async (page) => {
      const editStage = (from: string, to: string) => {
        for (const gateway of ["away-0", "away-1"]) {
          const path = `${run.directory}/deployment/gateway-${gateway}.toml`;
          writeFileSync(path, readFileSync(path, "utf8").replace(from, to));
          run.signalGateway(gateway, "SIGHUP");
        }
      };
      const [original, moved] = ["stage = [0, 0, -4]", "stage = [0, 0, -20]"];
      const waitForBestStream = (stream: string) => page.locator("#ranking li", { hasText: `1${stream}` }).waitFor();
      await page.getByRole("button", { name: "away" }).waitFor();
      await waitForDancer(page, "none");
      editStage(original, moved);
      await waitForBestStream("away/1");
      await waitUntil("the dancer is drawn there", async () => (await page.evaluate(readMiddleRow)).some(isSaturated));
      editStage(moved, `${moved}\nstage_yaw_deg = 180`);
      await waitForBestStream("away/3");
      editStage(`${moved}\nstage_yaw_deg = 180`, original);
      await waitForDancer(page, "none");
    }));

  // The remaining tests take gateways down for good.
  void test("it reloads while the gateway that served it is frozen, and after that is killed", () =>
    visitPage("?stage=away&panels=details", async (page) => {
      await page.getByText("2 connected").waitFor();
      await page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
      for (const signal of ["SIGSTOP", "SIGKILL"] as const) {
        run.signalGateway("home-0", signal);
        await page.reload();
        await page.getByText("home gateway 1").waitFor();
        await waitForDancer(page, "away");
      }
      url = url.replace(/\d+$/, (port) => String(Number(port) + 1));
    }));

  void test("it names a disconnected studio only while that is in the picture", () =>
    visitPage("?stage=away", async (page) => {
      await waitForDancer(page, "away");
      for (const gateway of ["away-0", "away-1"]) run.signalGateway(gateway, "SIGKILL");
      await page.getByText("away is disconnected.").waitFor();
      await page.getByRole("button", { name: "home" }).click();
      await waitForDancer(page, "home");
      await page.getByRole("status").waitFor({ state: "hidden" });
      await page.waitForURL(/stage=home/);
    }));
});
