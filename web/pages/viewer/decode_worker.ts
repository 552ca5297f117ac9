// Decodes instants for the page. Decoding takes many tasks, and on the page's thread each would wait for a rendering.
// Frames come straight from the viewer's worker. An instant that arrives during a decode waits, and a newer one replaces it.
// That goes by studio, because a FrameHold sends the held studios of an instant apart from the others.
import type { Frame } from "viewcast";
import { getSiteName } from "./shown_images.js";
import { decodeSurfaceImage, type SurfaceImage } from "./surface_image.js";

export interface DecodedInstant {
  /** By stream. */
  images: Map<string, SurfaceImage>;
  /** Why a frame could not be decoded, by stream. */
  errors: Map<string, unknown>;
}

/** A port that delivers each instant's frames and gets the milliseconds of each decode, or the acknowledgment of one DecodedInstant. */
export type DecoderRequest = MessagePort | "acknowledgment";

// Bounds the queue of a page that has stalled.
const MAX_UNACKNOWLEDGED_COUNT = 4;

let framePort: MessagePort | undefined;
let unacknowledgedCount = 0;
let pendingFrames: Frame[] | undefined;
let isDecoding = false;

async function decodeInstant(frames: Frame[]): Promise<DecodedInstant> {
  const instant: DecodedInstant = { images: new Map(), errors: new Map() };
  await Promise.all(
    frames.map((frame) =>
      decodeSurfaceImage(frame).then(
        (image) => instant.images.set(frame.stream, image),
        (error: unknown) => instant.errors.set(frame.stream, error),
      ),
    ),
  );
  return instant;
}

async function decodePendingFrames(): Promise<void> {
  while (pendingFrames && !isDecoding && unacknowledgedCount < MAX_UNACKNOWLEDGED_COUNT) {
    const frames = pendingFrames;
    pendingFrames = undefined;
    isDecoding = true;
    const startTimeMs = performance.now();
    const instant = await decodeInstant(frames);
    framePort?.postMessage(performance.now() - startTimeMs);
    isDecoding = false;
    ++unacknowledgedCount;
    const transfer = [...instant.images.values()].flatMap(({ depths, colors }) => [depths.buffer, colors.buffer]);
    postMessage(instant, { transfer });
  }
}

function receiveFrames({ data }: MessageEvent<Frame[]>): void {
  const siteNames = new Set(data.map(({ stream }) => getSiteName(stream)));
  pendingFrames = [...data, ...(pendingFrames ?? []).filter(({ stream }) => !siteNames.has(getSiteName(stream)))];
  void decodePendingFrames();
}

onmessage = ({ data }: MessageEvent<DecoderRequest>) => {
  if (data === "acknowledgment") --unacknowledgedCount;
  else (framePort = data).onmessage = receiveFrames;
  void decodePendingFrames();
};
