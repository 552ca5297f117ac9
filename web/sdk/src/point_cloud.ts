// Decodes the depth-plus-colour payload of docs/payload-format.md with the browser's own JPEG and zlib decoders.

export interface PointCloud {
  /** x, y and z of each point, in the shared space. */
  positions: Float32Array;
  /** Red, green and blue of each point, in sRGB. */
  colors: Uint8Array;
  /** The mean distance in metres between neighbouring points on a surface that faces the camera. */
  pointSpacing: number;
}

const HEADER_SIZE = 64;
const MAGIC = 0x56434443; // "VCDC"
const VERSION = 1;
const MAX_PIXEL_COUNT = 1 << 22;

function parseHeader(payload: Uint8Array<ArrayBuffer>) {
  const view = new DataView(payload.buffer, payload.byteOffset, payload.length);
  if (payload.length < HEADER_SIZE || view.getUint32(0) !== MAGIC)
    throw new RangeError('the payload does not start with "VCDC"');
  const version = view.getUint16(4, true);
  if (version !== VERSION) throw new RangeError(`the payload has version ${version}, not ${VERSION}`);
  const [width, height] = [view.getUint16(8, true), view.getUint16(10, true)];
  if (width * height === 0 || width * height > MAX_PIXEL_COUNT) {
    throw new RangeError(`the payload has ${width} by ${height} pixels; the limits are 1 and ${MAX_PIXEL_COUNT}`);
  }
  const depthEnd = HEADER_SIZE + view.getUint32(12, true);
  const colorEnd = depthEnd + view.getUint32(16, true);
  if (colorEnd > payload.length)
    throw new RangeError(`the payload has ${payload.length} bytes, and its sections need ${colorEnd}`);
  const getFloat = (offset: number) => view.getFloat32(offset, true);
  return {
    width,
    height,
    depthUnit: view.getUint16(6, true) * 1e-6,
    depthSection: payload.subarray(HEADER_SIZE, depthEnd),
    colorSection: payload.subarray(depthEnd, colorEnd),
    position: { x: getFloat(20), y: getFloat(24), z: getFloat(28) },
    orientation: { x: getFloat(32), y: getFloat(36), z: getFloat(40), w: getFloat(44) },
    focalLength: { x: getFloat(48), y: getFloat(52) },
    principalPoint: { x: getFloat(56), y: getFloat(60) },
  };
}

type Header = ReturnType<typeof parseHeader>;

async function inflateSection(section: Uint8Array<ArrayBuffer>, maxSize: number): Promise<Uint8Array> {
  const input = new ReadableStream<BufferSource>({
    start: (controller) => {
      controller.enqueue(section);
      controller.close();
    },
  });
  const reader = input.pipeThrough(new DecompressionStream("deflate")).getReader();
  const output = new Uint8Array(maxSize);
  let size = 0;
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    if (size + chunk.value.length > maxSize)
      throw new RangeError(`the depth section inflates to over ${maxSize} bytes`);
    output.set(chunk.value, size);
    size += chunk.value.length;
  }
  return output.subarray(0, size);
}

/** Returns each pixel's depth in units, and 0 for background. */
async function decodeDepths({ depthSection, width, height }: Header): Promise<Uint16Array> {
  const symbols = await inflateSection(depthSection, 3 * width * height);
  const depths = new Uint16Array(width * height);
  let offset = 0;
  let units = 0;
  for (let pixel = 0; pixel < depths.length; ++pixel) {
    const symbol = symbols[offset++] ?? 0;
    if (symbol === 0) continue;
    units = symbol === 255 ? (symbols[offset++] ?? 0) + 256 * (symbols[offset++] ?? 0) : units + symbol - 128;
    depths[pixel] = units;
  }
  if (offset !== symbols.length) throw new RangeError(`the depth section does not hold ${width} by ${height} pixels`);
  return depths;
}

/** Returns 4 bytes per pixel. */
async function decodeColors({ colorSection, width, height }: Header): Promise<Uint8ClampedArray> {
  const bitmap = await createImageBitmap(new Blob([colorSection], { type: "image/jpeg" }));
  const context = new OffscreenCanvas(width, height).getContext("2d", { willReadFrequently: true });
  if (context === null) throw new Error("the browser has no 2D canvas");
  context.drawImage(bitmap, 0, 0, width, height);
  bitmap.close();
  return context.getImageData(0, 0, width, height).data;
}

function unprojectPixels(header: Header, depths: Uint16Array, pixelColors: Uint8ClampedArray): PointCloud {
  const { width, depthUnit, position, orientation: rotation, focalLength, principalPoint } = header;
  const pointCount = depths.reduce((count, units) => count + Math.sign(units), 0);
  const positions = new Float32Array(3 * pointCount);
  const colors = new Uint8Array(3 * pointCount);
  let offset = 0;
  let depthSum = 0;
  for (let pixel = 0; pixel < depths.length; ++pixel) {
    const depth = (depths[pixel] ?? 0) * depthUnit;
    if (depth === 0) continue;
    const x = (((pixel % width) + 0.5 - principalPoint.x) / focalLength.x) * depth;
    const y = ((principalPoint.y - Math.floor(pixel / width) - 0.5) / focalLength.y) * depth;
    const z = -depth;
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
  return { positions, colors, pointSpacing: depthSum / Math.max(pointCount, 1) / focalLength.y };
}

/** Rejects if `payload` is not a valid depth-plus-colour payload. */
export async function decodePointCloud(payload: Uint8Array<ArrayBuffer>): Promise<PointCloud> {
  const header = parseHeader(payload);
  const [depths, pixelColors] = await Promise.all([decodeDepths(header), decodeColors(header)]);
  return unprojectPixels(header, depths, pixelColors);
}
