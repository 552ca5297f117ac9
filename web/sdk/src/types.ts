/** Metres, right-handed, +Y up, as in OpenXR. */
export type Position = readonly [x: number, y: number, z: number];
/** A quaternion. The identity looks along -Z. */
export type Orientation = readonly [x: number, y: number, z: number, w: number];

export type RefusalReason = "bandwidth" | "unreachable" | "offline" | "unsynchronized" | "keyframe" | "timeout";

export interface Frame {
  /** "SITE/INDEX". */
  stream: string;
  /** Changes when the camera restarts. */
  epoch: bigint;
  sequence: bigint;
  /** On the clock of `performance.now()`. */
  captureTimeMs: number;
  isKeyframe: boolean;
  /** The application's own copy. */
  payload: Uint8Array<ArrayBuffer>;
}

export type ViewerEvent =
  | { type: "view_sent"; viewId: number; ranking: string[] }
  | { type: "view_acked"; viewId: number }
  | { type: "view_refused"; viewId: number; reason: RefusalReason }
  | { type: "stream_status"; stream: string; state: "granted" }
  | { type: "stream_status"; stream: string; state: "refused"; reason: RefusalReason }
  /** Frames captured within 33 ms of each other, in rank order. */
  | { type: "instant"; viewId: number; frames: Frame[] };

export interface ViewerOptions {
  /** The HTTP listeners of the site's gateways. One is enough if its `http.site_urls` lists the others. */
  urls: readonly string[];
  /**
   * Receives each event. `pollTimeMs` is the `performance.now()` at which the event was released, and at which an
   * instant's frames were checked against the deadline.
   */
  onEvent: (event: ViewerEvent, pollTimeMs: number) => void;
  /** The contents of the gateways' `http.token_file`. */
  token?: string;
  /** The ranker for `setViewpoint`, such as "contribution". Omit it for the default. */
  ranker?: string;
  /** How long `connect` waits for the first gateway. The default is 10,000. */
  connectTimeoutMs?: number;
  /** Where viewcast_core.wasm is served. The default is next to this module. */
  coreUrl?: string | URL;
}

export interface Viewpoint {
  position: Position;
  orientation: Orientation;
  /** The full angle of the cone around the look direction. */
  fovRadians: number;
  maxStreamCount: number;
}

export interface CameraLayout {
  stream: string;
  position: Position;
  orientation: Orientation;
  horizontalFovRadians: number;
  verticalFovRadians: number;
}

export interface SiteLayout {
  name: string;
  /** The centre of the stage floor. */
  stage: Position;
  cameras: CameraLayout[];
}

export type DropCause =
  "late" | "expired" | "overtaken" | "unranked" | "rank_order" | "unsynchronized" | "undecodable" | "malformed";

export interface ViewerStatus {
  siteName: string;
  deadlineMs: number;
  /** The connected gateways, by rising index. */
  gateways: { index: number; url: string; isActive: boolean }[];
  /** Frames that reached the library and were not delivered. */
  dropCounts: Record<DropCause, number>;
}
