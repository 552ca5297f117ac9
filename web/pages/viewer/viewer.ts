// The viewer page: gives the rendering camera's pose to the viewer, and draws the instants that it returns.
import type { SiteLayout, ViewerStatus, Viewpoint } from "viewcast";
import { getElement, getErrorMessage, showNotice } from "../dom.js";
import { isGuestToken, keepTokenOnDevice, loadToken } from "../token.js";
import { describeExpiry, type Access } from "./access.js";
import { formatAddress, getParameter, setParameters } from "./address.js";
import { Connection } from "./connection.js";
import { DirectorPanel } from "./director_panel.js";
import { DirectorView } from "./director_view.js";
import { Headset } from "./headset.js";
import { Navigation } from "./navigation.js";
import {
  DelayedText,
  describeCoarseSite,
  describeMissingSite,
  describeUnknownStage,
  describeUnplacedSite,
  POSE_REMEDY,
} from "./notices.js";
import { publisher } from "./page_publisher.js";
import { renderPanel } from "./panel.js";
import { Picture } from "./picture.js";
import { RankingCone } from "./ranking_cone.js";
import { RecordPanel } from "./record_panel.js";
import { describeScene, listSitesInView } from "./scene_description.js";
import { getSiteName, MAX_FAILOVER_MS, ShownImages } from "./shown_images.js";
import { SoundPanel } from "./sound_panel.js";
import { StageLayer } from "./stages.js";
import { isSiteHidden, listHiddenSites, renderStudioFilter } from "./studio_filter.js";
import { SurfaceLayer, type PlacedImage } from "./surface_layer.js";
import { ViewState } from "./view_state.js";
import type { WorkerReport } from "./viewer_worker.js";

const VIEWPOINT_INTERVAL_MS = 1000 / 30;
// Includes the wait for a periodic key frame.
const MAX_LAYER_JOIN_MS = 3000;

const isWallDisplay = getParameter("panels") === "none";
const followsDirector = isWallDisplay && getParameter("follow") !== "off";
const streamCountInput = getElement("stream-count") as HTMLInputElement;

function setUpWallDisplay(): void {
  getElement("controls").hidden = true;
  keepTokenOnDevice();
  if (!("wakeLock" in navigator)) return;
  // Hiding the page releases the lock.
  const requestWakeLock = () => void (document.hidden || navigator.wakeLock.request().catch(console.warn));
  requestWakeLock();
  document.addEventListener("visibilitychange", requestWakeLock);
}

class ViewerPage {
  readonly #picture = new Picture();
  readonly #navigation = new Navigation(this.#picture.camera, getElement("picture"), !isWallDisplay);
  readonly #headset = new Headset(this.#picture, () => this.#navigation.holdPose());
  readonly #stages = new StageLayer(!isWallDisplay);
  readonly #surfaces = new SurfaceLayer();
  readonly #images = new ShownImages();
  readonly #cone = new RankingCone();
  readonly #notice = new DelayedText("notice", MAX_FAILOVER_MS);
  readonly #coarseNotice = new DelayedText("coarse-notice", MAX_LAYER_JOIN_MS);
  readonly #directorView = new DirectorView();
  readonly #directorPanel = isWallDisplay
    ? undefined
    : new DirectorPanel(this.#picture, this.#navigation, this.#directorView);
  readonly #record = new RecordPanel();
  readonly #sound = new SoundPanel((request) =>
    this.#connection.sendRequest(
      "subscriptions" in request
        ? { subscriptions: [...request.subscriptions, ...this.#directorView.trackNames, ...this.#record.trackNames] }
        : request,
    ),
  );
  readonly #connection: Connection;
  #access: Access = { state: "accepted" };
  #isStreamCountEdited = false;
  #view = new ViewState();
  #decodeErrors = new Map<string, unknown>();
  #ownSiteName = "";
  // A site that has left keeps its stage, so that the viewpoint does not move.
  #knownSites: SiteLayout[] = [];
  #shownSites: SiteLayout[] = [];
  #placedImages = new Map<string, PlacedImage>();

  constructor() {
    this.#picture.space.add(this.#stages, this.#surfaces, this.#directorView);
    this.#picture.onAdvance = (elapsedSeconds) => this.#navigation.advance(elapsedSeconds);
    this.#picture.onRender = () => {
      this.#surfaces.detail = this.#picture.throttle.detail;
      const canvas = this.#picture.renderer.domElement;
      const description = describeScene(this.#listSitesInView(), new Set(this.#placedImages.keys()));
      if (canvas.ariaLabel !== description) canvas.ariaLabel = description;
    };
    if (!isWallDisplay) this.#setUpPanels();
    this.#setMirror(getParameter("mirror") === "on");
    this.#connection = new Connection({
      onReport: (report) => this.#handleReport(report),
      onAccessCheck: (access) => {
        this.#access = access;
        if (access.state === "rejected") showNotice(access.text);
      },
      onInstant: ({ images, errors }) => {
        this.#images.addInstant(images, this.#view, performance.now());
        const keptErrors = [...this.#decodeErrors].filter(
          ([stream]) => !images.has(stream) && this.#view.keepsLastFrame(stream),
        );
        this.#decodeErrors = new Map([...keptErrors, ...errors]);
        this.#showImages();
      },
      onFailure: () => {
        this.#view = new ViewState();
        this.#images.removeAll();
        this.#showImages();
        showNotice("Connecting");
      },
    });
    setInterval(() => {
      const leaderPose = this.#directorView.updateState();
      if (followsDirector) this.#navigation.leaderPose = leaderPose;
      this.#sendViewpoint();
    }, VIEWPOINT_INTERVAL_MS);
    document.addEventListener("visibilitychange", () => this.#sendViewpoint());
  }

  #setUpPanels(): void {
    const showDetails = (isShown: boolean) => {
      getElement("details").hidden = !isShown;
      getElement("show-details").ariaPressed = String(isShown);
      setParameters({ panels: isShown ? "details" : undefined });
    };
    showDetails(getParameter("panels") === "details");
    getElement("show-details").onclick = () => showDetails(getElement("details").hidden);
    getElement("mirror").onclick = () => this.#setMirror(getParameter("mirror") !== "on");
    for (const id of ["takes-link", "dashboard-link"]) getElement(id).hidden = isGuestToken(loadToken());
    streamCountInput.oninput = () => (this.#isStreamCountEdited = true);
    streamCountInput.onchange = () => setParameters({ streams: streamCountInput.value });
    const isIndependent = getParameter("sync_scope") === "independent";
    getElement("independent-playout").ariaPressed = String(isIndependent);
    getElement("independent-playout").onclick = () => {
      this.#navigation.holdPose();
      location.assign(formatAddress({ sync_scope: isIndependent ? undefined : "independent" }));
    };
    getElement("wall").onclick = () => {
      this.#navigation.holdPose();
      location.assign(formatAddress({ panels: "none" }));
    };
  }

  #setMirror(isMirrored: boolean): void {
    getElement("mirror").ariaPressed = String(isMirrored);
    setParameters({ mirror: isMirrored ? "on" : undefined });
    this.#picture.space.scale.x = isMirrored ? -1 : 1;
    this.#navigation.setMirror(isMirrored);
    this.#showSites();
  }

  #getViewpoint(): Viewpoint {
    const { position, orientation } = this.#picture.getEyePose();
    const { width, height } = this.#picture.renderer.domElement;
    return {
      position: position.toArray(),
      orientation: orientation.toArray(),
      maxStreamCount: streamCountInput.valueAsNumber,
      ...this.#cone.updateCone(
        this.#picture.camera,
        Math.max(width, height),
        this.#picture.renderer.xr.isPresenting,
        performance.now(),
      ),
    };
  }

  #sendViewpoint(): void {
    // A headset's browser may hide the page while it presents.
    const isHidden = document.hidden && !this.#picture.renderer.xr.isPresenting;
    this.#connection.sendRequest({
      viewpoint: isHidden ? undefined : this.#getViewpoint(),
      hiddenSiteNames: listHiddenSites(),
    });
  }

  #listSitesInView(): SiteLayout[] {
    return listSitesInView(this.#picture.getFrustum(), this.#shownSites);
  }

  #showSites(): void {
    this.#shownSites = this.#knownSites.filter(({ name }) => !isSiteHidden(name));
    this.#stages.setLayout(this.#shownSites);
    // The camera moves outside the reflection.
    const sign = this.#picture.space.scale.x;
    const reflectStage = (site: SiteLayout): SiteLayout => ({
      ...site,
      stage: [sign * site.stage[0], site.stage[1], site.stage[2]],
      stageYawRadians: sign * site.stageYawRadians,
    });
    this.#navigation.setLayout(this.#shownSites.map(reflectStage));
    this.#headset.setLayout(this.#knownSites.map(reflectStage), this.#ownSiteName);
    this.#showImages();
  }

  #showImages(): void {
    this.#images.removeExpired(this.#view, performance.now());
    this.#placedImages = new Map();
    for (const [stream, image] of this.#images.getImages()) {
      const site = this.#shownSites.find(({ name }) => name === getSiteName(stream));
      if (site) this.#placedImages.set(stream, { image, site });
    }
    this.#surfaces.showImages([...this.#placedImages.values()]);
  }

  #handleReport(report: WorkerReport): void {
    if ("error" in report) {
      const isUnreachable = this.#access.state === "unreachable";
      const unreachableText = "Still trying to connect. No gateway answered: the studio or this network may be down.";
      showNotice(this.#describeRejection() ?? (isUnreachable ? unreachableText : getErrorMessage(report.error)));
    } else if ("status" in report) {
      this.#refreshPage(report.sites, report.status);
      if (!isWallDisplay) publisher.updateStatus(report.status);
      this.#directorView.updateTracks(report.tracks);
      this.#record.updateTracks(report.tracks);
      const tracks = this.#directorPanel?.updateTracks(report.tracks, report.status.siteName) ?? report.tracks;
      this.#sound.updateTracks(tracks, report.status, report.sites);
    } else if ("trackMessage" in report) {
      this.#sound.playMessage(report.trackMessage);
      this.#directorView.receiveMessage(report.trackMessage);
      this.#record.receiveMessage(report.trackMessage);
    } else {
      this.#view.applyEvent(report.event, report.pollTimeMs, report.payloadSize, report.timeline);
      if (report.event.type === "stream_status") this.#showImages();
    }
  }

  #refreshPage(layout: SiteLayout[], status: ViewerStatus): void {
    const view = this.#view;
    this.#ownSiteName = status.siteName;
    getElement("watch-here").hidden = !status.isReplaced;
    const sitesByName = new Map(
      [...this.#knownSites, ...layout].map((site) => [site.name, { ...site, dancerPositions: [] }]),
    );
    const sites = [...sitesByName.values()].filter((site) => site.cameras.length > 0);
    if (JSON.stringify(sites) !== JSON.stringify(this.#knownSites)) {
      this.#knownSites = sites;
      this.#showSites();
    }
    this.#stages.showStates(view);
    if (view.getRates().instantsPerSecond === 0) this.#images.removeAll();
    this.#showImages();
    if (!getElement("details").hidden) {
      renderPanel(
        view,
        status,
        [...this.#placedImages.values()].reduce((sum, { image }) => sum + image.pointCount, 0),
      );
      renderStudioFilter(
        sites.map(({ name }) => name),
        () => this.#showSites(),
      );
    }
    const soundText = this.#sound.isBlocked() ? " No sound plays. Click or tap to start it." : "";
    this.#notice.updateText((this.#describeProblems(layout, status) + soundText).trim());
    const coarseTexts = this.#listSitesInView().flatMap((site) => describeCoarseSite(site, view) ?? []);
    if (!isWallDisplay) this.#coarseNotice.updateText(coarseTexts.join(" "));
  }

  #describeRejection(): string | undefined {
    return this.#access.state === "rejected" ? this.#access.text : describeExpiry(false);
  }

  #describeStreamCountChange(): string[] {
    const { min, max, value } = streamCountInput;
    const parameter = getParameter("streams") ?? value;
    if (Number(parameter) === Number(value) || this.#isStreamCountEdited) return [];
    return [`"streams=${parameter}" is not a whole number from ${min} to ${max}, so this view has ${value}.`];
  }

  #describeProblems(layout: SiteLayout[], status: ViewerStatus): string {
    const view = this.#view;
    if (this.#picture.problem) return this.#picture.problem;
    if (status.isReplaced) return "This ticket was opened on another device or in another tab.";
    if (!status.gateways.some(({ isActive }) => isActive))
      return this.#describeRejection() ?? "This screen is not connected. Reconnecting.";
    if (layout.length === 0) return "Connecting";
    const unknownName = this.#navigation.getUnknownStageName();
    const sitesInView = this.#listSitesInView();
    return [
      describeExpiry(true) ?? [],
      this.#knownSites.length === 0 && !unknownName ? `No studio has camera poses yet. ${POSE_REMEDY}` : [],
      unknownName ? describeUnknownStage(unknownName, layout) : [],
      sitesInView.flatMap(({ name }) => describeMissingSite(name, layout, view, streamCountInput.valueAsNumber) ?? []),
      sitesInView.flatMap((site) => describeUnplacedSite(site, this.#placedImages) ?? []),
      this.#describeStreamCountChange(),
      [...this.#decodeErrors]
        .filter(([stream]) => view.getStreamStates().has(stream) && view.getRefusalReason(stream) === undefined)
        .slice(0, 1)
        .map(([stream, error]) => `Camera ${stream} cannot be shown: ${getErrorMessage(error)}`),
    ]
      .flat()
      .join(" ");
  }
}

// A link that differs only in "#token=" does not reload the page, whose stages are those of the previous token.
addEventListener("hashchange", () => location.reload());
getElement("watch-here").onclick = () => location.reload();

try {
  streamCountInput.value = getParameter("streams") ?? streamCountInput.defaultValue;
  if (isWallDisplay) setUpWallDisplay();
  new ViewerPage();
} catch (error) {
  showNotice(getErrorMessage(error));
}
