/** Metres, right-handed, +Y up, as in OpenXR. */
export type Position = readonly [x: number, y: number, z: number];
/** A quaternion. The identity looks along -Z. */
export type Orientation = readonly [x: number, y: number, z: number, w: number];

export type RefusalReason = "bandwidth" | "unreachable" | "offline" | "unsynchronized" | "keyframe" | "timeout";

export type RefusalCause =
  | "uplink_full"
  | "link_full"
  | "downlink_full"
  | "last_hop_full"
  | "site_down"
  | "path_too_long"
  | "slow_camera"
  | "path_lossy"
  | "clock_error"
  | "camera_offline"
  | "phase_gap"
  | "off_air"
  | "no_frames"
  | "late_frames"
  | "keyframe_wait"
  | "layer_limit"
  | "not_permitted"
  | "between_captures"
  | "frame_missing"
  | "missed_instants"
  | "camera_stalled"
  | "outside_share_full"
  | "cpu_full"
  | "unknown";

/** What is behind a refusal's reason, and where. */
export interface RefusalDetail {
  cause: RefusalCause;
  /** The sites and the figures that the cause involves; empty or 0 otherwise. */
  site: string;
  peerSite: string;
  delayMs: number;
  /** What `delayMs` exceeds. */
  delayLimitMs: number;
  capacityMbps: number;
  lossPercent: number;
  /** Such as "the uplink of nyc is full". */
  text: string;
}

export interface InstantTiming {
  /** Whether time references prove that the frames met the deadline. */
  isDeadlineVerified: boolean;
  /** Whether they prove that the frames lie within the window of the viewer's `syncScope`. */
  isWindowVerified: boolean;
  /** The largest difference that two true capture times can have. */
  worstCaseSpreadMs: number;
}

export interface Layer {
  isKeyframe: boolean;
  /** The application's own copy. */
  payload: Uint8Array<ArrayBuffer>;
}

/** `isKeyframe` and `payload` are those of layer 0. */
export interface Frame extends Layer {
  /** "SITE/INDEX". */
  stream: string;
  /** Changes when the camera restarts. */
  epoch: bigint;
  sequence: bigint;
  /** On the clock of `performance.now()`. */
  captureTimeMs: number;
  /** From layer 0 on. Fewer than `publishedLayerCount` only with `acceptsPartialFrames`. */
  layers: Layer[];
  publishedLayerCount: number;
  /** Why the next layer is absent. The cause is "layer_limit" if the viewer does not request it. */
  missingLayer?: RefusalDetail;
}

/** An audio or data track. */
export interface TrackInfo {
  /** "SITE/NAME". */
  track: string;
  /** How to read its payloads, such as "opus". */
  format: string;
  /** It is "lossy" if this viewer has lost a message within the last 2 s. */
  state: "available" | "bandwidth" | "unreachable" | "off_air" | "lossy";
  /** From the gateway of its site to that of the viewer's. */
  routeDelayMs: number;
}

/** A track's messages are byte-identical, in order and without duplicates. */
export interface TrackMessage
  extends Pick<TrackInfo, "track" | "format">, Pick<Frame, "payload" | "epoch" | "sequence" | "captureTimeMs"> {
  /** The message is not proved to be within the deadline. Only a reliable subscription delivers such a message. */
  isLate: boolean;
}

/** Messages of a reliable subscription that will never arrive: `messageCount` of them, from `sequence` on. */
export interface TrackGap extends Pick<TrackMessage, "track" | "format" | "epoch" | "sequence"> {
  messageCount: number;
  /** "withheld" messages were published off the air. */
  reason: "lost" | "withheld";
}

export type ViewerEvent =
  | { type: "view_sent"; viewId: number; ranking: string[] }
  | { type: "view_acked"; viewId: number }
  | { type: "view_refused"; viewId: number; reason: RefusalReason; detail?: RefusalDetail }
  | { type: "stream_status"; stream: string; state: "granted" }
  | { type: "stream_status"; stream: string; state: "refused"; reason: RefusalReason; detail?: RefusalDetail }
  /** Frames captured within 33 ms of each other, in rank order. */
  | { type: "instant"; viewId: number; frames: Frame[]; timing: InstantTiming };

export interface ViewerOptions {
  /**
   * The HTTP listeners of the site's gateways, or of edges. One is enough if it lists the others. A URL may have a
   * reverse proxy's path prefix.
   */
  urls: readonly string[];
  /**
   * Receives each event. `pollTimeMs` is the `performance.now()` at which the event was released, and at which an
   * instant's frames were checked against the deadline.
   */
  onEvent: (event: ViewerEvent, pollTimeMs: number) => void;
  /** Receives the messages of the tracks that `setSubscriptions` selects. */
  onTrackMessage?: (message: TrackMessage) => void;
  onTrackGap?: (gap: TrackGap) => void;
  /** The contents of the gateways' `http.token_file`. */
  token?: string;
  /** The ranker for `setViewpoint`, such as "contribution". Omit it for the default. */
  ranker?: string;
  /**
   * Which frames of an instant lie within 33 ms: all of them ("space", the default), or those of each source site
   * ("site"), so that free-running rigs of any phase appear together. With "independent", an instant holds the frames of
   * only one site and waits for no other: keep a stream's last frame until it is refused, or an instant's view omits it.
   * The default is the space's.
   */
  syncScope?: "space" | "site" | "independent";
  /** From capture to delivery. The space's deadline is the default and the upper limit. */
  deadlineMs?: number;
  /** Whether a frame may hold only its first layers. By default it holds all of them, or its stream is refused. */
  acceptsPartialFrames?: boolean;
  /** How long `connect` waits for the first gateway. The default is 10,000. */
  connectTimeoutMs?: number;
  /** Loads viewcast_core.wasm from this URL, instead of using the copy that this module embeds. */
  coreUrl?: string | URL;
}

export interface Viewpoint {
  position: Position;
  orientation: Orientation;
  /** The full angle of the cone around the look direction. */
  fovRadians: number;
  maxStreamCount: number;
  /** The display's pixels across `fovRadians`. With `acceptsPartialFrames`, dancers that appear small get fewer layers. */
  resolutionPixels?: number;
  /** Width / height of a rectangular picture whose diagonal spans `fovRadians`. Dancers outside it get no rank. */
  aspectRatio?: number;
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
  /** The studio's rotation about +Y, counter-clockwise from above. `cameras` and `dancerPositions` include it. */
  stageYawRadians: number;
  cameras: CameraLayout[];
  /** On the floor, and live if the site publishes them. Without any, one dancer stands at `stage`. */
  dancerPositions: Position[];
}

export type DropCause =
  "late" | "expired" | "overtaken" | "unranked" | "rank_order" | "unsynchronized" | "undecodable" | "malformed";

export interface ViewerStatus {
  siteName: string;
  deadlineMs: number;
  /** False if the servers are edges. */
  hasGateways: boolean;
  /** A viewer that was opened later has taken over the ticket, so this one has stopped for good. */
  isReplaced: boolean;
  /** The connected gateways, by rising index. */
  gateways: { index: number; url: string; isActive: boolean }[];
  /** Of all gateways of the site, or all edges of the show, as a server has listed them last. */
  siteUrls: string[];
  /** Frames that reached the library and were not delivered. */
  dropCounts: Record<DropCause, number>;
}
