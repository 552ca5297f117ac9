// Parses the container of the depth-plus-colour payload, versions 1 and 2. docs/payload-format.md specifies it.

export type Bytes = Uint8Array<ArrayBuffer>;

export interface LayerSections {
  depth: Bytes;
  color: Bytes;
}

export interface Calibration {
  /** In metres. */
  depthUnit: number;
  position: { x: number; y: number; z: number };
  /** The camera looks along -Z, with +Y up. */
  orientation: { x: number; y: number; z: number; w: number };
  focalLength: { x: number; y: number };
  /** In pixels of the depth image, from its top left corner. */
  principalPoint: { x: number; y: number };
  /** OpenCV's k1, k2, p1, p2, k3, k4, k5, k6. */
  distortion: number[];
}

export interface PayloadHeader extends Calibration {
  width: number;
  height: number;
  layerCount: number;
}

export interface Payload {
  header: PayloadHeader;
  /** A prefix of `header.layerCount` layers. */
  layers: LayerSections[];
}

const VERSION = 2;
export const MAX_PIXEL_COUNT = 1 << 22;
export const MAX_LAYER_COUNT = 4;
const MAX_CALIBRATION_VALUE = 1e6;
const MAX_QUATERNION_NORM_ERROR = 0.02;

class FieldReader {
  constructor(private bytes: Bytes) {}

  takeBytes(size: number): Bytes {
    if (size > this.bytes.length) {
      throw new RangeError(`the payload is truncated: ${this.bytes.length} bytes are left for a field of ${size}`);
    }
    const field = this.bytes.subarray(0, size);
    this.bytes = this.bytes.subarray(size);
    return field;
  }

  takeMagic(magic: string): boolean {
    return this.bytes.length >= magic.length && String.fromCharCode(...this.takeBytes(magic.length)) === magic;
  }

  takeInteger(size: 2 | 4): number {
    return this.takeBytes(size).reduceRight((value, byte) => 256 * value + byte, 0);
  }

  takeFloat(): number {
    const { buffer, byteOffset } = this.takeBytes(4);
    return new DataView(buffer).getFloat32(byteOffset, true);
  }

  takePair(): { x: number; y: number } {
    return { x: this.takeFloat(), y: this.takeFloat() };
  }

  takeSections(depthSize: number, colorSize: number): LayerSections {
    return { depth: this.takeBytes(depthSize), color: this.takeBytes(colorSize) };
  }
}

export function checkCalibration(calibration: Calibration): void {
  const { depthUnit, position, orientation, focalLength, principalPoint, distortion } = calibration;
  const { x, y, z, w } = orientation;
  for (const value of [
    ...[position, orientation, focalLength, principalPoint].flatMap<number>(Object.values),
    ...distortion,
  ]) {
    if (!(Math.abs(value) <= MAX_CALIBRATION_VALUE)) throw new RangeError(`the payload's calibration holds ${value}`);
  }
  if (depthUnit === 0) throw new RangeError("the payload has a depth unit of 0");
  if (Math.min(focalLength.x, focalLength.y) < 1 / MAX_CALIBRATION_VALUE) {
    throw new RangeError(`focalLength = [${focalLength.x}, ${focalLength.y}], expected positive numbers`);
  }
  if (Math.abs(Math.hypot(x, y, z, w) - 1) >= MAX_QUATERNION_NORM_ERROR) {
    throw new RangeError(`orientation = [${x}, ${y}, ${z}, ${w}], expected a unit quaternion`);
  }
}

function takeBaseLayer(reader: FieldReader): Payload {
  if (!reader.takeMagic("VCDC")) throw new RangeError('the payload does not start with "VCDC"');
  const version = reader.takeInteger(2);
  if (version < 1 || version > VERSION) throw new RangeError(`the payload has version ${version}, expected 1 to 3`);
  const depthUnit = reader.takeInteger(2) * 1e-6;
  const [width, height] = [reader.takeInteger(2), reader.takeInteger(2)];
  if (width * height === 0 || width * height > MAX_PIXEL_COUNT) {
    throw new RangeError(`the payload has ${width} by ${height} pixels; the limits are 1 and ${MAX_PIXEL_COUNT}`);
  }
  const [depthSize, colorSize] = [reader.takeInteger(4), reader.takeInteger(4)];
  const header: PayloadHeader = {
    width,
    height,
    depthUnit,
    position: { ...reader.takePair(), z: reader.takeFloat() },
    orientation: { ...reader.takePair(), z: reader.takeFloat(), w: reader.takeFloat() },
    focalLength: reader.takePair(),
    principalPoint: reader.takePair(),
    distortion: Array.from({ length: 8 }, () => (version >= 2 ? reader.takeFloat() : 0)),
    layerCount: version >= 2 ? reader.takeInteger(4) : 1,
  };
  checkCalibration(header);
  if (header.layerCount < 1 || header.layerCount > MAX_LAYER_COUNT) {
    throw new RangeError(`the payload states ${header.layerCount} layers, expected 1 to ${MAX_LAYER_COUNT}`);
  }
  return { header, layers: [reader.takeSections(depthSize, colorSize)] };
}

function takeUpperLayers(reader: FieldReader, { header, layers }: Payload): void {
  while (layers.length < header.layerCount && reader.takeMagic("VCDL")) {
    if (reader.takeBytes(4).join() !== layers.at(-1)?.depth.subarray(-4).join()) {
      throw new RangeError(`layer ${layers.length} is out of order, or of another frame`);
    }
    layers.push(reader.takeSections(reader.takeInteger(4), reader.takeInteger(4)));
  }
}

/** Each buffer holds one or more consecutive layers, and then any padding. */
export function parsePayload([firstBuffer = new Uint8Array(), ...otherBuffers]: readonly Bytes[]): Payload {
  const firstReader = new FieldReader(firstBuffer);
  const payload = takeBaseLayer(firstReader);
  takeUpperLayers(firstReader, payload);
  for (const buffer of otherBuffers) {
    const layer = payload.layers.length;
    takeUpperLayers(new FieldReader(buffer), payload);
    if (payload.layers.length === layer && layer < payload.header.layerCount) {
      throw new RangeError(`layer ${layer} does not start with "VCDL"`);
    }
  }
  return payload;
}

/** The distance in pixels between the samples of the layers up to `layer`. */
export function getStep(header: PayloadHeader, layer: number): number {
  return 1 << (header.layerCount - 1 - layer);
}
