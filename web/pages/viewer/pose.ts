// A viewpoint of the page: its form in the address, and what a key does to it.
import * as THREE from "three";

export interface Pose {
  position: THREE.Vector3;
  target: THREE.Vector3;
}

export const ORBIT_LIMITS = { minPolarAngle: 0.05, maxPolarAngle: 1.7, minDistance: 0.5, maxDistance: 60 };

const STEP_RADIANS = 0.1;
const STEP_METRES = 0.25;
const ZOOM_FACTOR = 1.1;
const KEY_STEPS: Record<string, { theta?: number; phi?: number; scale?: number; x?: number; z?: number }> = {
  arrowleft: { theta: -STEP_RADIANS },
  arrowright: { theta: STEP_RADIANS },
  arrowup: { phi: -STEP_RADIANS },
  arrowdown: { phi: STEP_RADIANS },
  "+": { scale: 1 / ZOOM_FACTOR },
  "=": { scale: 1 / ZOOM_FACTOR },
  "-": { scale: ZOOM_FACTOR },
  w: { z: -STEP_METRES },
  s: { z: STEP_METRES },
  a: { x: -STEP_METRES },
  d: { x: STEP_METRES },
};

/** Returns undefined for a key without a function. */
export function applyKey({ position, target }: Pose, key: string): Pose | undefined {
  const step = KEY_STEPS[key.toLowerCase()];
  if (!step) return undefined;
  const { theta = 0, phi = 0, scale = 1, x = 0, z = 0 } = step;
  const offset = new THREE.Spherical().setFromVector3(position.clone().sub(target));
  offset.set(
    THREE.MathUtils.clamp(offset.radius * scale, ORBIT_LIMITS.minDistance, ORBIT_LIMITS.maxDistance),
    THREE.MathUtils.clamp(offset.phi + phi, ORBIT_LIMITS.minPolarAngle, ORBIT_LIMITS.maxPolarAngle),
    offset.theta + theta,
  );
  const movedTarget = new THREE.Vector3(x, 0, z).applyAxisAngle(THREE.Object3D.DEFAULT_UP, offset.theta).add(target);
  return { position: new THREE.Vector3().setFromSpherical(offset).add(movedTarget), target: movedTarget };
}

/** In the plane x = 0. */
export function reflectPose({ position, target }: Pose): Pose {
  return { position: position.clone().setX(-position.x), target: target.clone().setX(-target.x) };
}

export function formatPose({ position, target }: Pose): string {
  return [...position, ...target].map((value) => Number(value.toFixed(2))).join();
}

/** Throws a RangeError. */
export function parsePose(text: string): Pose {
  const values = text.split(",").map(parseFloat);
  if (values.length !== 6 || !values.every(Number.isFinite)) {
    throw new RangeError(`view is "${text}", expected 6 numbers: x,y,z of the eye and of the point that it looks at`);
  }
  return { position: new THREE.Vector3().fromArray(values), target: new THREE.Vector3().fromArray(values, 3) };
}
