// The viewer page: gives the rendering camera's pose to the viewer, and draws the instants that it returns.
import * as THREE from "three";
import type { SiteLayout, ViewerStatus, Viewpoint } from "viewcast";
import { getElement, getErrorMessage, showNotice } from "../dom.js";
import { isGuestToken, loadToken } from "../token.js";
import { formatAddress, getParameter, setParameters } from "./address.js";
import { Connection } from "./connection.js";
import { Navigation } from "./navigation.js";
import { DelayedText, describeCoarseSite, describeMissingSite, describeUnknownStage, POSE_REMEDY } from "./notices.js";
import { renderPanel } from "./panel.js";
import { PointCloudLayer } from "./point_clouds.js";
import { RankingCone } from "./ranking_cone.js";
import { RenderThrottle } from "./render_throttle.js";
import { describeScene, listSitesInView } from "./scene_description.js";
import { SoundPanel } from "./sound_panel.js";
import { StageLayer } from "./stages.js";
import { ViewState } from "./view_state.js";
import type { WorkerReport } from "./viewer_worker.js";

const BACKGROUND_COLOR = 0x090c15;
// Across the picture's shorter side.
const FOV_RADIANS = 0.8;
const VIEWPOINT_INTERVAL_MS = 1000 / 30;
const MAX_FAILOVER_MS = 1000;
// Includes the wait for a periodic key frame.
const MAX_LAYER_JOIN_MS = 3000;

const canvas = getElement("scene") as HTMLCanvasElement;
const camera = new THREE.PerspectiveCamera(undefined, 1, 0.1, 200);
// WebXR poses are relative to the camera's parent, which puts the headset where the desktop viewpoint was.
const cameraRig = new THREE.Group().add(camera);
const isWallDisplay = getParameter("panels") === "none";
const streamCountInput = getElement("stream-count") as HTMLInputElement;
const stages = new StageLayer();
const clouds = new PointCloudLayer();
const cone = new RankingCone();
const notice = new DelayedText("notice", MAX_FAILOVER_MS);
const coarseNotice = new DelayedText("coarse-notice", MAX_LAYER_JOIN_MS);
let tokenRejection: string | undefined;
let isStreamCountEdited = false;
let view = new ViewState();
let decodeErrors = new Map<string, unknown>();
// A site that has left keeps its stage, so that the viewpoint does not move.
let shownSites: SiteLayout[] = [];

function getViewpoint(): Viewpoint {
  return {
    position: camera.getWorldPosition(new THREE.Vector3()).toArray(),
    orientation: camera.getWorldQuaternion(new THREE.Quaternion()).toArray(),
    maxStreamCount: streamCountInput.valueAsNumber,
    ...cone.updateCone(camera, Math.max(canvas.width, canvas.height), performance.now()),
  };
}

function describeStreamCountChange(): string[] {
  const { min, max, value } = streamCountInput;
  const parameter = getParameter("streams") ?? value;
  if (Number(parameter) === Number(value) || isStreamCountEdited) return [];
  return [`"streams=${parameter}" is not a whole number from ${min} to ${max}, so this view has ${value}.`];
}

function describeProblems(layout: SiteLayout[], status: ViewerStatus, navigation: Navigation): string {
  if (!status.gateways.some(({ isActive }) => isActive))
    return tokenRejection ?? "This screen is not connected. Reconnecting.";
  if (layout.length === 0) return "Connecting";
  const unknownName = navigation.getUnknownStageName();
  if (shownSites.length === 0 && !unknownName) return `No studio has camera poses yet. ${POSE_REMEDY}`;
  const names = listSitesInView(camera, shownSites).map(({ name }) => name);
  return [
    ...(unknownName ? [describeUnknownStage(unknownName, layout)] : []),
    ...names.flatMap((name) => describeMissingSite(name, layout, view, streamCountInput.valueAsNumber) ?? []),
    ...describeStreamCountChange(),
    ...[...decodeErrors]
      .filter(([stream]) => view.getStreamStates().has(stream) && view.getRefusalReason(stream) === undefined)
      .slice(0, 1)
      .map(([stream, error]) => `Camera ${stream} cannot be shown: ${getErrorMessage(error)}`),
  ].join(" ");
}

function refreshPage(layout: SiteLayout[], status: ViewerStatus, sound: SoundPanel, navigation: Navigation): void {
  const sitesByName = new Map([...shownSites, ...layout].map((site) => [site.name, { ...site, dancerPositions: [] }]));
  const sites = [...sitesByName.values()].filter((site) => site.cameras.length > 0);
  if (JSON.stringify(sites) !== JSON.stringify(shownSites)) {
    shownSites = sites;
    stages.setLayout(sites);
    navigation.setLayout(sites);
  }
  stages.showStates(view);
  showCurrentClouds();
  if (view.getRates().instantsPerSecond === 0) clouds.showClouds(new Map());
  if (!getElement("details").hidden) renderPanel(view, status, clouds.pointCount);
  const soundText = sound.isBlocked() ? " No sound plays. Click or tap to start it." : "";
  notice.updateText((describeProblems(layout, status, navigation) + soundText).trim());
  const coarseTexts = listSitesInView(camera, shownSites).flatMap((site) => describeCoarseSite(site, view) ?? []);
  if (!isWallDisplay) coarseNotice.updateText(coarseTexts.join(" "));
}

// No instant replaces the picture once its last stream is refused, and a decode may end after the refusal. A stream
// whose source has stopped it leaves the picture at once. Any other is held for as long as a failover may take.
function showCurrentClouds(cloudsByStream = clouds.shownClouds): void {
  const entries = [...cloudsByStream].filter(([stream]) => {
    const reason = view.getRefusalReason(stream);
    return reason === undefined || (reason !== "offline" && view.getInstantAgeMs() < MAX_FAILOVER_MS);
  });
  if (cloudsByStream !== clouds.shownClouds || entries.length < cloudsByStream.size)
    clouds.showClouds(new Map(entries));
}

async function offerVirtualReality(renderer: THREE.WebGLRenderer, navigation: Navigation): Promise<void> {
  const system = navigator.xr;
  if (!system || !(await system.isSessionSupported("immersive-vr"))) return;
  renderer.xr.enabled = true;
  renderer.xr.addEventListener("sessionend", () => {
    camera.position.applyMatrix4(cameraRig.matrixWorld);
    cameraRig.position.set(0, 0, 0);
    cameraRig.rotation.y = 0;
    resizeCanvas(renderer);
  });
  getElement("enter-vr").hidden = false;
  getElement("enter-vr").onclick = async () => {
    const session = await system.requestSession("immersive-vr", { requiredFeatures: ["local-floor"] });
    navigation.holdPose();
    cameraRig.position.copy(camera.position).setY(0);
    cameraRig.rotation.y = new THREE.Euler().setFromQuaternion(camera.quaternion, "YXZ").y;
    await renderer.xr.setSession(session);
  };
}

function resizeCanvas(renderer: THREE.WebGLRenderer): void {
  if (renderer.xr.isPresenting) return;
  renderer.setPixelRatio(Math.min(devicePixelRatio, 2));
  const { clientWidth, clientHeight } = getElement("picture");
  renderer.setSize(clientWidth, clientHeight, false);
  camera.aspect = Math.max(clientWidth, 1) / Math.max(clientHeight, 1);
  camera.fov = THREE.MathUtils.radToDeg(2 * Math.atan(Math.tan(FOV_RADIANS / 2) / Math.min(camera.aspect, 1)));
  camera.updateProjectionMatrix();
}

function startRendering(navigation: Navigation): THREE.WebGLRenderer {
  const renderer = new THREE.WebGLRenderer({ canvas, antialias: true });
  const scene = new THREE.Scene().add(cameraRig, stages, clouds);
  scene.background = new THREE.Color(BACKGROUND_COLOR);
  scene.fog = new THREE.Fog(BACKGROUND_COLOR, 8, 30);
  resizeCanvas(renderer);
  new ResizeObserver(() => resizeCanvas(renderer)).observe(getElement("picture"));
  let previousTimeMs = performance.now();
  const throttle = new RenderThrottle();
  renderer.setAnimationLoop(() => {
    const timeMs = performance.now();
    if (!renderer.xr.isPresenting) {
      if (!throttle.admitFrame(timeMs)) return;
      navigation.advance((timeMs - previousTimeMs) / 1000);
    }
    previousTimeMs = timeMs;
    renderer.render(scene, camera);
    const description = describeScene(camera, shownSites, new Set(clouds.shownClouds.keys()));
    if (canvas.ariaLabel !== description) canvas.ariaLabel = description;
  });
  void offerVirtualReality(renderer, navigation);
  return renderer;
}

function handleReport(report: WorkerReport, sound: SoundPanel, navigation: Navigation): void {
  if ("error" in report) {
    showNotice(tokenRejection ?? getErrorMessage(report.error));
  } else if ("status" in report) {
    refreshPage(report.sites, report.status, sound, navigation);
    sound.updateTracks(report.tracks, report.status.siteName);
  } else if ("trackMessage" in report) {
    sound.playMessage(report.trackMessage);
  } else {
    view.applyEvent(report.event, report.pollTimeMs, report.payloadSize);
    if (report.event.type === "stream_status") showCurrentClouds();
  }
}

function startViewer(navigation: Navigation, renderer: THREE.WebGLRenderer): void {
  const connection: Connection = new Connection({
    onReport: (report) => handleReport(report, sound, navigation),
    onTokenCheck: (rejection) => {
      tokenRejection = rejection;
      if (rejection) showNotice(rejection);
    },
    onInstant: (instant) => {
      const keptClouds = [...clouds.shownClouds].filter(([stream]) => view.keepsLastFrame(stream));
      showCurrentClouds(new Map([...keptClouds, ...instant.clouds]));
      decodeErrors = instant.errors;
    },
    onFailure: () => {
      view = new ViewState();
      clouds.showClouds(new Map());
      showNotice("Connecting");
    },
  });
  const sound = new SoundPanel((subscriptions) => connection.sendRequest({ subscriptions }));
  // A headset's browser may hide the page while it presents.
  const sendViewpoint = () =>
    connection.sendRequest({ viewpoint: document.hidden && !renderer.xr.isPresenting ? undefined : getViewpoint() });
  setInterval(sendViewpoint, VIEWPOINT_INTERVAL_MS);
  document.addEventListener("visibilitychange", sendViewpoint);
}

function setUpPanels(navigation: Navigation): void {
  const showDetails = (isShown: boolean) => {
    getElement("details").hidden = !isShown;
    getElement("show-details").ariaPressed = String(isShown);
    setParameters({ panels: isShown ? "details" : undefined });
  };
  showDetails(getParameter("panels") === "details");
  getElement("show-details").onclick = () => showDetails(getElement("details").hidden);
  getElement("dashboard-link").hidden = isGuestToken(loadToken());
  streamCountInput.oninput = () => (isStreamCountEdited = true);
  streamCountInput.onchange = () => setParameters({ streams: streamCountInput.value });
  getElement("wall").onclick = () => {
    navigation.holdPose();
    location.assign(formatAddress({ panels: "none" }));
  };
}

function setUpWallDisplay(): void {
  getElement("controls").hidden = true;
  if (!("wakeLock" in navigator)) return;
  // Hiding the page releases the lock.
  const requestWakeLock = () => void (document.hidden || navigator.wakeLock.request().catch(console.warn));
  requestWakeLock();
  document.addEventListener("visibilitychange", requestWakeLock);
}

// A link that differs only in "#token=" does not reload the page, whose stages are those of the previous token.
addEventListener("hashchange", () => location.reload());

try {
  streamCountInput.value = getParameter("streams") ?? streamCountInput.defaultValue;
  const navigation = new Navigation(camera, canvas, !isWallDisplay);
  if (isWallDisplay) setUpWallDisplay();
  else setUpPanels(navigation);
  startViewer(navigation, startRendering(navigation));
  if ("serviceWorker" in navigator) navigator.serviceWorker.register("service_worker.js").catch(console.warn);
} catch (error) {
  showNotice(getErrorMessage(error));
}
