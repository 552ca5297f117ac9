// Decodes the depth-plus-colour payload of docs/payload-format.md with the browser's own JPEG and zlib decoders.
import { decodeDepths } from "./depth_decoder.js";
import { checkJpeg } from "./jpeg_check.js";
import { getStep, MAX_PIXEL_COUNT, parsePayload, type Bytes, type Payload } from "./payload_format.js";
import { RayTable } from "./ray_table.js";
import type { Frame } from "./types.js";

export interface PointCloud {
  /** x, y and z of each point, in the shared space. */
  positions: Float32Array;
  /** Red, green and blue of each point, in sRGB. */
  colors: Uint8Array;
  /** The mean distance in metres between neighbouring points on a surface that faces the camera. */
  pointSpacing: number;
}

const END_OF_IMAGE = Uint8Array.of(0xff, 0xd9);

let sharedContext: OffscreenCanvasRenderingContext2D | null = null;

// The canvas shrinks only if it would far exceed the largest image, since in a Chromium worker each allocation of one
// waits for the page's rendering. Past the browser's limit of area, a canvas reads as black.
function getSharedContext(width: number, height: number): OffscreenCanvasRenderingContext2D {
  sharedContext ??= new OffscreenCanvas(width, height).getContext("2d", { willReadFrequently: true });
  if (sharedContext === null) throw new Error("the browser has no 2D canvas");
  const { canvas } = sharedContext;
  const isTooLarge = Math.max(canvas.width, width) * Math.max(canvas.height, height) > 4 * MAX_PIXEL_COUNT;
  if (isTooLarge || canvas.width < width) canvas.width = width;
  if (isTooLarge || canvas.height < height) canvas.height = height;
  return sharedContext;
}

function concatenateBytes(sections: readonly Bytes[]): Bytes {
  const bytes = new Uint8Array(sections.reduce((size, section) => size + section.length, 0));
  let offset = 0;
  for (const section of sections) {
    bytes.set(section, offset);
    offset += section.length;
  }
  return bytes;
}

/** Returns 4 bytes per pixel. */
async function decodeColors({ header: { width, height }, layers }: Payload): Promise<Uint8ClampedArray> {
  const jpeg = concatenateBytes([...layers.map(({ color }) => color), END_OF_IMAGE]);
  // A browser would apply the metadata, which the native decoder ignores. `jpeg` is a copy of the caller's bytes.
  for (const segment of checkJpeg(jpeg).metadataSegments) segment.fill(0);
  const bitmap = await createImageBitmap(new Blob([jpeg], { type: "image/jpeg" }));
  const context = getSharedContext(width, height);
  context.drawImage(bitmap, 0, 0, width, height);
  bitmap.close();
  return context.getImageData(0, 0, width, height).data;
}

function countPoints(depths: Uint16Array): number {
  let count = 0;
  for (let pixel = 0; pixel < depths.length; ++pixel) count += depths[pixel] === 0 ? 0 : 1;
  return count;
}

function unprojectPixels({ header, layers }: Payload, depths: Uint16Array, pixelColors: Uint8ClampedArray): PointCloud {
  const { width, height, depthUnit, position, orientation: rotation, focalLength } = header;
  const step = getStep(header, layers.length - 1);
  const crossScale = 2 / Math.hypot(rotation.x, rotation.y, rotation.z, rotation.w) ** 2;
  const rays = new RayTable(header);
  const positions = new Float32Array(3 * countPoints(depths));
  const colors = new Uint8Array(positions.length);
  let offset = 0;
  let depthSum = 0;
  for (let row = 0; row < height; row += step) {
    rays.selectRow(row);
    for (let column = 0; column < width; column += step) {
      const pixel = row * width + column;
      const depth = (depths[pixel] ?? 0) * depthUnit;
      if (depth === 0) continue;
      const x = rays.getRayComponent(column, 0) * depth;
      const y = -rays.getRayComponent(column, 1) * depth;
      const z = -depth;
      if (Number.isNaN(x)) continue;
      // The rotation of v by the quaternion (q, w) is v + w t + q × t, with t = 2 q × v / |(q, w)|².
      const crossX = crossScale * (rotation.y * z - rotation.z * y);
      const crossY = crossScale * (rotation.z * x - rotation.x * z);
      const crossZ = crossScale * (rotation.x * y - rotation.y * x);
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
    pointSpacing: (step * depthSum) / Math.max(offset / 3, 1) / focalLength.y,
  };
}

/**
 * Decodes the layers that a frame holds, or bytes that hold one or more layers. Rejects if they are not a valid
 * depth-plus-colour payload.
 */
export async function decodePointCloud(source: Pick<Frame, "layers"> | Bytes): Promise<PointCloud> {
  const payload = parsePayload("layers" in source ? source.layers.map((layer) => layer.payload) : [source]);
  const [depths, pixelColors] = await Promise.all([decodeDepths(payload), decodeColors(payload)]);
  return unprojectPixels(payload, depths, pixelColors);
}
