// What the viewer page says and requests, with mock workers.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { SiteLayout, TrackInfo } from "viewcast";
import { MARGIN_SAMPLES, PlayoutSchedule } from "../pages/viewer/playout_schedule.js";
import { ShownImages } from "../pages/viewer/shown_images.js";
import type { SurfaceImage } from "../pages/viewer/surface_image.js";
import { ViewState } from "../pages/viewer/view_state.js";
import {
  finishDecode,
  getRequest,
  loadPage,
  LONDON,
  makeDetail,
  makeSite,
  page,
  sendEvent,
  setStatus,
  showFrame,
  useMockPage,
  waitForRendering,
  WHITE_SQUARE,
  type Mocks,
} from "./mock_viewer_page.js";

declare const mocks: Mocks;

const SITES = [
  LONDON,
  ...["nyc", "ber", "sao", "tok", "syd", "jnb", "del"].map((name, index) => makeSite(name, [9 + 6 * index, 0, -6])),
];
const MUSIC: TrackInfo = { track: "lon/music", format: "opus", state: "available", routeDelayMs: 40 };

void describe("the viewer page with mock workers", () => {
  useMockPage();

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
    await finishDecode({});
    await waitForRendering();
    assert.equal(await page.getByLabel("Stages in view: lon", { exact: true }).count(), 1);
  });

  void test("a stream stays in the picture over a dropped frame", async () => {
    await loadPage("?stage=lon");
    await setStatus([LONDON]);
    await showFrame();
    const detail = makeDetail("frame_missing", "the next instant has no frame of the camera at lon");
    await sendEvent({ type: "stream_status", stream: "lon/0", state: "refused", reason: "unreachable", detail });
    await finishDecode({});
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
    await finishDecode({ "nyc/0": WHITE_SQUARE });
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
    await page.getByText("The last answer was: 48 browser sessions are open. This page keeps trying.").waitFor();
  });

  void test("the notice of a problem that has returned outlasts its pauses, and Details counts no instants", async () => {
    await loadPage("?stage=lon&panels=details");
    await setStatus(SITES);
    const detail = makeDetail("last_hop_full", "the network is full");
    const refuseStream = () =>
      sendEvent({ type: "stream_status", stream: "lon/0", state: "refused", reason: "bandwidth", detail });
    for (const expectedCount of [0, 1]) {
      await showFrame();
      await refuseStream();
      await page.getByText("lon cannot be shown").waitFor();
      assert.match(await page.locator("#statistics").innerText(), /^0\s+instants/);
      await showFrame();
      await page.locator("#ranking .granted").waitFor();
      assert.equal(await page.getByText("lon cannot be shown").count(), expectedCount);
    }
  });

  void test("the keys move the viewpoint after a click on the slider", async () => {
    await loadPage("?view=0,2,10,0,1,-4&panels=details");
    await page.getByRole("slider").click();
    await page.keyboard.press("d");
    await page.waitForURL(/view=0.25,2,10/);
  });

  void test("a wall display's address works in a new tab, and another page says what it lacks", async () => {
    const loadNewTab = async (query: string) => {
      await page.evaluate(() => sessionStorage.clear());
      await loadPage(query);
      await waitForRendering();
      return (JSON.parse(await getRequest("options")) as { token?: string }).token;
    };
    await loadPage("?panels=none#token=secret");
    await waitForRendering();
    assert.equal(await loadNewTab("?panels=none&stage=lon"), "secret");
    assert.equal(await loadNewTab("?stage=lon"), undefined);
    await page.getByText('open the whole link, which ends in "#token="').waitFor();
  });

  void test("a guest is warned before her link expires, in local time", async () => {
    const expiry = new Date(Date.now() + 300_000);
    const time = `${expiry.toISOString().replace(/\D/g, "").slice(2, 14)}Z`;
    await loadPage(`#token=guest.${Buffer.from(`${"k".repeat(32)}${time}..${time}`).toString("base64url")}`);
    const localTime = await page.evaluate((timeMs) => new Date(timeMs).toLocaleTimeString(), expiry.getTime());
    await page.getByText(`${localTime}. Ask the studio for a new one.`).waitFor();
    await setStatus(SITES);
    await page.getByText(`This link expires at ${localTime}.`).waitFor();
  });

  void test("a script that fails to load is named, and loaded again", async () => {
    await page.route("**/viewer.js", (route) => route.fulfill({ status: 429 }));
    await loadPage("");
    await page.getByText("The viewer cannot be loaded. The server answers with status 429.").waitFor();
    await page.unroute("**/viewer.js");
    await page.getByText("Drag to orbit, scroll").waitFor();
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
      mocks.decode.onmessage?.({ data: { images: new Map(), errors: new Map([["lon/0", "bad payload"]]) } }),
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

void test("a studio that drops out of some instants keeps its images for a second, but never beside newer ones", () => {
  const [view, shown] = [new ViewState(), new ShownImages()];
  view.applyEvent({ type: "view_sent", viewId: 1, ranking: ["nyc/0", "lon/0", "lon/1"] }, 0, 0);
  view.applyEvent({ type: "stream_status", stream: "lon/0", state: "refused", reason: "bandwidth" }, 0, 0);
  const showInstant = (timeMs: number, stream: string) => {
    shown.addInstant(new Map([[stream, {} as SurfaceImage]]), view, timeMs);
    shown.removeExpired(view, timeMs);
    return [...shown.getImages().keys()].sort();
  };
  showInstant(0, "lon/0");
  assert.deepEqual(showInstant(900, "nyc/0"), ["lon/0", "nyc/0"]);
  assert.deepEqual(showInstant(950, "lon/1"), ["lon/1", "nyc/0"]);
  assert.deepEqual(showInstant(1950, "nyc/0"), ["nyc/0"]);
});
