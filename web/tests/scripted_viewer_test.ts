// The viewer page with mock workers, so that a test decides exactly what the page learns and when.
import assert from "node:assert/strict";
import { dirname } from "node:path";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { Frame, Position, RefusalCause, RefusalDetail, SiteLayout, TrackInfo, ViewerEvent } from "viewcast";
import { MARGIN_SAMPLES, PlayoutSchedule } from "../pages/viewer/playout_schedule.js";
import type { WorkerReport, WorkerRequest } from "../pages/viewer/viewer_worker.js";
import { EXECUTABLE, launchBrowser, openPage } from "./harness.js";

interface MockWorker {
  /** The last value of each field of its requests. */
  received: Record<string, unknown>;
  onmessage?(event: { data: unknown }): void;
}
declare const mocks: { viewer: MockWorker; decode: MockWorker; status?: WorkerReport };

// Runs in the page. Automation counts as a user's gesture, so the mock AudioContext imitates the autoplay policy.
function installMocks(): void {
  Object.assign(globalThis, {
    mocks: {},
    Worker: class implements MockWorker {
      received = {};
      constructor(url: string) {
        mocks[url.startsWith("viewer") ? "viewer" : "decode"] = this;
      }
      postMessage(request: WorkerRequest) {
        Object.assign(this.received, request);
      }
    },
    AudioContext: class {
      state = "suspended";
      onstatechange?: () => void;
      resume() {
        this.state = "running";
        this.onstatechange?.();
      }
    },
  });
  setInterval(() => mocks.status && mocks.viewer.onmessage?.({ data: mocks.status }), 100);
}

function makeSite(name: string, stage: Position): SiteLayout {
  const optics = { orientation: [0, 0, 0, 1], horizontalFovRadians: 1, verticalFovRadians: 1 } as const;
  return { name, stage, stageYawRadians: 0, dancerPositions: [], cameras: [{ stream: `${name}/0`, position: stage, ...optics }] };
}

function makeDetail(cause: RefusalCause, text: string): RefusalDetail {
  return { cause, text, site: "lon", peerSite: "", delayMs: 0, delayLimitMs: 0, capacityMbps: 0, lossPercent: 0 };
}

const LONDON = makeSite("lon", [0, 0, -6]);
const SITES = [
  LONDON,
  ...["nyc", "ber", "sao", "tok", "syd", "jnb", "del"].map((name, index) => makeSite(name, [9 + 6 * index, 0, -6])),
];
const MUSIC: TrackInfo = { track: "lon/music", format: "opus", state: "available", routeDelayMs: 40 };

void describe("the viewer page with mock workers", () => {
  let browser: Browser;
  let page: Page;

  async function loadPage(query: string): Promise<void> {
    await page.goto(`http://gateway.invalid/index.html${query}`);
  }

  async function setStatus(sites: SiteLayout[], tracks: TrackInfo[] = []): Promise<void> {
    const status = { siteName: "nyc", deadlineMs: 300, gateways: [{ index: 0, url: "", isActive: true }] };
    await page.evaluate((report) => (mocks.status = report), { sites, tracks, status } as WorkerReport);
    await page.locator("#sites button").nth(sites.length).waitFor({ state: "attached" });
  }

  function sendEvent(event: ViewerEvent): Promise<void> {
    return page.evaluate((data) => mocks.viewer.onmessage?.({ data }), {
      event,
      pollTimeMs: 0,
      payloadSize: 0,
    } as object);
  }

  async function showFrame(missingLayer?: RefusalDetail): Promise<void> {
    await sendEvent({ type: "view_sent", viewId: 1, ranking: ["lon/0"] });
    await sendEvent({ type: "stream_status", stream: "lon/0", state: "granted" });
    const frame = { stream: "lon/0", captureTimeMs: 0, layers: [{}], publishedLayerCount: 3, missingLayer } as Frame;
    const timing = { isDeadlineVerified: true, isWindowVerified: false, worstCaseSpreadMs: 40 };
    await sendEvent({ type: "instant", viewId: 1, frames: [frame], timing });
    await finishDecode();
  }

  function finishDecode(stream = "lon/0"): Promise<void> {
    return page.evaluate((name) => {
      const cloud = { positions: new Float32Array(3), colors: new Uint8Array(3), pointSpacing: 0.01 };
      mocks.decode.onmessage?.({ data: { clouds: new Map([[name, cloud]]), errors: new Map() } });
    }, stream);
  }

  function getRequest(field: string): Promise<string> {
    return page.evaluate((name) => JSON.stringify(mocks.viewer.received[name]), field);
  }

  // Returns once the page has rendered and has sent its viewpoint again.
  async function waitForRendering(): Promise<void> {
    await page.evaluate(() => document.getElementById("scene")?.removeAttribute("aria-label"));
    await page.locator("#scene[aria-label]").waitFor();
    await page.evaluate(() => delete mocks.viewer.received.viewpoint);
    await page.waitForFunction(() => mocks.viewer.received.viewpoint);
  }

  before(async () => {
    browser = await launchBrowser();
  });
  after(() => browser.close());

  // Every request is answered here, so none reaches a socket.
  beforeEach(async () => {
    page = await openPage(browser);
    await page.addInitScript(installMocks);
    await page.route("**/*", (route, request) => {
      const path = new URL(request.url()).pathname;
      if (path === "/api/viewer") return route.fulfill({ status: 401, body: "the guest link has expired\n" });
      return route.fulfill({ path: `${dirname(EXECUTABLE)}/web/assets${path}` });
    });
  });
  afterEach(() => page.close());

  void test("a second guest link in the same tab does not keep the studio of the first", async () => {
    await loadPage("#token=guest.0123");
    await setStatus([LONDON]);
    await Promise.all([page.waitForEvent("load"), page.evaluate(() => (location.hash = "token=guest.4567"))]);
    await setStatus([makeSite("ber", LONDON.stage)]);
    assert.deepEqual(await page.locator("#sites button").allTextContents(), ["Tour", "ber"]);
  });

  void test("a studio whose cameras have no poses is not called offline", async () => {
    await loadPage("?stage=lon");
    await setStatus(SITES.slice(1));
    await page.evaluate((site) => (mocks.status as { sites: SiteLayout[] }).sites.push(site), {
      ...LONDON,
      cameras: [],
    });
    await page.getByText("lon cannot be shown: it has no camera poses").waitFor();
  });

  void test("a phone shows the buttons of all 8 studios, also with sound", async () => {
    await page.setViewportSize({ width: 360, height: 640 });
    await loadPage("");
    await setStatus(SITES, [MUSIC]);
    const countTouchableButtons = () =>
      page.locator("#sites button").evaluateAll(
        (buttons) =>
          buttons.filter((button) => {
            const { right, bottom } = button.getBoundingClientRect();
            return document.elementFromPoint(right - 12, bottom - 12) === button;
          }).length,
      );
    assert.equal(await countTouchableButtons(), 9);
    await page.getByRole("button", { name: "Sound" }).click();
    assert.equal(await countTouchableButtons(), 9);
  });

  void test("sound that the browser blocks does not show as on, and its button starts it", async () => {
    await loadPage("?sound=on");
    await setStatus(SITES, [MUSIC]);
    await page.getByText("Click or tap to start it").waitFor();
    await page.getByRole("button", { name: "Sound", pressed: false }).click();
    await page.getByRole("button", { name: "Sound", pressed: true }).waitFor();
    await page.getByText("no signal").waitFor();
    assert.equal(await getRequest("subscriptions"), '["lon/music"]');
  });

  void test("a muted track stays muted when its sender restarts, and after a reload", async () => {
    await loadPage("?sound=on");
    await setStatus(SITES, [MUSIC]);
    await page.getByLabel("lon/music").uncheck();
    await setStatus(SITES);
    await page.getByText("not sending").waitFor();
    await setStatus(SITES, [MUSIC]);
    await page.getByText("muted").waitFor();
    assert.equal(await getRequest("subscriptions"), "[]");
    await page.reload();
    await setStatus(SITES, [MUSIC]);
    await page.getByText("muted").waitFor();
  });

  void test("a slower camera stays in the picture between its frames", async () => {
    await loadPage("?stage=lon");
    await setStatus([LONDON]);
    await showFrame();
    const detail = makeDetail("between_captures", "the camera at lon captures only every 200 ms");
    await sendEvent({ type: "stream_status", stream: "lon/0", state: "refused", reason: "unsynchronized", detail });
    await page.evaluate(() => mocks.decode.onmessage?.({ data: { clouds: new Map(), errors: new Map() } }));
    await waitForRendering();
    assert.equal(await page.getByLabel("Stages in view: lon", { exact: true }).count(), 1);
  });

  void test("a stream stays in the picture over a dropped frame", async () => {
    await loadPage("?stage=lon");
    await setStatus([LONDON]);
    await showFrame();
    const detail = makeDetail("frame_missing", "the next instant has no frame of the camera at lon");
    await sendEvent({ type: "stream_status", stream: "lon/0", state: "refused", reason: "unreachable", detail });
    await page.evaluate(() => mocks.decode.onmessage?.({ data: { clouds: new Map(), errors: new Map() } }));
    await waitForRendering();
    assert.equal(await page.getByLabel("Stages in view: lon", { exact: true }).count(), 1);
    assert.equal(await page.getByText("cannot be shown").count(), 0);
  });

  void test("a faster camera stays in the picture beside a slower one's own instant", async () => {
    await loadPage("?stage=lon");
    await setStatus(SITES);
    await showFrame();
    await page.getByLabel("Stages in view: lon", { exact: true }).waitFor();
    await sendEvent({ type: "view_sent", viewId: 2, ranking: ["nyc/0", "lon/0"] });
    const detail = makeDetail("between_captures", "the camera at nyc captures only every 100 ms");
    await sendEvent({ type: "stream_status", stream: "nyc/0", state: "refused", reason: "unsynchronized", detail });
    await finishDecode("nyc/0");
    await waitForRendering();
    assert.equal(await page.getByLabel(/^Stages in view: .*lon/).count(), 1);
  });

  void test("a studio that goes off the air leaves the next picture, even if a decode ends later", async () => {
    await loadPage("?stage=lon");
    await setStatus([LONDON]);
    await showFrame();
    await page.getByLabel("Stages in view: lon", { exact: true }).waitFor();
    await showFrame();
    const detail = makeDetail("off_air", "lon has taken the camera off the air");
    await sendEvent({ type: "stream_status", stream: "lon/0", state: "refused", reason: "offline", detail });
    await waitForRendering();
    assert.equal(await page.getByLabel("lon (empty)").count(), 1);
    await finishDecode();
    await waitForRendering();
    assert.equal(await page.getByLabel("lon (empty)").count(), 1);
    await page.getByText("lon is off the air.").waitFor();
  });

  void test("a coarse, a refused and an unranked dancer are explained", async () => {
    await loadPage("?stage=lon&panels=details&streams=1");
    await setStatus(SITES);
    const detail = makeDetail("uplink_full", "the uplink of lon is full");
    await showFrame(detail);
    await page.getByText("lon is coarse: the uplink of lon is full.").waitFor();
    assert.equal(await page.locator("#ranking .coarse").textContent(), "1 of 3 layers");
    assert.match(await page.locator("#statistics").innerText(), /\nverified\s+deadline\s+unverified\s+sync window/);
    await showFrame(makeDetail("layer_limit", "not requested"));
    await page.locator("#ranking .granted").waitFor();
    assert.equal(await page.getByText("is coarse").count(), 0);
    await sendEvent({ type: "stream_status", stream: "lon/0", state: "refused", reason: "bandwidth", detail });
    await page.getByText("lon cannot be shown: the uplink of lon is full.").waitFor();
    await sendEvent({ type: "view_sent", viewId: 2, ranking: ["ber/0"] });
    await page.getByText("lon is left out").waitFor();
  });

  void test("without a gateway, no timing is verified, and the gateway's session limit is named", async () => {
    await page.route("**/api/viewer", (route) => route.fulfill({ status: 503, body: "48 browser sessions are open" }));
    await loadPage("?stage=lon&panels=details");
    await setStatus(SITES);
    await showFrame();
    await page.getByText("verified", { exact: true }).waitFor();
    await page.evaluate(() => mocks.status && "status" in mocks.status && mocks.status.status.gateways.pop());
    await page.getByText("no active gateway").waitFor();
    assert.doesNotMatch(await page.locator("#statistics").innerText(), /verified/);
    await page.getByText("No access: 48 browser sessions are open").waitFor();
  });

  void test("a point below the floor has no reflection above it", async () => {
    await loadPage("?panels=none&view=0,9,1,0,9,0");
    const renderPoint = async (height: number) => {
      await page.evaluate((y) => {
        const cloud = { positions: Float32Array.of(0, y, 0), colors: Uint8Array.of(255, 0, 0), pointSpacing: 0.05 };
        mocks.decode.onmessage?.({ data: { clouds: new Map([["lon/0", cloud]]), errors: new Map() } });
      }, height);
      await waitForRendering();
      const { width, height: pageHeight } = await page.evaluate(() => ({ width: innerWidth, height: innerHeight }));
      return page.screenshot({
        clip: { x: width / 2 - 2, y: pageHeight / 2 - 2, width: 4, height: 4 },
        style: "#notice { display: none }",
      });
    };
    const background = await renderPoint(50);
    assert.notDeepEqual(await renderPoint(9), background);
    assert.deepEqual(await renderPoint(-9), background);
  });

  void test("an unknown stage and a stream count out of range are named as such", async () => {
    await loadPage("?stage=typo&streams=30");
    await setStatus(SITES);
    await page.getByText('There is no stage "typo"').waitFor();
    await page.getByText('"streams=30" is not a whole number from 1 to 24, so this view has 24.').waitFor();
  });

  void test("a stopped camera loses its payload error, and is named when only the dancer's head is in view", async () => {
    await loadPage("?view=0,1.8,-5.2,0,1.8,-6");
    await setStatus(SITES);
    await showFrame();
    await page.evaluate(() =>
      mocks.decode.onmessage?.({ data: { clouds: new Map(), errors: new Map([["lon/0", "bad payload"]]) } }),
    );
    await page.getByText("Camera lon/0 cannot be shown").waitFor();
    await sendEvent({
      type: "stream_status",
      stream: "lon/0",
      state: "refused",
      reason: "offline",
      detail: makeDetail("camera_offline", "offline"),
    });
    await page.getByText("lon has its cameras off.", { exact: true }).waitFor();
  });

  void test("a wall made from a studio's button keeps its pose when studios join", async () => {
    await loadPage("?panels=details");
    await setStatus([LONDON]);
    await page.getByRole("button", { name: "lon" }).click();
    await page.getByRole("button", { name: "Wall display" }).click();
    await page.waitForURL(/panels=none/);
    const getEyePosition = async (sites: SiteLayout[]) => {
      await setStatus(sites);
      await waitForRendering();
      return (JSON.parse(await getRequest("viewpoint")) as { position: number[] }).position.map((value) =>
        (value + 100).toFixed(3),
      );
    };
    const expected = await getEyePosition([LONDON]);
    assert.deepEqual(await getEyePosition(SITES), expected);
    await page.reload();
    assert.deepEqual(await getEyePosition(SITES), expected);
  });

  void test("a guest gets no link to the dashboard, and learns that the link has expired", async () => {
    await loadPage("?panels=details#token=guest.0123");
    await page.getByText("No access: the guest link has expired").waitFor();
    assert.equal(await page.getByRole("link").count(), 0);
  });
});

void test("audio latency returns to its margin within 3 s of a 250 ms stall", () => {
  const messageSize = 480;
  const schedule = new PlayoutSchedule();
  const latencies = Array.from({ length: 1000 }, (_, index) => {
    const arrivalIndex = messageSize * (index >= 200 && index < 225 ? 225 : index);
    const slot = schedule.scheduleMessage(arrivalIndex, BigInt(index + 1), messageSize);
    return (slot?.startIndex ?? NaN) - messageSize * index;
  });
  assert.ok((latencies[201] ?? 0) > 5 * MARGIN_SAMPLES);
  assert.ok(latencies.slice(525).every((latency) => Math.abs(latency - MARGIN_SAMPLES) <= messageSize));
});
