// The viewer page: gives the rendering camera's pose to the viewer, and draws the instants that it returns.
import * as THREE from "three";
import type { Position, SiteLayout, ViewerStatus, Viewpoint } from "viewcast";
import { getElement, getErrorMessage, showNotice } from "../dom.js";
import { isDirectorToken, isGuestToken, keepTokenOnDevice, loadToken, readTicketClaims } from "../token.js";
import { describeExpiry, type Access } from "./access.js";
import { formatAddress, getParameter, setParameters } from "./address.js";
import { Connection } from "./connection.js";
import { DancerPositions } from "./dancer_positions.js";
import { DirectorPanel } from "./director_panel.js";
import { DirectorView } from "./director_view.js";
import { Headset } from "./headset.js";
import { Navigation } from "./navigation.js";
import {
  DelayedText,
  describeCoarseSite,
  describeEmptyLayout,
  describeMissingSite,
  describeUnknownStage,
  describeUnplacedSite,
  HIDDEN_CAUSE,
  POSE_REMEDY,
  type Notice,
} from "./notices.js";
import { publisher } from "./page_publisher.js";
import { renderPanel } from "./panel.js";
import { Picture } from "./picture.js";
import { RankingCone } from "./ranking_cone.js";
import { RecordPanel } from "./record_panel.js";
import { describeScene, isAnyDancerInView, isAnyTorsoInView, listSitesInView } from "./scene_description.js";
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
// A layout that is empty for longer is not merely on its way.
const LAYOUT_TIMEOUT_MS = 2000;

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
  readonly #dancers = new DancerPositions();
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
  /** Of the first status with an active gateway. */
  #connectionTimeMs: number | undefined;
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
    const token = loadToken();
    const isStudioPage = !isGuestToken(token) && !readTicketClaims(token);
    getElement("dashboard-link").hidden = !isStudioPage;
    getElement("takes-link").hidden = !isStudioPage && !isDirectorToken(token);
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
    const axis = new THREE.Vector3(0, 0, -1).applyQuaternion(orientation);
    const getAngleFromAxis = ([x, y, z]: Position) => new THREE.Vector3(x, y + 1, z).sub(position).angleTo(axis);
    return {
      position: position.toArray(),
      orientation: orientation.toArray(),
      maxStreamCount: streamCountInput.valueAsNumber,
      ...this.#cone.updateCone(
        this.#picture.camera,
        Math.max(width, height),
        this.#picture.renderer.xr.isPresenting,
        performance.now(),
        Math.max(0, ...this.#listAbandonedStages().map(getAngleFromAxis)),
      ),
    };
  }

  // Without positions, the ranker assumes a dancer at the centre of the stage. A view of the last positions must
  // include that centre, because only a ranked stream has a status.
  #listAbandonedStages(): Position[] {
    const frustum = this.#picture.getFrustum();
    return this.#shownSites
      .filter((site) => isAnyDancerInView(frustum, this.#dancers.listLostPositions(site)))
      .filter(({ stage }) => !isAnyTorsoInView(frustum, [stage]))
      .map(({ stage }) => stage);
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
    return listSitesInView(this.#picture.getFrustum(), this.#shownSites, (site) =>
      this.#dancers.listLastPositions(site),
    );
  }

  #showSites(): void {
    this.#shownSites = this.#knownSites.filter(({ name }) => !isSiteHidden(name));
    this.#stages.setLayout(this.#shownSites);
    for (const notice of [this.#notice, this.#coarseNotice]) notice.discardPausedProblem();
    // The camera moves outside the reflection.
    const sign = this.#picture.space.scale.x;
    const reflectPosition = ([x, y, z]: Position): Position => [sign * x, y, z];
    const reflectStage = (site: SiteLayout): SiteLayout => ({
      ...site,
      stage: reflectPosition(site.stage),
      cameras: site.cameras.map((camera) => ({ ...camera, position: reflectPosition(camera.position) })),
      stageYawRadians: sign * site.stageYawRadians,
    });
    this.#navigation.setLayout(this.#shownSites.map(reflectStage), isGuestToken(loadToken()) ? "" : this.#ownSiteName);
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
      const ownVoiceTrack = this.#directorPanel?.updateTracks(report.tracks, report.status.siteName);
      this.#sound.updateTracks(report.tracks, report.status, report.sites, ownVoiceTrack);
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
    // An edge has no dashboard.
    if (!status.hasGateways) getElement("dashboard-link").hidden = true;
    if (status.gateways.some(({ isActive }) => isActive)) this.#connectionTimeMs ??= performance.now();
    this.#dancers.updateLayout(layout);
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
    const soundNotices = this.#sound.isBlocked() ? [{ text: "No sound plays. Click or tap to start it." }] : [];
    const problem = this.#describePageProblem(layout, status);
    this.#notice.updateNotices([...(problem ? [{ text: problem }] : this.#listNotices(layout)), ...soundNotices]);
    const coarseTexts = this.#listSitesInView().flatMap((site) => describeCoarseSite(site, view) ?? []);
    if (!isWallDisplay) this.#coarseNotice.updateNotices(coarseTexts.map((text) => ({ text, isIntermittent: true })));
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

  /** A problem that leaves nothing to say about single studios. */
  #describePageProblem(layout: SiteLayout[], status: ViewerStatus): string | undefined {
    if (this.#picture.problem) return this.#picture.problem;
    if (status.isReplaced) return "This ticket was opened on another device or in another tab.";
    if (!status.gateways.some(({ isActive }) => isActive))
      return this.#describeRejection() ?? "This screen is not connected. Reconnecting.";
    if (layout.length > 0 || this.#knownSites.length > 0) return undefined;
    return performance.now() < (this.#connectionTimeMs ?? 0) + LAYOUT_TIMEOUT_MS ? "Connecting" : describeEmptyLayout();
  }

  #describeEmptyStage(layout: SiteLayout[]): string | undefined {
    const unknownName = this.#navigation.getUnknownStageName();
    if (unknownName) return describeUnknownStage(unknownName, layout);
    if (this.#knownSites.length === 0) return `No studio has camera poses yet. ${POSE_REMEDY}`;
    return this.#shownSites.length === 0 ? `Every studio is ${HIDDEN_CAUSE}` : undefined;
  }

  #listNotices(layout: SiteLayout[]): Notice[] {
    const [view, frustum, sitesInView] = [this.#view, this.#picture.getFrustum(), this.#listSitesInView()];
    const missingSiteNotices = sitesInView.flatMap((site) => {
      const isRankable = isAnyTorsoInView(frustum, this.#dancers.listRankedPositions(site));
      return describeMissingSite(site.name, layout, view, streamCountInput.valueAsNumber, isRankable) ?? [];
    });
    const texts = [
      describeExpiry(true) ?? [],
      this.#describeEmptyStage(layout) ?? [],
      sitesInView.flatMap((site) => describeUnplacedSite(site, this.#placedImages) ?? []),
      this.#describeStreamCountChange(),
      [...this.#decodeErrors]
        .filter(([stream]) => view.getStreamStates().has(stream) && view.getRefusalReason(stream) === undefined)
        .slice(0, 1)
        .map(([stream, error]) => `Camera ${stream} cannot be shown: ${getErrorMessage(error)}`),
    ];
    return [...missingSiteNotices, ...texts.flat().map((text) => ({ text }))];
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
