// What the viewer page tells spectators and directors about links, absent studios and services, with mock workers.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Position, RefusalCause, RefusalReason, TrackInfo, Viewpoint } from "viewcast";
import { waitUntil } from "./harness.js";
import {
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
  type Mocks,
} from "./mock_viewer_page.js";

declare const mocks: Mocks;

const TOKYO = makeSite("tok", [8, 0, 0]);
const MUSIC: TrackInfo = { track: "lon/music", format: "music", state: "available", routeDelayMs: 40 };
const DIRECTOR_LINK = `#token=guest.${Buffer.from(`${"k".repeat(33)}+director`).toString("base64url")}`;

function makeTicket(claims: object): string {
  const parts = [{ alg: "ES256" }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"));
  return [...parts, "s".repeat(86)].join(".");
}

async function readToken(): Promise<string | undefined> {
  await waitForRendering();
  return (JSON.parse(await getRequest("options")) as { token?: string }).token;
}

async function readViewpoint(): Promise<Viewpoint> {
  await waitForRendering();
  return JSON.parse(await getRequest("viewpoint")) as Viewpoint;
}

function refuseLondon(reason: RefusalReason, cause: RefusalCause, text = "text"): Promise<void> {
  return sendEvent({
    type: "stream_status",
    stream: "lon/0",
    state: "refused",
    reason,
    detail: makeDetail(cause, text),
  });
}

/** Delivers the message before every status from now on. */
async function repeatTrackMessage({ track, format }: TrackInfo, bytes: Buffer): Promise<void> {
  await page.evaluate(
    ({ values, ...fields }) => {
      const trackMessage = { ...fields, payload: Uint8Array.from(values), sequence: 0n, captureTimeMs: -10_000 };
      setInterval(() => mocks.viewer.onmessage?.({ data: { trackMessage: { ...trackMessage }, pollTimeMs: 0 } }), 100);
    },
    { track, format, values: [...bytes] },
  );
}

async function startMusic(): Promise<void> {
  const piece = { piece: "duet.wav", piece_number: 64, piece_count: 65, position_s: 0, duration_s: 60 };
  const error = { error: "/viewcast/music/seek: another page's typo", error_count: 1 };
  const status = JSON.stringify({
    revision: 1,
    state: "paused",
    ...piece,
    ...error,
    beats_per_minute: 96.3,
    beats_per_bar: 4,
  });
  await setStatus([LONDON], [MUSIC], true);
  await repeatTrackMessage(
    MUSIC,
    Buffer.concat([Buffer.from(Uint16Array.of(0, status.length).buffer), Buffer.from(status)]),
  );
  await page.getByText("duet.wav: paused").waitFor();
}

void describe("the viewer page's statements", () => {
  useMockPage();

  void test("a damaged link works without storage, also after a reload", async () => {
    await page.addInitScript(() => {
      const get = () => {
        throw new DOMException("Access is denied for this document.", "SecurityError");
      };
      Object.defineProperties(globalThis, { localStorage: { get }, sessionStorage: { get } });
    });
    const ticket = makeTicket({});
    await loadPage(`?panels=none#token=${ticket.slice(0, 30)}%0A${ticket.slice(30)}%E2%80%9D.`);
    await setStatus([LONDON]);
    assert.equal(await readToken(), ticket);
    await page.reload();
    assert.equal(await readToken(), ticket);
  });

  void test("a spectator learns that her studio is not online, and when her ticket expires", async () => {
    const exp = Math.round(Date.now() / 1000) + 500;
    await page.route("**/api/viewer", (route) => route.fulfill({ status: 503, body: "the origin is lost" }));
    await loadPage(`?panels=details#token=${makeTicket({ exp, sites: ["lon"] })}`);
    await page
      .getByText("Waiting to enter. The last answer was: the origin is lost. This page keeps trying.")
      .waitFor();
    assert.equal(await page.getByRole("link").count(), 0);
    await setStatus([]);
    await page.getByText("This ticket is for lon, and no studio of that name is online yet.").waitFor();
    await setStatus([LONDON]);
    const localTime = await page.evaluate((timeMs) => new Date(timeMs).toLocaleTimeString(), 1000 * exp);
    await page.getByText(`This link expires at ${localTime}.`).waitFor();
    await setStatus([]);
    await page.getByText("lon is disconnected.").waitFor();
  });

  void test("a studio is called left out only while its dancer is in the picture", async () => {
    await loadPage("?view=0,1.5,-2,0,1,-6&streams=1&panels=details");
    await setStatus([{ ...LONDON, dancerPositions: [[4, 0, -6]] }, TOKYO]);
    await sendEvent({ type: "view_sent", viewId: 1, ranking: ["tok/0"] });
    // While the notice has this text, it shows every other one without a delay.
    await page.evaluate(() =>
      mocks.decode.onmessage?.({ data: { images: new Map(), errors: new Map([["tok/0", "bad payload"]]) } }),
    );
    await page.getByText("Camera tok/0 cannot be shown: bad payload", { exact: true }).waitFor();
    await setStatus([{ ...LONDON, dancerPositions: [[0.5, 0, -6]] }, TOKYO]);
    await page.getByText("lon is left out").waitFor();
  });

  void test("a close-up off the stage's centre keeps the off-air notice, which ends with its cause", async () => {
    await loadPage("?view=2,1.3,-4.5,2,1.3,-6&panels=details");
    await setStatus([{ ...LONDON, dancerPositions: [[2, 0, -6]] }]);
    await page.getByLabel("Stages in view: lon").waitFor();
    await setStatus([LONDON]);
    await waitUntil(
      "the stage's centre is ranked",
      async () => (await readViewpoint()).fovRadians > 2 * Math.atan(2 / 1.5),
    );
    for (let count = 0; count < 2; ++count) {
      await showFrame();
      await refuseLondon("offline", "off_air");
      await page.getByText("lon is off the air.").waitFor();
      await showFrame();
      await page.locator("#ranking .granted").waitFor();
      assert.equal(await page.getByText("is off the air").count(), 0);
    }
    await refuseLondon("unreachable", "no_frames", "no frames from the camera at lon for 268 ms");
    await page.locator("#ranking li", { hasText: "frames do not arrive in time" }).waitFor();
    await page.getByRole("checkbox", { name: "lon" }).uncheck();
    await page.getByText("Every studio is hidden").waitFor();
  });

  void test("a wall whose studio is absent shows no other one, and then faces its only camera's side", async () => {
    await loadPage("?stage=lon&panels=none");
    await setStatus([makeSite("tok", [0, 0, 0])]);
    await page.getByText('There is no stage "lon"').waitFor();
    await waitForRendering();
    await page.getByLabel("Stages in view: none").waitFor();
    const position: Position = [2.5, 1.2, -6];
    await setStatus([{ ...LONDON, cameras: LONDON.cameras.map((camera) => ({ ...camera, position })) }, TOKYO]);
    await waitUntil("the eye is behind the camera", async () => {
      const [x, , z] = (await readViewpoint()).position;
      return Math.hypot(x - 4, z + 6) < 0.01;
    });
  });

  void test("an upright tour comes close to a stage, and the buttons mark the choice and the own studio", async () => {
    await page.setViewportSize({ width: 360, height: 640 });
    await loadPage("");
    const sites = [LONDON, TOKYO, makeSite("nyc", [-8, 0, 0])];
    await setStatus(sites);
    await waitUntil("the tour is near a stage", async () => {
      const [x, , z] = (await readViewpoint()).position;
      return sites.some(({ stage }) => Math.hypot(x - stage[0], z - stage[2]) < 5.6);
    });
    await page.getByRole("button", { name: "Tour", pressed: true }).waitFor();
    await page.getByTitle("Your studio").click();
    await page.getByRole("button", { name: "nyc", pressed: true }).waitFor();
  });

  void test("a director sees the tempo and the piece, no other page's error, and the player's end", async () => {
    await loadPage(`?panels=details&view=0,2,4,0,1,0${DIRECTOR_LINK}`);
    await startMusic();
    assert.deepEqual(await page.getByRole("link").allTextContents(), ["Takes"]);
    const text = await page.locator("#music").innerText();
    assert.match(text, /96\.3 beats a minute, 4 a bar/);
    assert.doesNotMatch(text, /typo/);
    assert.equal(await page.getByLabel("Piece").locator("option:checked").textContent(), "duet.wav");
    await page.getByLabel("Picture and music").focus();
    await page.keyboard.press("ArrowUp");
    await page.waitForURL(/hold=bar/);
    await setStatus([LONDON], [], true);
    await page.getByText("The music player has stopped").waitFor();
  });

  void test("a second director learns whom the walls follow, and a phone keeps most of its picture", async () => {
    await page.setViewportSize({ width: 360, height: 640 });
    await loadPage(DIRECTOR_LINK);
    await startMusic();
    const track = { ...MUSIC, track: "lon/page-view", format: "json" };
    await repeatTrackMessage(track, Buffer.from(JSON.stringify({ eye: [0, 2, 4], target: [0, 1, 0] })));
    await setStatus([LONDON, TOKYO], [MUSIC, { ...track, track: "lon/recorder" }], true);
    await page.getByRole("button", { name: "Lead walls" }).click();
    await page.getByText("The walls follow a page at lon").waitFor();
    assert.ok(((await page.locator("#picture").boundingBox())?.height ?? 0) > 0.55 * 640);
  });
});
