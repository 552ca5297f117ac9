// What the picture holds: for notices, and for the canvas's text alternative.
import * as THREE from "three";
import type { SiteLayout } from "viewcast";

// A dancer at the centre of a stage, in metres from that centre.
const DANCER_BOUNDS = new THREE.Box3(new THREE.Vector3(-0.5, 0, -0.5), new THREE.Vector3(0.5, 2, 0.5));

export function listSitesInView(frustum: THREE.Frustum, sites: SiteLayout[]): SiteLayout[] {
  return sites.filter(({ stage: [x, y, z] }) =>
    frustum.intersectsBox(DANCER_BOUNDS.clone().translate(new THREE.Vector3(x, y, z))),
  );
}

export function describeScene(sitesInView: SiteLayout[], shownStreams: Set<string>): string {
  const names = sitesInView.map(({ name, cameras }) =>
    cameras.some(({ stream }) => shownStreams.has(stream)) ? name : `${name} (empty)`,
  );
  return `Stages in view: ${names.join(", ") || "none"}`;
}
