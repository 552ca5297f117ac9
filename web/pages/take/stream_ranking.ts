// Which of a take's streams to decode first. All are at hand, so only the time for decoding limits them.
import * as THREE from "three";
import type { SiteLayout } from "viewcast";
import { getSiteName } from "../viewer/shown_images.js";

/**
 * Takes turns among the sites in view, and then among the others, whose dancers may have left their stage. Within a
 * site, a camera ranks higher the nearer it is to the line of sight. One without a pose counts as looking from the side.
 */
export function rankStreams(
  streams: string[],
  sites: SiteLayout[],
  sitesInView: SiteLayout[],
  eye: THREE.Vector3,
): string[] {
  const entries = sites.flatMap((site) => {
    const getDirection = (position: THREE.Vector3) => position.sub(new THREE.Vector3(...site.stage)).normalize();
    const getCosine = (stream: string) => {
      const camera = site.cameras.find((other) => other.stream === stream);
      return camera ? getDirection(new THREE.Vector3(...camera.position)).dot(getDirection(eye.clone())) : 0;
    };
    const firstRank = sitesInView.includes(site) ? 0 : streams.length;
    return streams
      .filter((stream) => getSiteName(stream) === site.name)
      .map((stream) => ({ stream, cosine: getCosine(stream) }))
      .sort((first, second) => second.cosine - first.cosine)
      .map(({ stream }, index) => ({ stream, rank: firstRank + index }));
  });
  return entries.sort((first, second) => first.rank - second.rank).map(({ stream }) => stream);
}
