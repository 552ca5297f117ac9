// Reads a finished recording through its index, one second at a time. docs/recording.md has the format.
// Times are in seconds from the first frame or message, as for `viewcast export --start-s`.
import { McapIndexedReader, Opcode, type McapTypes } from "@mcap/core";
import type { SiteLayout } from "viewcast";
import { getErrorMessage } from "../dom.js";
import { REMEDY } from "./take_verdict.js";

export interface TakeGap {
  kind: string;
  startSeconds: number;
  endSeconds: number;
  text: string;
}

export interface TakeSummary {
  durationSeconds: number;
  /** When every stream has begun that does so within MAX_JOIN_SECONDS. The studios start one after another. */
  joinSeconds: number;
  periodSeconds: number;
  streams: string[];
  /** By track. */
  audioFormats: Map<string, string>;
  /** In order. Each has the sites of the earlier ones too. */
  layouts: { timeSeconds: number; sites: SiteLayout[] }[];
  /** Only a file of `viewcast take merge` has it. */
  report?: { takeName: string; isComplete: boolean; gaps: TakeGap[]; notes: string[] };
}

/** A frame, or a message of an audio track, whose payload is layer 0. */
export interface TakeItem {
  source: string;
  timeSeconds: number;
  layers: Uint8Array<ArrayBuffer>[];
}

interface LayoutDocument {
  sites: {
    name: string;
    stage: SiteLayout["stage"];
    stage_yaw_radians?: number;
    cameras: { index: number; position: SiteLayout["stage"]; orientation: [number, number, number, number] }[];
  }[];
}

interface ReportDocument {
  take: string;
  is_complete: boolean;
  gaps: { kind: string; start_us: number; end_us: number; text: string }[];
  notes: string[];
}

const FRAME_ENCODINGS = ["viewcast.frame.v1", "viewcast.frame.v2"];
const AUDIO_FORMATS = ["opus", "music"];
// The key-frame flags, the epoch and the sequence number.
const ITEM_HEADER_SIZE = 17;
const MAX_READ_SIZE = 65 << 20;
// The library keeps the parsed index in memory, at several times its size.
const MAX_INDEX_SIZE = 512 << 20;
const RECORD_HEADER_SIZE = 9;
// The footer record and the final magic number.
const TRAILER_SIZE = 37;
const MAX_CACHED_SEGMENT_COUNT = 6;
const DEFAULT_PERIOD_US = 33_333;
const MAX_JOIN_SECONDS = 3;
const MAGIC = "\x89MCAP0\r\n";

class IndexSizeError extends RangeError {}

async function readBytes(file: File, offset: number, size: number): Promise<Uint8Array<ArrayBuffer>> {
  return new Uint8Array(await file.slice(offset, offset + size).arrayBuffer());
}

// The library reads the whole index at once, from the data section's final record to the footer.
async function readRecords(file: File, offset: number, size: number): Promise<Uint8Array> {
  if (size > MAX_READ_SIZE) {
    const isIndex =
      offset + size === file.size - TRAILER_SIZE && (await readBytes(file, offset, 1)).includes(Opcode.DATA_END);
    if (!isIndex) throw new RangeError(`a record of ${size} bytes exceeds the limit of ${MAX_READ_SIZE}`);
    if (size > MAX_INDEX_SIZE) {
      throw new IndexSizeError(
        `Its index has ${Math.ceil(size / 2 ** 20)} MiB, and this page holds ${MAX_INDEX_SIZE >> 20} MiB. "viewcast export" has no such limit.`,
      );
    }
  }
  return readBytes(file, offset, size);
}

// The first chunk follows the header record.
async function endsWithinFirstChunk(file: File): Promise<boolean> {
  let offset = MAGIC.length;
  for (let count = 0; count < 2; ++count) {
    const header = await readBytes(file, offset, RECORD_HEADER_SIZE);
    if (header.length < RECORD_HEADER_SIZE) return true;
    const size = Number(new DataView(header.buffer).getBigUint64(1, true));
    if (size > MAX_READ_SIZE) return false;
    offset += RECORD_HEADER_SIZE + size;
  }
  return offset > file.size;
}

async function openReader(file: File): Promise<McapIndexedReader> {
  if (String.fromCharCode(...(await readBytes(file, 0, MAGIC.length))) !== MAGIC)
    throw new Error("It is not a recording: it does not start with the MCAP magic number.");
  const readable = {
    size: () => Promise.resolve(BigInt(file.size)),
    read: (offset: bigint, size: bigint) => readRecords(file, Number(offset), Number(size)),
  };
  const reader = await McapIndexedReader.Initialize({ readable }).catch(async (error: unknown) => {
    if (error instanceof IndexSizeError) throw error;
    console.warn(getErrorMessage(error));
    const remedy = (await endsWithinFirstChunk(file))
      ? "It ends within its first chunk, so nothing can be recovered. Copy it again, or merge its parts again."
      : REMEDY;
    throw new Error(`It is unfinished or damaged, and has no index. ${remedy}`);
  });
  if (reader.chunkIndexes.some(({ compression }) => compression !== "")) throw new Error(`It is compressed. ${REMEDY}`);
  return reader;
}

function splitLayers(data: Uint8Array<ArrayBuffer>): Uint8Array<ArrayBuffer>[] {
  const view = new DataView(data.buffer, data.byteOffset, data.length);
  const layers = [];
  for (let offset = 0; offset < data.length; offset += 4 + view.getUint32(offset, true))
    layers.push(data.subarray(offset + 4, offset + 4 + view.getUint32(offset, true)));
  return layers;
}

function convertSite({ name, stage, stage_yaw_radians = 0, cameras }: LayoutDocument["sites"][0]): SiteLayout {
  return {
    name,
    stage,
    stageYawRadians: stage_yaw_radians,
    dancerPositions: [],
    // The page draws no camera icons, which alone need the fields of view.
    cameras: cameras.map(({ index, position, orientation }) => ({
      stream: `${name}/${index}`,
      position,
      orientation,
      horizontalFovRadians: 0,
      verticalFovRadians: 0,
    })),
  };
}

export class TakeFile {
  readonly #segments = new Map<number, Promise<TakeItem[]>>();
  readonly #channels: McapTypes.Channel[];
  #startTimeNs = 0n;

  private constructor(private readonly reader: McapIndexedReader) {
    this.#channels = [...reader.channelsById.values()].filter(({ messageEncoding }) =>
      [...FRAME_ENCODINGS, "viewcast.track.v1"].includes(messageEncoding),
    );
  }

  /** Rejects with a message for the user. */
  static async open(file: File): Promise<{ take: TakeFile; summary: TakeSummary }> {
    const take = new TakeFile(await openReader(file));
    if (take.#channels.length === 0) throw new Error("It has no frames and no messages.");
    const summary = await take.#summarize().catch((error: unknown) => {
      throw new Error(`It is damaged: ${getErrorMessage(error)}. ${REMEDY}`);
    });
    return { take, summary };
  }

  /** The frames and audio messages from `index` to `index + 1` seconds, in order. Rejects for a damaged chunk. */
  readSegment(index: number): Promise<TakeItem[]> {
    const segment =
      this.#segments.get(index) ??
      this.#loadSegment(index).catch((error: unknown) => {
        // A DOMException concerns the access to the file, as when it has changed since it was chosen.
        if (error instanceof DOMException) throw new Error(`${error.message} Open it again.`);
        console.warn(getErrorMessage(error));
        throw new Error(`it is damaged. ${REMEDY}`);
      });
    this.#segments.delete(index);
    this.#segments.set(index, segment);
    for (const oldIndex of [...this.#segments.keys()].slice(0, -MAX_CACHED_SEGMENT_COUNT))
      this.#segments.delete(oldIndex);
    return segment;
  }

  /** Reads a segment without caching it. */
  async isSegmentReadable(index: number): Promise<boolean> {
    return this.#loadSegment(index).then(
      () => true,
      () => false,
    );
  }

  #toSeconds(timeNs: bigint): number {
    return Number(timeNs - this.#startTimeNs) / 1e9;
  }

  #listAudioChannels(): McapTypes.Channel[] {
    return this.#channels.filter(({ metadata }) => AUDIO_FORMATS.includes(metadata.get("format") ?? ""));
  }

  #listFrameChannels(): McapTypes.Channel[] {
    return this.#channels.filter(({ messageEncoding }) => FRAME_ENCODINGS.includes(messageEncoding));
  }

  async #loadSegment(index: number): Promise<TakeItem[]> {
    if (index < 0) return [];
    const startTime = this.#startTimeNs + BigInt(index) * 1_000_000_000n;
    const topics = [...this.#listFrameChannels(), ...this.#listAudioChannels()].map(({ topic }) => topic);
    const items: TakeItem[] = [];
    for await (const message of this.reader.readMessages({ topics, startTime, endTime: startTime + 999_999_999n })) {
      const channel = this.reader.channelsById.get(message.channelId);
      const data = (message.data as Uint8Array<ArrayBuffer>).subarray(ITEM_HEADER_SIZE);
      items.push({
        source: channel?.topic ?? "",
        timeSeconds: this.#toSeconds(message.logTime),
        layers: channel?.messageEncoding === "viewcast.frame.v2" ? splitLayers(data) : [data],
      });
    }
    return items;
  }

  async #readDocuments<Document>(topic: string): Promise<{ timeSeconds: number; document: Document }[]> {
    const documents = [];
    for await (const { logTime, data } of this.reader.readMessages({ topics: [topic] })) {
      const document = JSON.parse(new TextDecoder().decode(data)) as Document;
      documents.push({ timeSeconds: this.#toSeconds(logTime), document });
    }
    return documents;
  }

  async #readEdgeTime(reverse: boolean): Promise<bigint> {
    const topics = this.#channels.map(({ topic }) => topic);
    for await (const { logTime } of this.reader.readMessages({ topics, reverse })) return logTime;
    throw new Error("its index lists no message");
  }

  async #findJoinTime(streams: string[]): Promise<number> {
    const absentStreams = new Set(streams);
    let joinSeconds = 0;
    for (let index = 0; index < MAX_JOIN_SECONDS && absentStreams.size > 0; ++index) {
      for (const { source, timeSeconds } of await this.readSegment(index).catch(() => []))
        if (absentStreams.delete(source)) joinSeconds = timeSeconds;
    }
    return joinSeconds;
  }

  async #summarize(): Promise<TakeSummary> {
    this.#startTimeNs = await this.#readEdgeTime(false);
    const frameChannels = this.#listFrameChannels();
    const streams = [...new Set(frameChannels.map(({ topic }) => topic))];
    // A site that no layout names stands at the origin.
    const sites = new Map<string, SiteLayout>();
    for (const name of streams.map((stream) => stream.slice(0, stream.indexOf("/"))))
      sites.set(name, convertSite({ name, stage: [0, 0, 0], cameras: [] }));
    const layouts = (await this.#readDocuments<LayoutDocument>("viewcast.layout")).map(({ timeSeconds, document }) => {
      for (const site of document.sites) if (sites.has(site.name)) sites.set(site.name, convertSite(site));
      return { timeSeconds, sites: [...sites.values()] };
    });
    const report = (await this.#readDocuments<ReportDocument>("viewcast.take")).at(-1)?.document;
    const toSeconds = (timeUs: number) => this.#toSeconds(BigInt(timeUs) * 1000n);
    return {
      durationSeconds: this.#toSeconds(await this.#readEdgeTime(true)),
      joinSeconds: await this.#findJoinTime(streams),
      periodSeconds: (Number(frameChannels[0]?.metadata.get("tick_period_us")) || DEFAULT_PERIOD_US) / 1e6,
      streams,
      audioFormats: new Map(
        this.#listAudioChannels().map(({ topic, metadata }) => [topic, metadata.get("format") ?? ""]),
      ),
      layouts: layouts.length > 0 ? layouts : [{ timeSeconds: 0, sites: [...sites.values()] }],
      report: report && {
        takeName: report.take,
        isComplete: report.is_complete,
        gaps: report.gaps.map(({ kind, start_us, end_us, text }) => ({
          kind,
          startSeconds: toSeconds(start_us),
          endSeconds: toSeconds(end_us),
          text,
        })),
        notes: report.notes,
      },
    };
  }
}
