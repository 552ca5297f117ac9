// What the picture holds: for notices, and for the canvas's text alternative.
import * as THREE from "three";
import type { Position, SiteLayout } from "viewcast";

// A dancer's reach and her torso, in metres from her position on the floor.
const DANCER_BOUNDS = new THREE.Box3(new THREE.Vector3(-0.5, 0, -0.5), new THREE.Vector3(0.5, 2, 0.5));
const TORSO_BOUNDS = new THREE.Box3(new THREE.Vector3(0, 0.8, 0), new THREE.Vector3(0, 1.4, 0));

function isAnyBoxInView(frustum: THREE.Frustum, bounds: THREE.Box3, positions: Position[]): boolean {
  return positions.some((position) => frustum.intersectsBox(bounds.clone().translate(new THREE.Vector3(...position))));
}

export function isAnyDancerInView(frustum: THREE.Frustum, positions: Position[]): boolean {
  return isAnyBoxInView(frustum, DANCER_BOUNDS, positions);
}

/** A dancer whose reach alone is in view may lie outside the picture, and then gets no rank. */
export function isAnyTorsoInView(frustum: THREE.Frustum, positions: Position[]): boolean {
  return isAnyBoxInView(frustum, TORSO_BOUNDS, positions);
}

/** A site is in view with the centre of its stage, or with one of its dancers. */
export function listSitesInView(
  frustum: THREE.Frustum,
  sites: SiteLayout[],
  listDancers = (site: SiteLayout) => site.dancerPositions,
): SiteLayout[] {
  return sites.filter((site) => isAnyDancerInView(frustum, [site.stage, ...listDancers(site)]));
}

export function describeScene(sitesInView: SiteLayout[], shownStreams: Set<string>): string {
  const names = sitesInView.map(({ name, cameras }) =>
    cameras.some(({ stream }) => shownStreams.has(stream)) ? name : `${name} (empty)`,
  );
  return `Stages in view: ${names.join(", ") || "none"}`;
}
