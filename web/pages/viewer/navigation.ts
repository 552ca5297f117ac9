// Moves the viewpoint: a tour around the stages until the user takes over, flights to a stage, and orbit controls.
import * as THREE from "three";
import { OrbitControls } from "three/addons/controls/OrbitControls.js";
import type { SiteLayout } from "viewcast";
import { createElement, getElement } from "../dom.js";

const TOUR_RADIANS_PER_SECOND = 0.05;
const FLIGHT_TIME_CONSTANT_SECONDS = 0.3;
const MIN_RING_STAGE_COUNT = 5;
const CLOSE_UP_DISTANCE = 4;

interface Pose {
  position: THREE.Vector3;
  target: THREE.Vector3;
}

export class Navigation {
  readonly #controls: OrbitControls;
  readonly #center = new THREE.Vector3();
  #radius = 0;
  #isRing = false;
  #tourAngle = -Math.PI / 2;
  /** Undefined while the user steers. */
  #getDestination: (() => Pose) | undefined = () => this.#getTourPose();

  constructor(
    private readonly camera: THREE.PerspectiveCamera,
    canvas: HTMLElement,
  ) {
    camera.position.set(0, 2, 4);
    this.#controls = new OrbitControls(camera, canvas);
    Object.assign(this.#controls, {
      enableDamping: true,
      screenSpacePanning: false,
      maxPolarAngle: 1.7,
      maxDistance: 60,
    });
    this.#controls.addEventListener("start", () => (this.#getDestination = undefined));
  }

  setLayout(sites: SiteLayout[]): void {
    const stages = sites.map((site) => new THREE.Vector3(...site.stage));
    new THREE.Box3().setFromPoints(stages).getCenter(this.#center);
    this.#radius = Math.max(0, ...stages.map((stage) => stage.distanceTo(this.#center)));
    this.#isRing = sites.length >= MIN_RING_STAGE_COUNT;
    // The tour of a ring starts toward the first stage.
    const toFirstStage = stages[0]?.clone().sub(this.#center);
    if (toFirstStage && this.#isRing) this.#tourAngle = Math.atan2(toFirstStage.z, toFirstStage.x);
    getElement("sites").replaceChildren(
      this.#createButton("Tour", () => this.#getTourPose()),
      ...sites.map((site) => this.#createButton(site.name, () => this.#getCloseUpPose(site))),
    );
  }

  advance(elapsedSeconds: number): void {
    this.#tourAngle += TOUR_RADIANS_PER_SECOND * elapsedSeconds;
    const destination = this.#getDestination?.();
    if (destination) {
      const blend = 1 - Math.exp(-elapsedSeconds / FLIGHT_TIME_CONSTANT_SECONDS);
      this.camera.position.lerp(destination.position, blend);
      this.#controls.target.lerp(destination.target, blend);
    }
    this.#controls.update();
  }

  #createButton(label: string, getDestination: () => Pose): HTMLElement {
    const button = createElement("button", {}, label);
    button.onclick = () => (this.#getDestination = getDestination);
    return button;
  }

  // Circles a few stages from outside. In a ring it looks outward across the centre, from where the neighbouring stages
  // are about equally far.
  #getTourPose(): Pose {
    const direction = new THREE.Vector3(Math.cos(this.#tourAngle), 0, Math.sin(this.#tourAngle));
    if (!this.#isRing) return this.#getPoseFacing(this.#center, direction, CLOSE_UP_DISTANCE + 1.45 * this.#radius);
    return this.#getPoseFacing(
      this.#center.clone().addScaledVector(direction, this.#radius),
      direction,
      Math.max(1.45 * this.#radius, 4),
    );
  }

  #getCloseUpPose(site: SiteLayout): Pose {
    const stage = new THREE.Vector3(...site.stage);
    const direction = stage.clone().sub(this.#center).setY(0);
    return this.#getPoseFacing(
      stage,
      direction.length() < 0.1 ? new THREE.Vector3(0, 0, -1) : direction.normalize(),
      CLOSE_UP_DISTANCE,
    );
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
