// Decodes payload version 3 with the native library's own decoder, as WebAssembly. web/payload_wasm is its other half.
import decoderBytes from "viewcast_payload.wasm";
import type { DepthImage } from "./depth_image.js";
import { MAX_LAYER_COUNT, type Bytes } from "./payload_format.js";

interface DecoderExports {
  memory: WebAssembly.Memory;
  _initialize(): void;
  allocateBuffer(index: number, size: number): number;
  decodeBuffers(bufferCount: number, maxColorLevel: number): number;
  getImageFields(): number;
}

const MAGIC = "VCDC\x03\x00";
const INTEGER_FIELD_COUNT = 7;
const FLOAT_FIELD_COUNT = 20;
const WASI_BAD_DESCRIPTOR = 8;
// An instance's memory never shrinks, so one that an unusually large image has grown is replaced.
const MAX_RETAINED_MEMORY_SIZE = 128 << 20;

let modulePromise: Promise<WebAssembly.Module> | undefined;
let decoderPromise: Promise<DecoderExports> | undefined;

async function createDecoder(): Promise<DecoderExports> {
  // The C library links these for the message of a failed allocation, which then ends in a trap.
  const rejectCall = () => WASI_BAD_DESCRIPTOR;
  const imports = { wasi_snapshot_preview1: { fd_close: rejectCall, fd_seek: rejectCall, fd_write: rejectCall } };
  const instance = await WebAssembly.instantiate(await (modulePromise ??= WebAssembly.compile(decoderBytes)), imports);
  const decoder = instance.exports as unknown as DecoderExports;
  decoder._initialize();
  return decoder;
}

function readImage(decoder: DecoderExports): DepthImage {
  const address = decoder.getImageFields() >>> 0;
  const { buffer } = decoder.memory;
  const integers = new Uint32Array(buffer, address, INTEGER_FIELD_COUNT).values();
  const floats = new Float32Array(buffer, address + 4 * INTEGER_FIELD_COUNT, FLOAT_FIELD_COUNT).values();
  const takeInteger = () => integers.next().value ?? 0;
  const takeFloat = () => floats.next().value ?? NaN;
  const takePair = () => ({ x: takeFloat(), y: takeFloat() });
  const [depthAddress, colorAddress, width, height] = [takeInteger(), takeInteger(), takeInteger(), takeInteger()];
  const [colorWidth, colorHeight] = [takeInteger(), takeInteger()];
  return {
    width,
    height,
    depths: new Uint16Array(buffer, depthAddress, width * height).slice(),
    colorWidth,
    colorHeight,
    colors: new Uint8Array(buffer, colorAddress, 4 * colorWidth * colorHeight).slice(),
    isStudioRelative: takeInteger() !== 0,
    depthUnit: takeFloat(),
    position: { ...takePair(), z: takeFloat() },
    orientation: { ...takePair(), z: takeFloat(), w: takeFloat() },
    focalLength: takePair(),
    principalPoint: takePair(),
    distortion: [...floats],
  };
}

export function isEmbeddedPayload([firstBuffer]: readonly Bytes[]): boolean {
  return String.fromCharCode(...(firstBuffer?.subarray(0, MAGIC.length) ?? [])) === MAGIC;
}

/** The caller checks the calibration's values. */
export async function decodeEmbeddedPayload(buffers: readonly Bytes[], maxColorLevel: number): Promise<DepthImage> {
  if (buffers.length > MAX_LAYER_COUNT)
    throw new RangeError(`the frame has ${buffers.length} layers, expected at most ${MAX_LAYER_COUNT}`);
  const decoder = await (decoderPromise ??= createDecoder());
  try {
    for (const [index, buffer] of buffers.entries()) {
      const address = decoder.allocateBuffer(index, buffer.length) >>> 0;
      new Uint8Array(decoder.memory.buffer).set(buffer, address);
    }
    const errorAddress = decoder.decodeBuffers(buffers.length, maxColorLevel);
    if (errorAddress === 0) return readImage(decoder);
    const message = new Uint8Array(decoder.memory.buffer, errorAddress);
    throw new RangeError(new TextDecoder().decode(message.subarray(0, message.indexOf(0))));
  } catch (error) {
    if (error instanceof WebAssembly.RuntimeError) decoderPromise = undefined;
    throw error;
  } finally {
    if (decoder.memory.buffer.byteLength > MAX_RETAINED_MEMORY_SIZE) decoderPromise = undefined;
  }
}
