// Decodes the depth-plus-colour payload of docs/payload-format.md to points.
import { decodeLayers, type DepthImage, type PayloadSource } from "./depth_image.js";
import { RayTable } from "./ray_table.js";
import type { SiteLayout } from "./types.js";

export interface PointCloud {
  /** x, y and z of each point, in the shared space. */
  positions: Float32Array;
  /** Red, green and blue of each point, in sRGB. */
  colors: Uint8Array;
  /** The mean distance in metres between neighbouring points on a surface that faces the camera. */
  pointSpacing: number;
}

/** A point p of the site's studio is at stage + R p, where R turns by stageYawRadians about +Y. */
export type StagePlacement = Pick<SiteLayout, "stage" | "stageYawRadians">;

function placeCamera(image: DepthImage, { stage: [x, y, z], stageYawRadians: yaw }: StagePlacement): DepthImage {
  const { position: p, orientation: q } = image;
  const [sin, cos, halfSin, halfCos] = [Math.sin(yaw), Math.cos(yaw), Math.sin(yaw / 2), Math.cos(yaw / 2)];
  return {
    ...image,
    position: { x: x + cos * p.x + sin * p.z, y: y + p.y, z: z - sin * p.x + cos * p.z },
    orientation: {
      x: halfCos * q.x + halfSin * q.z,
      y: halfCos * q.y + halfSin * q.w,
      z: halfCos * q.z - halfSin * q.x,
      w: halfCos * q.w - halfSin * q.y,
    },
  };
}

function countPoints(depths: Uint16Array): number {
  let count = 0;
  for (let pixel = 0; pixel < depths.length; ++pixel) count += depths[pixel] === 0 ? 0 : 1;
  return count;
}

function unprojectPixels(image: DepthImage): PointCloud {
  const { width, height, depths, colors: pixelColors, depthUnit, position, orientation: rotation } = image;
  const rays = new RayTable(image);
  const positions = new Float32Array(3 * countPoints(depths));
  const colors = new Uint8Array(positions.length);
  let offset = 0;
  let depthSum = 0;
  for (let row = 0; row < height; ++row) {
    rays.selectRow(row);
    for (let column = 0; column < width; ++column) {
      const pixel = row * width + column;
      const depth = (depths[pixel] ?? 0) * depthUnit;
      if (depth === 0) continue;
      const x = rays.getRayComponent(column, 0) * depth;
      const y = -rays.getRayComponent(column, 1) * depth;
      const z = -depth;
      if (Number.isNaN(x)) continue;
      // The rotation of v by the unit quaternion (q, w) is v + w t + q × t, with t = 2 q × v.
      const crossX = 2 * (rotation.y * z - rotation.z * y);
      const crossY = 2 * (rotation.z * x - rotation.x * z);
      const crossZ = 2 * (rotation.x * y - rotation.y * x);
      positions[offset] = position.x + x + rotation.w * crossX + rotation.y * crossZ - rotation.z * crossY;
      positions[offset + 1] = position.y + y + rotation.w * crossY + rotation.z * crossX - rotation.x * crossZ;
      positions[offset + 2] = position.z + z + rotation.w * crossZ + rotation.x * crossY - rotation.y * crossX;
      for (let channel = 0; channel < 3; ++channel) colors[offset++] = pixelColors[4 * pixel + channel] ?? 0;
      depthSum += depth;
    }
  }
  return {
    positions: positions.subarray(0, offset),
    colors: colors.subarray(0, offset),
    pointSpacing: depthSum / Math.max(offset / 3, 1) / image.focalLength.y,
  };
}

/**
 * Returns one point for each depth. Rejects if `source` is not a valid depth-plus-colour payload. `site` is the frame's
 * site in the layout; without it, the studio is at the origin.
 */
export async function decodePointCloud(source: PayloadSource, site?: StagePlacement): Promise<PointCloud> {
  const image = await decodeLayers(source, 0);
  return unprojectPixels(site && image.isStudioRelative ? placeCamera(image, site) : image);
}
