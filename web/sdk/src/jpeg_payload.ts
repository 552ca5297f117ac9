// Decodes payload versions 1 and 2, which recordings hold, with the browser's own JPEG and zlib decoders.
import { decodeDepths } from "./depth_decoder.js";
import type { DepthImage } from "./depth_image.js";
import { checkJpeg } from "./jpeg_check.js";
import { getStep, MAX_PIXEL_COUNT, parsePayload, type Bytes, type Payload } from "./payload_format.js";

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

export async function decodeJpegPayload(buffers: readonly Bytes[]): Promise<DepthImage> {
  const payload = parsePayload(buffers);
  const [latticeDepths, latticeColors] = await Promise.all([decodeDepths(payload), decodeColors(payload)]);
  const { header } = payload;
  const { depthUnit, position, orientation, focalLength, principalPoint, distortion } = header;
  const step = getStep(header, payload.layers.length - 1);
  const [width, height] = [Math.ceil(header.width / step), Math.ceil(header.height / step)];
  const depths = new Uint16Array(width * height);
  const colors = new Uint32Array(depths.length);
  const sourceColors = new Uint32Array(latticeColors.buffer, latticeColors.byteOffset, latticeDepths.length);
  for (let row = 0, pixel = 0; row < header.height; row += step) {
    for (let source = row * header.width; source < (row + 1) * header.width; source += step, ++pixel) {
      depths[pixel] = latticeDepths[source] ?? 0;
      if (depths[pixel] !== 0) colors[pixel] = sourceColors[source] ?? 0;
    }
  }
  return {
    width,
    height,
    depths,
    colorWidth: width,
    colorHeight: height,
    colors: new Uint8Array(colors.buffer),
    isStudioRelative: false,
    depthUnit,
    position,
    orientation,
    focalLength: { x: focalLength.x / step, y: focalLength.y / step },
    principalPoint: { x: (principalPoint.x - 0.5) / step + 0.5, y: (principalPoint.y - 0.5) / step + 0.5 },
    distortion,
  };
}
