// A camera's decoded frame, with what the renderer needs beside its pixels.
import { computeRayLattice, decodeDepthImage, type DepthImage, type RayLattice } from "viewcast";

export interface SurfaceImage extends DepthImage {
  lattice: RayLattice;
  pointCount: number;
  /** In metres. */
  meanDepth: number;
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

export async function decodeSurfaceImage(source: Parameters<typeof decodeDepthImage>[0]): Promise<SurfaceImage> {
  const image = await decodeDepthImage(source);
  const lattice = computeRayLattice(image);
  removePixelsWithoutRay(image, lattice);
  let [pointCount, depthSum] = [0, 0];
  for (let pixel = 0; pixel < image.depths.length; ++pixel) {
    const depth = image.depths[pixel] ?? 0;
    pointCount += Math.min(depth, 1);
    depthSum += depth;
  }
  const meanDepth = (image.depthUnit * depthSum) / Math.max(pointCount, 1);
  return { ...image, lattice, pointCount, meanDepth };
}
