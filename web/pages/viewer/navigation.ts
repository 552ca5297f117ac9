// Moves the viewpoint: a tour around the stages until the user takes over, flights to a stage, orbit controls and
// keys. The address holds the chosen stage or pose.
import * as THREE from "three";
import { OrbitControls } from "three/addons/controls/OrbitControls.js";
import type { Position, SiteLayout } from "viewcast";
import { createElement, getElement } from "../dom.js";
import { getParameter, setParameters } from "./address.js";
import { applyKey, formatPose, ORBIT_LIMITS, parsePose, reflectPose, type Pose } from "./pose.js";

const TOUR_RADIANS_PER_SECOND = 0.05;
const FLIGHT_TIME_CONSTANT_SECONDS = 0.3;
const TOUR_START_RADIANS = -Math.PI / 2;
const TOUR_STOP_SECONDS = 10;
const MIN_RING_STAGE_COUNT = 5;
const CLOSE_UP_DISTANCE = 4;
// A dancer reaches this far from the centre of a stage.
const DANCE_RADIUS = 2.3;
// A camera that is over 60 degrees from the line of sight shows its dancer as a thin shell. export_video.cpp agrees.
const MIN_CAMERA_COSINE = 0.49;
const MIN_DIRECTION_LENGTH = 0.1;
const DAMPING_TIME_CONSTANT_SECONDS = 0.15;
const MIN_EYE_HEIGHT = 0.2;
// Safari rejects more than 100 changes of the address in 30 s.
const ADDRESS_INTERVAL_MS = 400;

export class Navigation {
  readonly #controls: OrbitControls;
  readonly #center = new THREE.Vector3();
  #radius = 0;
  #isRing = false;
  #tourAngle = TOUR_START_RADIANS;
  #tourSeconds = 0;
  #sites: SiteLayout[] = [];
  /** Undefined while the user drags, and afterwards. */
  #destination: "tour" | { siteName: string } | Pose | undefined;
  /** While it is set, the camera follows it instead of going to the destination. It is in the shared space. */
  leaderPose: Pose | undefined;
  #isFirstPose = true;
  /** The camera and the stages are then reflected in the plane x = 0. A pose in the address never is. */
  #isMirrored = false;

  /** Throws a RangeError if the address has an invalid pose. */
  constructor(
    private readonly camera: THREE.PerspectiveCamera,
    inputElement: HTMLElement,
    private readonly acceptsInput: boolean,
  ) {
    const [poseText, siteName] = [getParameter("view"), getParameter("stage")];
    this.#destination = poseText ? parsePose(poseText) : siteName ? { siteName } : "tour";
    camera.position.set(0, 2, 4);
    this.#controls = new OrbitControls(camera, inputElement);
    Object.assign(this.#controls, {
      enabled: acceptsInput,
      enableDamping: true,
      screenSpacePanning: false,
      ...ORBIT_LIMITS,
    });
    if (!acceptsInput) return;
    getElement("help").hidden = false;
    this.#controls.addEventListener("start", () => this.#steerTo(undefined));
    addEventListener("keydown", (event) => this.#handleKey(event));
    setInterval(() => {
      this.#saveAddress();
      this.#markDestination();
    }, ADDRESS_INTERVAL_MS);
  }

  /** The name of the chosen stage, if no site has it. */
  getUnknownStageName(): string | undefined {
    const siteName = this.#getStageName();
    return siteName && !this.#findSite(siteName) ? siteName : undefined;
  }

  /** The present pose, in the shared space. */
  getPose(): Pose {
    return this.#mirrorPose({ position: this.camera.position.clone(), target: this.#controls.target.clone() });
  }

  /** Of the stage that is nearest to `point`, which is in the shared space. */
  getFloorHeight(point: THREE.Vector3): number {
    const { position } = this.#mirrorPose({ position: point, target: point });
    const stages = this.#sites.map(({ stage }) => new THREE.Vector3(...stage));
    return stages.sort((left, right) => left.distanceTo(position) - right.distanceTo(position))[0]?.y ?? 0;
  }

  /** Ends the tour or a drag at the present pose, to which `advance` returns from then on. */
  holdPose(): void {
    if (this.#destination === "tour" || !this.#destination) this.#destination = this.#getSteeredPose();
    this.#saveAddress();
  }

  /** Keeps what the picture shows. `setLayout` must follow. */
  setMirror(isMirrored: boolean): void {
    if (isMirrored === this.#isMirrored) return;
    this.#isMirrored = isMirrored;
    this.#tourAngle = Math.PI - this.#tourAngle;
    if (typeof this.#destination === "object" && "position" in this.#destination)
      this.#destination = reflectPose(this.#destination);
    this.camera.position.x *= -1;
    this.#controls.target.x *= -1;
  }

  setLayout(sites: SiteLayout[], ownSiteName = ""): void {
    const wasRing = this.#isRing;
    this.#sites = sites;
    const stages = sites.map((site) => new THREE.Vector3(...site.stage));
    new THREE.Box3().setFromPoints(stages).getCenter(this.#center);
    this.#radius = Math.max(0, ...stages.map((stage) => stage.distanceTo(this.#center)));
    this.#isRing = sites.length >= MIN_RING_STAGE_COUNT;
    // The tour of a ring starts toward the first stage.
    const toFirstStage = stages[0]?.clone().sub(this.#center);
    if (toFirstStage && this.#isRing && !wasRing) this.#tourAngle = Math.atan2(toFirstStage.z, toFirstStage.x);
    getElement("sites").replaceChildren(
      this.#createButton("Tour", "tour"),
      ...sites.map((site) => this.#createButton(site.name, { siteName: site.name }, site.name === ownSiteName)),
    );
    this.#markDestination();
  }

  advance(elapsedSeconds: number): void {
    this.#tourAngle += TOUR_RADIANS_PER_SECOND * elapsedSeconds;
    if (this.#sites.length > 0) this.#tourSeconds += elapsedSeconds;
    const destination = this.leaderPose ? this.#mirrorPose(this.leaderPose) : this.#getDestinationPose();
    if (destination) {
      const isStageAbsent = !this.leaderPose && this.getUnknownStageName() !== undefined;
      const blend =
        this.#isFirstPose || isStageAbsent ? 1 : 1 - Math.exp(-elapsedSeconds / FLIGHT_TIME_CONSTANT_SECONDS);
      this.#isFirstPose = isStageAbsent;
      this.camera.position.lerp(destination.position, blend);
      this.#controls.target.lerp(destination.target, blend);
    }
    // OrbitControls damps by the frame, so with slow rendering a drag would go on for seconds.
    this.#controls.dampingFactor = 1 - Math.exp(-elapsedSeconds / DAMPING_TIME_CONSTANT_SECONDS);
    this.#controls.update();
    this.#clampToFloor(this.camera.position);
    this.camera.lookAt(this.#controls.target);
  }

  #mirrorPose(pose: Pose): Pose {
    return this.#isMirrored ? reflectPose(pose) : pose;
  }

  #clampToFloor(position: THREE.Vector3): void {
    position.y = Math.max(position.y, Math.min(0, ...this.#sites.map(({ stage }) => stage[1])) + MIN_EYE_HEIGHT);
  }

  #findSite(siteName: string): SiteLayout | undefined {
    return this.#sites.find(({ name }) => name.toLowerCase() === siteName.toLowerCase());
  }

  #getStageName(): string | undefined {
    return typeof this.#destination === "object" && "siteName" in this.#destination
      ? this.#destination.siteName
      : undefined;
  }

  #getDestinationPose(): Pose | undefined {
    if (this.#destination === "tour") return this.#getTourPose();
    if (!this.#destination || "position" in this.#destination) return this.#destination;
    const site = this.#findSite(this.#destination.siteName);
    if (site) return this.#getCloseUpPose(site);
    if (this.acceptsInput) return this.#getOverviewPose(TOUR_START_RADIANS);
    // A wall display must not pass off another studio's dancer as the absent one's, so it faces away from all stages.
    const direction = new THREE.Vector3(0, 0, -1);
    const floorPoint = this.#center.clone().addScaledVector(direction, this.#radius + 3 * CLOSE_UP_DISTANCE);
    return this.#getPoseFacing(floorPoint, direction, CLOSE_UP_DISTANCE);
  }

  // The pose to which keys are taking the camera, or else its present one.
  #getSteeredPose(): Pose {
    if (typeof this.#destination === "object" && "position" in this.#destination) return this.#destination;
    return { position: this.camera.position.clone(), target: this.#controls.target.clone() };
  }

  #handleKey(event: KeyboardEvent): void {
    const isForSlider = event.target === getElement("stream-count") && event.key.startsWith("Arrow");
    if (event.ctrlKey || event.metaKey || event.altKey || isForSlider) return;
    if (event.target instanceof HTMLSelectElement) return;
    const pose = applyKey(this.#getSteeredPose(), event.key);
    if (!pose) return;
    event.preventDefault();
    this.#clampToFloor(pose.position);
    this.#steerTo(pose);
  }

  #steerTo(pose: Pose | undefined): void {
    this.#destination = pose;
    getElement("help").hidden = true;
  }

  #saveAddress(): void {
    const stage = this.#getStageName();
    const pose = this.#mirrorPose(this.#getSteeredPose());
    setParameters({
      stage,
      view: stage || this.#destination === "tour" ? undefined : formatPose(pose),
    });
  }

  #createButton(label: string, destination: "tour" | { siteName: string }, isOwnSite = false): HTMLElement {
    const button = createElement("button", isOwnSite ? { class: "own-site", title: "Your studio" } : {}, label);
    button.onclick = () => {
      this.#destination = destination;
      this.#markDestination();
    };
    return button;
  }

  #markDestination(): void {
    const site = this.#findSite(this.#getStageName() ?? "");
    const states = [this.#destination === "tour", ...this.#sites.map((other) => other === site)];
    for (const [index, button] of [...getElement("sites").children].entries())
      button.ariaPressed = String(states[index]);
  }

  // An upright picture of stages that lie apart would have tiny dancers, so there the tour visits one after another.
  #getTourPose(): Pose {
    const site = this.#sites[Math.floor(this.#tourSeconds / TOUR_STOP_SECONDS) % this.#sites.length];
    const visitsStages = this.camera.aspect < 1 && this.#radius > DANCE_RADIUS;
    return site && visitsStages ? this.#getCloseUpPose(site) : this.#getOverviewPose(this.#tourAngle);
  }

  // Shows a few stages from outside. In a ring it looks outward across the centre, from where the neighbouring stages
  // are about equally far.
  #getOverviewPose(angleRadians: number): Pose {
    const direction = new THREE.Vector3(Math.cos(angleRadians), 0, Math.sin(angleRadians));
    if (!this.#isRing)
      return this.#getPoseFacing(this.#center, direction, this.#getCloseUpDistance() + 1.45 * this.#radius);
    return this.#getPoseFacing(
      this.#center.clone().addScaledVector(direction, this.#radius),
      direction,
      Math.max(1.45 * this.#radius, 4),
    );
  }

  // It looks outward from the origin, or from the nearest side that a camera films. It depends on no other site, so a
  // wall keeps its view when sites join.
  #getCloseUpPose(site: SiteLayout): Pose {
    const stage = new THREE.Vector3(...site.stage);
    const toStage = (position: Position) =>
      stage
        .clone()
        .sub(new THREE.Vector3(...position))
        .setY(0);
    const outward = toStage([0, 0, 0]);
    if (outward.length() < MIN_DIRECTION_LENGTH) outward.set(0, 0, -1);
    outward.normalize();
    const [nearest = outward] = site.cameras
      .map(({ position }) => toStage(position))
      .filter((direction) => direction.length() >= MIN_DIRECTION_LENGTH)
      .map((direction) => direction.normalize())
      .sort((left, right) => right.dot(outward) - left.dot(outward));
    const direction = nearest.dot(outward) >= MIN_CAMERA_COSINE ? outward : nearest;
    return this.#getPoseFacing(stage, direction, this.#getCloseUpDistance());
  }

  // An upright phone's picture is narrow, so it steps back until the stage's width fits.
  #getCloseUpDistance(): number {
    return Math.max(CLOSE_UP_DISTANCE, DANCE_RADIUS * this.camera.projectionMatrix.elements[0]);
  }

  #getPoseFacing(floorPoint: THREE.Vector3, direction: THREE.Vector3, distance: number): Pose {
    return {
      position: floorPoint
        .clone()
        .addScaledVector(direction, -distance)
        .setY(floorPoint.y + 1.3 + 0.2 * distance),
      target: floorPoint.clone().setY(floorPoint.y + 1.15),
    };
  }
}
