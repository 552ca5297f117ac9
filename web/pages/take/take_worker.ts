// Reads and decodes a take for the page, whose thread renders. Each TakeReader has a port, and each
// request another for its one reply.
import { getErrorMessage } from "../dom.js";
import { decodeSurfaceImage, type SurfaceImage } from "../viewer/surface_image.js";
import { TakeFile, type TakeItem, type TakeSummary } from "./take_file.js";

export interface PictureRequest {
  timeSeconds: number;
  /** Best first. The first `streamCount` that have a frame at that time are decoded. */
  ranking: string[];
  streamCount: number;
}

export interface TakePicture {
  /** By stream. An image that the previous picture had is undefined. */
  images: Map<string, SurfaceImage | undefined>;
  /** Why a stream cannot be shown. */
  problem?: string;
}

export interface TakeCalls {
  openFile(file: File): Promise<TakeSummary>;
  /** At most one call may be pending. */
  readPicture(request: PictureRequest): Promise<TakePicture>;
  readAudio(segmentIndex: number): Promise<TakeItem[]>;
  isSegmentReadable(segmentIndex: number): Promise<boolean>;
}

// A frame stays in the picture for this long unless another replaces it, as in an exported video.
const MAX_FRAME_AGE_SECONDS = 1;

interface OpenTake {
  take: TakeFile;
  summary: TakeSummary;
  /** The time of each stream's frame in the previous picture. */
  shownTimes: Map<string, number>;
}

async function findFrames(opened: OpenTake, timeSeconds: number): Promise<Map<string, TakeItem>> {
  const endSeconds = timeSeconds + opened.summary.periodSeconds / 2;
  const index = Math.floor(endSeconds);
  // The earlier segment only fills in slow cameras, so its damage is ignored.
  const segments = await Promise.all([
    opened.take.readSegment(index - 1).catch(() => []),
    opened.take.readSegment(index),
  ]);
  const isCurrent = (item: TakeItem) =>
    item.timeSeconds <= endSeconds && item.timeSeconds >= timeSeconds - MAX_FRAME_AGE_SECONDS;
  return new Map(
    segments
      .flat()
      .filter(isCurrent)
      .map((item) => [item.source, item]),
  );
}

async function readPicture(
  opened: OpenTake,
  { timeSeconds, ranking, streamCount }: PictureRequest,
): Promise<TakePicture> {
  const previousTimes = opened.shownTimes;
  opened.shownTimes = new Map();
  const frames = await findFrames(opened, timeSeconds);
  const picture: TakePicture = { images: new Map() };
  for (const { source, timeSeconds: frameSeconds, layers } of ranking.flatMap((stream) => frames.get(stream) ?? [])) {
    if (picture.images.size >= streamCount) break;
    try {
      const isShown = previousTimes.get(source) === frameSeconds;
      picture.images.set(source, isShown ? undefined : await decodeSurfaceImage(makeFrame(layers)));
      opened.shownTimes.set(source, frameSeconds);
    } catch (error) {
      picture.problem = `Camera ${source} cannot be shown: ${getErrorMessage(error)}`;
    }
  }
  // Playback then finds the next segment in memory. Its own request reports any damage.
  opened.take.readSegment(Math.floor(timeSeconds) + 1).catch(() => []);
  return picture;
}

function makeFrame(layers: Uint8Array<ArrayBuffer>[]): Parameters<typeof decodeSurfaceImage>[0] {
  return { layers: layers.map((payload) => ({ payload, isKeyframe: true })) };
}

function serveReader(readerPort: MessagePort): void {
  let opened: OpenTake;
  const calls: TakeCalls = {
    async openFile(file) {
      opened = { ...(await TakeFile.open(file)), shownTimes: new Map() };
      return opened.summary;
    },
    readPicture: (request) => readPicture(opened, request),
    isSegmentReadable: (segmentIndex) => opened.take.isSegmentReadable(segmentIndex),
    async readAudio(segmentIndex) {
      const items = await opened.take.readSegment(segmentIndex);
      // A copy, since a message would otherwise carry the whole chunk that the payload is a view of.
      return items
        .filter(({ source }) => opened.summary.audioFormats.has(source))
        .map((item) => ({ ...item, layers: item.layers.map((layer) => layer.slice()) }));
    },
  };
  readerPort.onmessage = ({
    data: [name, argument],
    ports: [port],
  }: MessageEvent<[keyof TakeCalls, File & PictureRequest & number]>) =>
    void calls[name](argument).then(
      (result) => port?.postMessage({ result }),
      (error: unknown) => port?.postMessage({ error: getErrorMessage(error) }),
    );
}

onmessage = ({ ports }: MessageEvent) => ports.forEach(serveReader);
