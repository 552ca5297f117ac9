// The viewer page with mock workers, so that a test decides exactly what the page learns and when.
import { dirname } from "node:path";
import { after, afterEach, before, beforeEach } from "node:test";
import type { Browser, Page } from "playwright-core";
import type {
  Frame,
  Position,
  RefusalCause,
  RefusalDetail,
  SiteLayout,
  TrackInfo,
  ViewerEvent,
  ViewerStatus,
} from "viewcast";
import type { DecodedInstant } from "../pages/viewer/decode_worker.js";
import type { SurfaceImage } from "../pages/viewer/surface_image.js";
import type { WorkerReport, WorkerRequest } from "../pages/viewer/viewer_worker.js";
import { EXECUTABLE, launchBrowser, openPage } from "./harness.js";

export interface MockWorker {
  /** The last value of each field of its requests. */
  received: Record<string, unknown>;
  onmessage?(event: { data: unknown }): void;
}
export interface Mocks {
  viewer: MockWorker;
  decode: MockWorker;
  status?: WorkerReport;
  /** Whether each status follows a repetition of the last instant, as from a camera that keeps sending. */
  repeatsInstant?: boolean;
  instant?: object;
  decodedInstant?: DecodedInstant;
}
declare const mocks: Mocks;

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
    WebSocket: class {
      close() {}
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
  setInterval(() => {
    if (mocks.repeatsInstant) {
      mocks.viewer.onmessage?.({ data: mocks.instant });
      mocks.decode.onmessage?.({ data: mocks.decodedInstant });
    }
    if (mocks.status) mocks.viewer.onmessage?.({ data: mocks.status });
  }, 100);
}

export function makeSite(name: string, stage: Position): SiteLayout {
  const optics = { orientation: [0, 0, 0, 1], horizontalFovRadians: 1, verticalFovRadians: 1 } as const;
  return {
    name,
    stage,
    stageYawRadians: 0,
    dancerPositions: [],
    cameras: [{ stream: `${name}/0`, position: stage, ...optics }],
  };
}

export function makeDetail(cause: RefusalCause, text: string): RefusalDetail {
  return { cause, text, site: "lon", peerSite: "", delayMs: 0, delayLimitMs: 0, capacityMbps: 0, lossPercent: 0 };
}

export const LONDON = makeSite("lon", [0, 0, -6]);

/** A square image of 32 by 32 pixels, which is 1 m wide at a depth of 2 m. */
export interface MockImage {
  position: Position;
  yawRadians?: number;
  color: [red: number, green: number, blue: number];
  /** Of each column, in metres. The default is 2. */
  depths?: number[];
  isStudioRelative?: boolean;
}

/** It stands on the centre of the stage, and faces +Z. */
export const WHITE_SQUARE: MockImage = { position: [0, 1, 2], color: [255, 255, 255] };

let browser: Browser;
export let page: Page;

export async function loadPage(query: string): Promise<void> {
  await page.goto(`http://gateway.invalid/index.html${query}`);
}

/** With `hasGateways`, the page may publish. */
export async function setStatus(sites: SiteLayout[], tracks: TrackInfo[] = [], hasGateways = false): Promise<void> {
  const gateways = [{ index: 0, url: "", isActive: true }];
  const status: Partial<ViewerStatus> = { siteName: "nyc", deadlineMs: 300, hasGateways, gateways, siteUrls: [] };
  await page.evaluate((report) => (mocks.status = report), { sites, tracks, status } as WorkerReport);
  await page.locator("#sites button").nth(sites.length).waitFor({ state: "attached" });
}

export function sendEvent(event: ViewerEvent): Promise<void> {
  return page.evaluate(
    (data) => {
      if (data.event.type === "instant") mocks.instant = data;
      mocks.viewer.onmessage?.({ data });
    },
    { event: event, pollTimeMs: 0, payloadSize: 0 },
  );
}

export async function showFrame(missingLayer?: RefusalDetail): Promise<void> {
  await sendEvent({ type: "view_sent", viewId: 1, ranking: ["lon/0"] });
  await sendEvent({ type: "stream_status", stream: "lon/0", state: "granted" });
  const frame = { stream: "lon/0", captureTimeMs: 0, layers: [{}], publishedLayerCount: 3, missingLayer } as Frame;
  const timing = { isDeadlineVerified: true, isWindowVerified: false, worstCaseSpreadMs: 40 };
  await sendEvent({ type: "instant", viewId: 1, frames: [frame], timing });
  await finishDecode();
}

// Runs in the page.
function deliverImages(mockImages: Record<string, MockImage>): void {
  const images = Object.entries(mockImages).map(([stream, mock]): [string, SurfaceImage] => {
    const {
      position: [x, y, z],
      yawRadians = 0,
      color,
      isStudioRelative = true,
    } = mock;
    const depths = Uint16Array.from({ length: 1024 }, (_, pixel) => 1000 * (mock.depths?.[pixel % 32] ?? 2));
    const rays = Float32Array.from(
      { length: 50 },
      (_, index) => (8 * (index % 2 ? Math.floor(index / 10) : (index / 2) % 5) - 15.5) / 64,
    );
    const colors = Uint8Array.from([...depths].flatMap((depth) => (depth ? [...color, 255] : [0, 0, 0, 0])));
    const size = { width: 32, height: 32, colorWidth: 32, colorHeight: 32 };
    const lens = { focalLength: { x: 64, y: 64 }, principalPoint: { x: 16, y: 16 }, distortion: [], depthUnit: 0.001 };
    const orientation = { x: 0, y: Math.sin(yawRadians / 2), z: 0, w: Math.cos(yawRadians / 2) };
    const surface = {
      lattice: { columnCount: 5, rowCount: 5, spacing: 8, rays },
      pointCount: 1024,
      meanDepth: 2,
      bounds: [-0.7, -0.7, -1.5, 0.7, 0.7, -2.7],
    };
    return [
      stream,
      { ...size, ...lens, ...surface, depths, colors, position: { x, y, z }, orientation, isStudioRelative },
    ];
  });
  mocks.decodedInstant = { images: new Map(images), errors: new Map() };
  mocks.decode.onmessage?.({ data: mocks.decodedInstant });
}

/** `images` is by stream. */
export function finishDecode(images: Record<string, MockImage> = { "lon/0": WHITE_SQUARE }): Promise<void> {
  return page.evaluate(deliverImages, images);
}

export function getRequest(field: string): Promise<string> {
  return page.evaluate((name) => JSON.stringify(mocks.viewer.received[name]), field);
}

// Returns once the page has rendered and has sent its viewpoint again.
export async function waitForRendering(): Promise<void> {
  await page.evaluate(() => document.getElementById("scene")?.removeAttribute("aria-label"));
  await page.locator("#scene[aria-label]").waitFor();
  await page.evaluate(() => delete mocks.viewer.received.viewpoint);
  await page.waitForFunction(() => mocks.viewer.received.viewpoint);
}

/** Gives each test of the enclosing suite its own `page`. */
export function useMockPage(): void {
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
}
