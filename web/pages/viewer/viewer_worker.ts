// Runs the page's Viewer in a worker. On the page's thread, every slow rendering would make the frames of distant
// studios miss their deadline.
import {
  Viewer,
  type SiteLayout,
  type TrackInfo,
  type TrackMessage,
  type ViewerEvent,
  type ViewerOptions,
  type ViewerStatus,
  type Viewpoint,
} from "viewcast";
import { getErrorMessage } from "../dom.js";
import { FrameHold, type Hold } from "./frame_hold.js";
import { getSiteName } from "./shown_images.js";

/** The options come first, once. Without a viewpoint, no stream is requested. */
export type WorkerRequest =
  | { options: Omit<ViewerOptions, "onEvent">; framePort: MessagePort }
  | { viewpoint: Viewpoint | undefined; hiddenSiteNames: string[] }
  | { subscriptions: string[] }
  | { hold: Hold };

/** `pollTimeMs` and capture times are on the worker's clock. An instant's payloads go only to `framePort`. */
export type WorkerReport =
  | { event: ViewerEvent; pollTimeMs: number; payloadSize: number; timeline: string }
  | { sites: SiteLayout[]; tracks: TrackInfo[]; status: ViewerStatus }
  | { trackMessage: TrackMessage; pollTimeMs: number }
  | { error: unknown };

const STATUS_INTERVAL_MS = 200;
const RETRY_DELAY_MS = 1000;

let viewer: Viewer | undefined;
let frameHold: FrameHold | undefined;
let appliedHiddenSites = "";

function sendReport(report: WorkerReport): void {
  postMessage(report);
}

function createFrameHold(framePort: MessagePort): FrameHold {
  const hold = new FrameHold((frames) =>
    framePort.postMessage(
      frames,
      frames.flatMap((frame) => frame.layers.map(({ payload }) => payload.buffer)),
    ),
  );
  framePort.onmessage = ({ data }: MessageEvent<number>) => hold.recordDecode(data);
  return hold;
}

function forwardEvent(event: ViewerEvent, pollTimeMs: number, isIndependent: boolean): void {
  const timeline = isIndependent && event.type === "instant" ? getSiteName(event.frames[0]?.stream ?? "") : "";
  const layers = event.type === "instant" ? event.frames.flatMap((frame) => frame.layers) : [];
  const payloadSize = layers.reduce((sum, { payload }) => sum + payload.length, 0);
  if (event.type === "instant") {
    frameHold?.addInstant(event.frames);
    const payload = new Uint8Array();
    event.frames = event.frames.map((frame) => ({
      ...frame,
      payload,
      layers: frame.layers.map((layer) => ({ ...layer, payload })),
    }));
  }
  sendReport({ event, pollTimeMs, payloadSize, timeline });
}

// Only an invalid option ends the attempts.
async function connectWithRetries(options: ViewerOptions): Promise<Viewer> {
  for (;;) {
    try {
      return await Viewer.connect(options);
    } catch (error) {
      if (error instanceof RangeError) throw error;
      sendReport({ error: `Still trying to connect. ${getErrorMessage(error)}` });
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

function applyView(viewpoint: Viewpoint | undefined, hiddenSiteNames: string[]): void {
  if (!viewer) return;
  if (hiddenSiteNames.join() !== appliedHiddenSites) viewer.setHiddenSites(hiddenSiteNames);
  appliedHiddenSites = hiddenSiteNames.join();
  if (viewpoint) viewer.setViewpoint(viewpoint);
  else viewer.setRanking([]);
}

async function handleRequest(request: WorkerRequest): Promise<void> {
  if ("viewpoint" in request) {
    applyView(request.viewpoint, request.hiddenSiteNames);
    return;
  }
  if ("subscriptions" in request) return viewer?.setSubscriptions(request.subscriptions);
  if ("hold" in request) return frameHold?.setHold(request.hold);
  frameHold = createFrameHold(request.framePort);
  const connected = (viewer = await connectWithRetries({
    ...request.options,
    onEvent: (event, pollTimeMs) => forwardEvent(event, pollTimeMs, request.options.syncScope === "independent"),
    onTrackMessage: (trackMessage) => sendReport({ trackMessage, pollTimeMs: performance.now() }),
  }));
  setInterval(
    () => sendReport({ sites: connected.getLayout(), tracks: connected.listTracks(), status: connected.getStatus() }),
    STATUS_INTERVAL_MS,
  );
}

onmessage = ({ data }: MessageEvent<WorkerRequest>) =>
  void handleRequest(data).catch((error: unknown) => sendReport({ error }));
