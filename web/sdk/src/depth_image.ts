// Decodes the depth-plus-colour payload of docs/payload-format.md to images.
import { decodeEmbeddedPayload, isEmbeddedPayload } from "./embedded_decoder.js";
import { decodeJpegPayload } from "./jpeg_payload.js";
import { checkCalibration, type Bytes, type Calibration } from "./payload_format.js";
import type { Frame } from "./types.js";

/** The foreground's bounding box, at the resolution of the decoded layers. Each array owns its buffer. */
export interface DepthImage extends Calibration {
  width: number;
  height: number;
  /** Along the optical axis, row by row. The background is 0. */
  depths: Uint16Array<ArrayBuffer>;
  /** The colours cover the same rectangle as the depths, with 1, 2 or 4 times their width and height. */
  colorWidth: number;
  colorHeight: number;
  /** Red, green, blue and alpha, in sRGB. Alpha is 255 in the foreground, and all four are 0 in the background. */
  colors: Bytes;
  /** If true, the layout's stage places the pose. Otherwise the pose is in the shared space. */
  isStudioRelative: boolean;
}

/** The layers that a frame holds, or bytes that hold one or more layers. */
export type PayloadSource = Pick<Frame, "layers"> | Bytes;

const MAX_COLOR_LEVEL = 2;

/** Rejects if `source` is not a valid payload. The colours have at most 2^maxColorLevel times the depths' width. */
export async function decodeLayers(source: PayloadSource, maxColorLevel: number): Promise<DepthImage> {
  const buffers = "layers" in source ? source.layers.map((layer) => layer.payload) : [source];
  const isEmbedded = isEmbeddedPayload(buffers);
  const image = await (isEmbedded ? decodeEmbeddedPayload(buffers, maxColorLevel) : decodeJpegPayload(buffers));
  if (isEmbedded) checkCalibration(image);
  const { x, y, z, w } = image.orientation;
  const norm = Math.hypot(x, y, z, w);
  return { ...image, orientation: { x: x / norm, y: y / norm, z: z / norm, w: w / norm } };
}

/** Rejects if `source` is not a valid depth-plus-colour payload. */
export function decodeDepthImage(source: PayloadSource): Promise<DepthImage> {
  return decodeLayers(source, MAX_COLOR_LEVEL);
}
