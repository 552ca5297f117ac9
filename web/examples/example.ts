// Prints what a viewer receives in front of another studio's stage. A gateway serves this page at /example.
import { decodePointCloud, Viewer, type Frame, type SiteLayout, type ViewerEvent } from "viewcast";

// In a page that another server hosts, put a gateway's URL here, and the page's origin in its http.allowed_origins.
const GATEWAY_URL = location.origin;

const output = document.getElementById("output") as HTMLElement;
const log = document.getElementById("log") as HTMLElement;
let layout: SiteLayout[] = [];
let lastInstantTimeMs = -Infinity;

function printMessage(message: unknown): void {
  log.textContent = `${String(message)}\n${log.textContent}`.slice(0, 2000);
}

// Moves "#token=TOKEN" out of the address, which people bookmark and share.
function takeToken(): string | undefined {
  const token = /token=([^&]*)/.exec(location.hash)?.[1];
  if (token) sessionStorage.setItem("token", token);
  history.replaceState(null, "", location.href.split("#")[0]);
  return sessionStorage.getItem("token") ?? undefined;
}

async function describeFrame(frame: Frame): Promise<string> {
  const ageMs = performance.now() - frame.captureTimeMs;
  // The layout places the studio in the shared space.
  const site = layout.find(({ name }) => frame.stream.toLowerCase().startsWith(`${name.toLowerCase()}/`));
  const cloud = await decodePointCloud(frame, site);
  return `${frame.stream}: ${cloud.positions.length / 3} points, ${ageMs.toFixed(0)} ms after capture`;
}

function handleEvent(event: ViewerEvent): void {
  if (event.type === "instant") {
    lastInstantTimeMs = performance.now();
    Promise.all(event.frames.map(describeFrame)).then((lines) => (output.textContent = lines.join("\n")), printMessage);
  } else if ("reason" in event) {
    printMessage(`${"stream" in event ? event.stream : "The view"} is refused: ${event.detail?.text ?? event.reason}`);
  }
}

function lookAtStage(viewer: Viewer): void {
  const { siteName, gateways } = viewer.getStatus();
  layout = viewer.getLayout();
  const sites = layout.filter(({ cameras }) => cameras.length > 0);
  const site = sites.find(({ name }) => name !== siteName) ?? sites[0];
  if (gateways.length === 0 || !site) {
    output.textContent = gateways.length === 0 ? "Reconnecting" : "No studio has cameras yet";
    return;
  }
  if (performance.now() - lastInstantTimeMs > 2000) output.textContent = "No frames";
  const [x, y, z] = site.stage;
  // This orientation looks along -Z.
  viewer.setViewpoint({ position: [x, y + 1.6, z + 3], orientation: [0, 0, 0, 1], fovRadians: 1.5, maxStreamCount: 4 });
}

Viewer.connect({ urls: [GATEWAY_URL], token: takeToken(), acceptsPartialFrames: true, onEvent: handleEvent }).then(
  (viewer) => setInterval(() => lookAtStage(viewer), 1000 / 30),
  (error: unknown) => (output.textContent = String(error)),
);
