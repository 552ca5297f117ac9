// Steps through the Huffman-coded blocks of a JPEG scan (ITU-T T.81, annexes F and G) without computing their values.

/** The number of codes of each length from 1 to 16 bits, and then their symbols, as in a DHT segment. */
export type HuffmanTable = Uint8Array;

export const MAX_CODE_LENGTH = 16;
export const COEFFICIENT_COUNT = 64;
/** With a size of 0, this run skips 16 coefficients, and a shorter one ends the block. */
const MAX_RUN_LENGTH = 15;

/** Reads the data of one restart interval, or of a whole scan without restart markers. */
export class EntropyReader {
  private currentByte = 0;
  private bitCount = 0;
  /** The number of following blocks that have no new coefficient. */
  private endOfBandRun = 0;

  /** `offset` is that of the first byte of which no bit has been read. */
  constructor(
    private readonly jpeg: Uint8Array,
    public offset: number,
  ) {}

  takeBit(): number {
    if (this.bitCount === 0) {
      this.currentByte = this.jpeg[this.offset++] ?? 0xff;
      if (this.currentByte === 0xff && this.jpeg[this.offset++] !== 0) {
        throw new RangeError("the colour image is truncated: a scan ends before its last block");
      }
      this.bitCount = 8;
    }
    return (this.currentByte >> --this.bitCount) & 1;
  }

  skipDcCoefficient(table: HuffmanTable): void {
    this.takeBits(this.takeSymbol(table));
  }

  skipSequentialBand(table: HuffmanTable): void {
    for (let index = 1; index < COEFFICIENT_COUNT; ++index) {
      const symbol = this.takeSymbol(table);
      const runLength = symbol >> 4;
      const size = symbol & 15;
      if (size === 0 && runLength < MAX_RUN_LENGTH) return;
      index += runLength;
      this.takeBits(size);
    }
  }

  /** The first scan of the coefficients `firstIndex` to `lastIndex` of `isNonzero`, which it updates. */
  skipProgressiveBand(table: HuffmanTable, isNonzero: Uint8Array, firstIndex: number, lastIndex: number): void {
    for (let index = firstIndex; index <= lastIndex && this.endOfBandRun === 0; ++index) {
      const symbol = this.takeProgressiveSymbol(table);
      const size = symbol & 15;
      index += symbol >> 4;
      this.takeBits(size);
      if (size > 0) isNonzero[index] = 1;
    }
    if (this.endOfBandRun > 0) --this.endOfBandRun;
  }

  /** A later scan of them. Runs count only zero coefficients, and each other one has a correction bit. */
  skipRefinedBand(table: HuffmanTable, isNonzero: Uint8Array, firstIndex: number, lastIndex: number): void {
    for (let index = firstIndex; index <= lastIndex; ++index) {
      const symbol = this.endOfBandRun > 0 ? 0 : this.takeProgressiveSymbol(table);
      const size = symbol & 15;
      if (size > 1) throw new RangeError(`the colour image refines a coefficient by ${size} bits, expected 1`);
      this.takeBits(size);
      for (let runLength = this.endOfBandRun > 0 ? COEFFICIENT_COUNT : symbol >> 4; index <= lastIndex; ++index) {
        if (isNonzero[index] === 1) this.takeBit();
        else if (--runLength < 0) break;
      }
      if (size > 0) isNonzero[index] = 1;
    }
    if (this.endOfBandRun > 0) --this.endOfBandRun;
  }

  private takeBits(count: number): number {
    let value = 0;
    for (let index = 0; index < count; ++index) value = (value << 1) | this.takeBit();
    return value;
  }

  private takeSymbol(table: HuffmanTable): number {
    let symbolOffset = MAX_CODE_LENGTH;
    let codeIndex = 0; // Relative to the first code of the current length.
    for (let length = 1; length <= MAX_CODE_LENGTH; ++length) {
      const codeCount = table[length - 1] ?? 0;
      codeIndex = 2 * codeIndex + this.takeBit();
      if (codeIndex < codeCount) return table[symbolOffset + codeIndex] ?? 0;
      codeIndex -= codeCount;
      symbolOffset += codeCount;
    }
    throw new RangeError(`the colour image has an invalid Huffman code before offset ${this.offset}`);
  }

  private takeProgressiveSymbol(table: HuffmanTable): number {
    const symbol = this.takeSymbol(table);
    const runLength = symbol >> 4;
    if ((symbol & 15) === 0 && runLength < MAX_RUN_LENGTH) {
      this.endOfBandRun = (1 << runLength) + this.takeBits(runLength);
    }
    return symbol;
  }
}
