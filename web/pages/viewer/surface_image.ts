// A camera's decoded frame, with what the renderer needs beside its pixels.
import { computeRayLattice, decodeDepthImage, type DepthImage, type RayLattice } from "viewcast";

export interface SurfaceImage extends DepthImage {
  lattice: RayLattice;
  pointCount: number;
  /** In metres. */
  meanDepth: number;
  /** x, y and z of two opposite corners of a box around the points, in the camera's frame. */
  bounds: number[];
}

// A shader's result for NaN is undefined. The margin covers the corners of quads, which lie beyond their pixel.
function removePixelsWithoutRay(
  { depths, width, height }: DepthImage,
  { rays, columnCount, spacing }: RayLattice,
): void {
  for (let node = 0; 2 * node < rays.length; ++node) {
    if (!Number.isNaN(rays[2 * node])) continue;
    const [x, y] = [spacing * (node % columnCount), spacing * Math.floor(node / columnCount)];
    const [left, right] = [Math.max(x - 2 * spacing, 0), Math.min(x + 2 * spacing, width)];
    for (let row = Math.max(y - 2 * spacing, 0); row < Math.min(y + 2 * spacing, height); ++row)
      depths.fill(0, row * width + left, row * width + right);
  }
}

function measurePoints(
  { depths, depthUnit }: DepthImage,
  { rays }: RayLattice,
): Pick<SurfaceImage, "pointCount" | "meanDepth" | "bounds"> {
  let [pointCount, depthSum, minDepth, maxDepth] = [0, 0, Infinity, 0];
  for (let pixel = 0; pixel < depths.length; ++pixel) {
    const depth = (depths[pixel] ?? 0) * depthUnit;
    if (depth === 0) continue;
    ++pointCount;
    depthSum += depth;
    minDepth = Math.min(minDepth, depth);
    maxDepth = Math.max(maxDepth, depth);
  }
  const getRange = (axis: number): [number, number] => {
    const values = rays.filter((value, index) => index % 2 === axis && !Number.isNaN(value)).sort();
    const [low = 0, high = 0] = [values[0], values.at(-1)];
    return [Math.min(low * minDepth, low * maxDepth), Math.max(high * minDepth, high * maxDepth)];
  };
  const [[left, right], [top, bottom]] = [getRange(0), getRange(1)];
  return {
    pointCount,
    meanDepth: depthSum / Math.max(pointCount, 1),
    bounds: [left, -top, -minDepth, right, -bottom, -maxDepth],
  };
}

export async function decodeSurfaceImage(source: Parameters<typeof decodeDepthImage>[0]): Promise<SurfaceImage> {
  const image = await decodeDepthImage(source);
  const lattice = computeRayLattice(image);
  removePixelsWithoutRay(image, lattice);
  return { ...image, lattice, ...measurePoints(image, lattice) };
}
