// Checks that each scan of a JPEG holds exactly its blocks. A browser invents the pixels of a truncated or corrupt scan
// and reports no error. Faults that browsers do report, such as a missing quantization table, are left to them.
import { COEFFICIENT_COUNT, EntropyReader, MAX_CODE_LENGTH, type HuffmanTable } from "./jpeg_entropy.js";
import { MAX_PIXEL_COUNT } from "./payload_format.js";

interface Component {
  id: number;
  horizontalSampling: number;
  verticalSampling: number;
  /** In a scan of only this component. */
  blockCount: number;
  /** The lowest bit of each coefficient that a progressive scan has coded, or -1. */
  lowBits: Int8Array;
  /** For each coefficient of each block. Only progressive scans need it. */
  isNonzero?: Uint8Array;
}

interface FrameHeader {
  isProgressive: boolean;
  /** The number of minimum coded units in a scan of several components. */
  unitCount: number;
  components: Component[];
}

type BlockSkipper = (reader: EntropyReader, unitIndex: number) => void;

// The limits of the native decoder.
const MAX_COLOR_PIXEL_COUNT = 4 * MAX_PIXEL_COUNT;
const MAX_SCAN_COUNT = 32;
const MAX_COMPONENT_COUNT = 3;

const MARKERS = {
  SOF0: 0xc0,
  SOF2: 0xc2,
  DHT: 0xc4,
  SOF9: 0xc9,
  SOF10: 0xca,
  RST0: 0xd0,
  RST7: 0xd7,
  SOI: 0xd8,
  EOI: 0xd9,
  SOS: 0xda,
  DQT: 0xdb,
  DNL: 0xdc,
  DRI: 0xdd,
  APP0: 0xe0,
  APP1: 0xe1,
  APP2: 0xe2,
  APP15: 0xef,
  COM: 0xfe,
};
const AC_TABLE_CLASS = 0x10;
/** The tables of T.81, annex K.3, as a DHT segment in base64. Motion JPEG uses them without defining them. */
const DEFAULT_HUFFMAN_SEGMENT =
  "AAABBQEBAQEBAQAAAAAAAAAAAQIDBAUGBwgJCgsQAAIBAwMCBAMFBQQEAAABfQECAwAEEQUSITFBBhNRYQcicRQygZGhCCNCscEVUtHwJDNicoIJ" +
  "ChYXGBkaJSYnKCkqNDU2Nzg5OkNERUZHSElKU1RVVldYWVpjZGVmZ2hpanN0dXZ3eHl6g4SFhoeIiYqSk5SVlpeYmZqio6Slpqeoqaqys7S1tre4" +
  "ubrCw8TFxsfIycrS09TV1tfY2drh4uPk5ebn6Onq8fLz9PX29/j5+gEAAwEBAQEBAQEBAQAAAAAAAAECAwQFBgcICQoLEQACAQIEBAMEBwUEBAAB" +
  "AncAAQIDEQQFITEGEkFRB2FxEyIygQgUQpGhscEJIzNS8BVictEKFiQ04SXxFxgZGiYnKCkqNTY3ODk6Q0RFRkdISUpTVFVWV1hZWmNkZWZnaGlq" +
  "c3R1dnd4eXqCg4SFhoeIiYqSk5SVlpeYmZqio6Slpqeoqaqys7S1tre4ubrCw8TFxsfIycrS09TV1tfY2dri4+Tl5ufo6ery8/T19vf4+fo=";
const DEFAULT_HUFFMAN_TABLES = parseHuffmanTables(
  Uint8Array.from(atob(DEFAULT_HUFFMAN_SEGMENT), (character) => character.charCodeAt(0)),
);

function readUint16(bytes: Uint8Array, offset: number): number {
  return 256 * (bytes[offset] ?? 0) + (bytes[offset + 1] ?? 0);
}

function isIgnoredMarker(marker: number): boolean {
  return (
    (marker >= MARKERS.APP0 && marker <= MARKERS.APP15) || [MARKERS.DQT, MARKERS.DNL, MARKERS.COM].includes(marker)
  );
}

/** The key is a table's class and index. */
function parseHuffmanTables(segment: Uint8Array): Map<number, HuffmanTable> {
  const tables = new Map<number, HuffmanTable>();
  for (let offset = 0; offset < segment.length;) {
    const key = segment[offset++] ?? 0;
    const size = segment
      .subarray(offset, offset + MAX_CODE_LENGTH)
      .reduce((sum, count) => sum + count, MAX_CODE_LENGTH);
    tables.set(key, segment.subarray(offset, offset + size));
    offset += size;
  }
  return tables;
}

function parseFrameHeader(segment: Uint8Array, isProgressive: boolean): FrameHeader {
  const [height, width, componentCount] = [readUint16(segment, 1), readUint16(segment, 3), segment[5] ?? 0];
  if (width * height > MAX_COLOR_PIXEL_COUNT || componentCount > MAX_COMPONENT_COUNT) {
    throw new RangeError(
      `the colour image has ${width} by ${height} pixels and ${componentCount} components, ` +
        `expected at most ${MAX_COLOR_PIXEL_COUNT} and ${MAX_COMPONENT_COUNT}`,
    );
  }
  const components = Array.from({ length: componentCount }, (_, index) => {
    const [id = 0, sampling = 0] = segment.subarray(6 + 3 * index);
    if (sampling >> 4 === 0 || (sampling & 15) === 0)
      throw new RangeError("the colour image has a sampling factor of 0");
    return { id, horizontalSampling: sampling >> 4, verticalSampling: sampling & 15 };
  });
  const unitWidth = 8 * Math.max(...components.map((component) => component.horizontalSampling));
  const unitHeight = 8 * Math.max(...components.map((component) => component.verticalSampling));
  const countBlocks = (horizontalSampling: number, verticalSampling: number) =>
    Math.ceil((width * horizontalSampling) / unitWidth) * Math.ceil((height * verticalSampling) / unitHeight);
  return {
    isProgressive,
    unitCount: countBlocks(1, 1),
    components: components.map((component) => ({
      ...component,
      blockCount: countBlocks(component.horizontalSampling, component.verticalSampling),
      lowBits: new Int8Array(COEFFICIENT_COUNT).fill(-1),
    })),
  };
}

/** `parameters` are the last 3 bytes of the scan's header. */
function makeProgressiveSkipper(
  component: Component,
  parameters: Uint8Array,
  dcTable: HuffmanTable,
  acTable: HuffmanTable,
): BlockSkipper {
  const [firstIndex = 0, lastIndex = 0, bitPositions = 0] = parameters;
  const highBit = bitPositions >> 4;
  const lowBits = component.lowBits.subarray(firstIndex, lastIndex + 1);
  if ((firstIndex > 0 && component.lowBits[0] === -1) || lowBits.some((bit) => Math.max(bit, 0) !== highBit)) {
    throw new RangeError(`the colour image's scan of coefficients ${firstIndex} to ${lastIndex} is out of order`);
  }
  lowBits.fill(bitPositions & 15);
  if (firstIndex === 0) {
    return (reader) => {
      if (highBit === 0) reader.skipDcCoefficient(dcTable);
      else reader.takeBit();
    };
  }
  const isNonzero = (component.isNonzero ??= new Uint8Array(COEFFICIENT_COUNT * component.blockCount));
  return (reader, unitIndex) => {
    const offset = COEFFICIENT_COUNT * unitIndex;
    if (highBit === 0) reader.skipProgressiveBand(acTable, isNonzero, offset + firstIndex, offset + lastIndex);
    else reader.skipRefinedBand(acTable, isNonzero, offset + firstIndex, offset + lastIndex);
  };
}

class JpegChecker {
  readonly metadataSegments: Uint8Array[] = [];
  private offset = 0;
  private restartInterval = 0;
  private readonly tables = new Map(DEFAULT_HUFFMAN_TABLES);

  constructor(private readonly jpeg: Uint8Array) {}

  checkImage(): void {
    let frame: FrameHeader | undefined;
    let scanCount = 0;
    this.expectMarker(MARKERS.SOI);
    for (let marker = this.takeMarker(); marker !== MARKERS.EOI; marker = this.takeMarker()) {
      // An arithmetic-coded scan may validly end at any byte.
      if (marker === MARKERS.SOF9 || marker === MARKERS.SOF10) return;
      if (marker >= MARKERS.RST0 && marker <= MARKERS.RST7) continue;
      const segment = this.takeSegment();
      if (marker >= MARKERS.SOF0 && marker <= MARKERS.SOF2) {
        frame ??= parseFrameHeader(segment, marker === MARKERS.SOF2);
      } else if (marker === MARKERS.DHT) {
        for (const [key, table] of parseHuffmanTables(segment)) this.tables.set(key, table);
      } else if (marker === MARKERS.DRI) {
        this.restartInterval = readUint16(segment, 0);
      } else if (marker === MARKERS.SOS) {
        if (frame === undefined) throw new RangeError("the colour image has no supported frame header before its scan");
        if (++scanCount > MAX_SCAN_COUNT)
          throw new RangeError(`the colour image has more than ${MAX_SCAN_COUNT} scans`);
        this.checkScan(frame, segment);
      } else if (marker === MARKERS.APP1 || marker === MARKERS.APP2) {
        this.metadataSegments.push(segment);
      } else if (!isIgnoredMarker(marker)) {
        throw new RangeError(`the colour image has the unsupported marker 0x${marker.toString(16)}`);
      }
    }
  }

  private takeMarker(): number {
    const startOffset = this.offset;
    while (this.jpeg[this.offset] === 0xff) ++this.offset;
    const marker = this.offset > startOffset ? (this.jpeg[this.offset++] ?? 0) : 0;
    if (marker === 0) throw new RangeError(`the colour image has no marker at offset ${startOffset}`);
    return marker;
  }

  private expectMarker(expected: number): void {
    const marker = this.takeMarker();
    if (marker !== expected) {
      throw new RangeError(
        `the colour image has the marker 0x${marker.toString(16)}, expected 0x${expected.toString(16)}`,
      );
    }
  }

  private takeSegment(): Uint8Array {
    const startOffset = this.offset + 2;
    this.offset += Math.max(2, readUint16(this.jpeg, this.offset));
    if (this.offset > this.jpeg.length) throw new RangeError("the colour image is truncated within a marker segment");
    return this.jpeg.subarray(startOffset, this.offset);
  }

  private checkScan(frame: FrameHeader, header: Uint8Array): void {
    const componentCount = header[0] ?? 0;
    if (componentCount === 0 || header.length !== 4 + 2 * componentCount) {
      throw new RangeError(
        `the colour image has a scan header of ${header.length} bytes for ${componentCount} components`,
      );
    }
    const skippers: BlockSkipper[] = []; // One for each block of a unit.
    let { unitCount, components: unusedComponents } = frame;
    for (let index = 0; index < componentCount; ++index) {
      const [id = 0, tableIndices = 0] = header.subarray(1 + 2 * index);
      const component = unusedComponents.find((candidate) => candidate.id === id);
      if (component === undefined) throw new RangeError(`the colour image has a scan of the unknown component ${id}`);
      unusedComponents = unusedComponents.filter((candidate) => candidate !== component);
      // A scan may name an undefined table that it does not use.
      const dcTable = this.tables.get(tableIndices >> 4) ?? new Uint8Array();
      const acTable = this.tables.get(AC_TABLE_CLASS | (tableIndices & 15)) ?? new Uint8Array();
      const skipBlock: BlockSkipper = frame.isProgressive
        ? makeProgressiveSkipper(component, header.subarray(-3), dcTable, acTable)
        : (reader) => {
            reader.skipDcCoefficient(dcTable);
            reader.skipSequentialBand(acTable);
          };
      if (componentCount === 1) unitCount = component.blockCount;
      const blockCount = componentCount === 1 ? 1 : component.horizontalSampling * component.verticalSampling;
      skippers.push(...Array.from({ length: blockCount }, () => skipBlock));
    }
    this.skipUnits(unitCount, skippers);
  }

  private skipUnits(unitCount: number, skippers: readonly BlockSkipper[]): void {
    const interval = this.restartInterval > 0 ? this.restartInterval : unitCount;
    for (let firstIndex = 0; firstIndex < unitCount; firstIndex += interval) {
      if (firstIndex > 0) this.expectMarker(MARKERS.RST0 + ((firstIndex / interval - 1) % 8));
      const reader = new EntropyReader(this.jpeg, this.offset);
      for (let unitIndex = firstIndex; unitIndex < Math.min(firstIndex + interval, unitCount); ++unitIndex) {
        for (const skipBlock of skippers) skipBlock(reader, unitIndex);
      }
      this.offset = reader.offset;
    }
  }
}

/**
 * Throws RangeError if a scan of `jpeg` is truncated or corrupt. `metadataSegments` are views of the segments that may
 * hold an EXIF orientation or an ICC profile.
 */
export function checkJpeg(jpeg: Uint8Array): { metadataSegments: Uint8Array[] } {
  const checker = new JpegChecker(jpeg);
  checker.checkImage();
  return { metadataSegments: checker.metadataSegments };
}
