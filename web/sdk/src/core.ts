// The typed boundary of viewcast_core.wasm, whose other half is web/wasm/exports.cpp. It converts values and holds no
// viewer logic.
import coreBytes from "viewcast_core.wasm";
import type {
  DropCause,
  Frame,
  InstantTiming,
  Layer,
  RefusalCause,
  RefusalDetail,
  RefusalReason,
  SiteLayout,
  TrackGap,
  TrackInfo,
  TrackMessage,
  ViewerEvent,
  ViewerOptions,
  Viewpoint,
} from "./types.js";

type Pointer = number;

interface CoreExports {
  memory: WebAssembly.Memory;
  _initialize(): void;
  allocateInput(size: number): Pointer;
  createViewer(syncScope: number, deadlineMs: number, acceptsPartialFrames: number, seed: number): Pointer;
  addUrl(): void;
  recordSocketOpen(nowMs: number, socketId: number): void;
  recordSocketClose(nowMs: number, socketId: number): void;
  recordSuspension(nowMs: number): void;
  receiveMessage(nowMs: number, socketId: number): void;
  reportServers(): void;
  hasEdges(): number;
  isReplaced(): number;
  getSiteUrl(index: number): number;
  getSiteName(): Pointer;
  advance(nowMs: number): number;
  setRanking(nowMs: number): Pointer;
  setViewpoint(nowMs: number, ...values: number[]): Pointer;
  setHiddenSites(nowMs: number): Pointer;
  setLayerLimit(nowMs: number, maxLayerCount: number): Pointer;
  pollEvent(nowMs: number): void;
  setSubscriptions(nowMs: number, isReliable: number): Pointer;
  pollTrackMessage(nowMs: number): void;
  reportTracks(): void;
  reportLayout(): void;
  getDeadlineMs(): number;
  getDropCount(cause: number): number;
}

/** A connection that a gateway or an edge has accepted, or a URL without one. */
export interface Server {
  url: string;
  lastError: string;
  /** Undefined without a connection. */
  index: number | undefined;
  isActive: boolean;
}

/** Its functions are called from inside the core, and must not call the core. */
export interface CoreHost {
  sendMessage(socketId: number, message: Uint8Array<ArrayBuffer>): void;
  openSocket(socketId: number, url: string): void;
  closeSocket(socketId: number): void;
}

// In the order of FrameDropCause.
const DROP_CAUSES: DropCause[] = [
  "late",
  "expired",
  "overtaken",
  "unranked",
  "rank_order",
  "unsynchronized",
  "undecodable",
  "malformed",
];
// In the order of SyncScope.
const SYNC_SCOPES = ["space", "site", "independent"];
const MAX_ARGUMENT = 1_000_000;
const WASI_BAD_DESCRIPTOR = 8;

// WebAssembly would silently wrap a number that is out of range.
function checkRange(name: string, value: number): number {
  if (value >= 0 && value <= MAX_ARGUMENT) return value;
  throw new RangeError(`${name} is ${value}, expected 0 to ${MAX_ARGUMENT}`);
}

export class Core {
  exports!: CoreExports;
  // What the imports have collected during the current call.
  #strings: string[] = [];
  #layers: Layer[] = [];
  #frames: Frame[] = [];
  #detail: RefusalDetail | undefined;
  #event: ViewerEvent | undefined;
  #servers: Server[] = [];
  #sites: SiteLayout[] = [];
  #tracks: TrackInfo[] = [];
  #trackMessages: (TrackMessage | TrackGap)[] = [];

  static async load(options: ViewerOptions, host: CoreHost): Promise<Core> {
    const { ranker = "", syncScope, deadlineMs = 0, acceptsPartialFrames = false } = options;
    const scopeIndex = SYNC_SCOPES.indexOf(syncScope ?? "");
    if (syncScope !== undefined && scopeIndex < 0)
      throw new RangeError(`syncScope is "${syncScope}", expected "space", "site" or "independent"`);
    checkRange("deadlineMs", deadlineMs);
    const core = new Core();
    // The C library links these for the message of a failed assertion, which then ends in a trap.
    const rejectCall = () => WASI_BAD_DESCRIPTOR;
    const imports = {
      host: core.#createImports(host),
      wasi_snapshot_preview1: { fd_close: rejectCall, fd_seek: rejectCall, fd_write: rejectCall },
    };
    const { instance } = await (options.coreUrl
      ? WebAssembly.instantiateStreaming(fetch(options.coreUrl), imports)
      : WebAssembly.instantiate(coreBytes, imports));
    core.exports = instance.exports as unknown as CoreExports;
    core.exports._initialize();
    core.#writeInput(new TextEncoder().encode(ranker));
    const seed = Math.floor(Math.random() * 2 ** 31);
    core.#throwIfError(core.exports.createViewer(scopeIndex, deadlineMs, acceptsPartialFrames ? 1 : 0, seed));
    return core;
  }

  addUrl(url: string): void {
    this.#writeInput(new TextEncoder().encode(url));
    this.exports.addUrl();
  }

  receiveMessage(socketId: number, message: Uint8Array): void {
    this.#writeInput(message);
    this.exports.receiveMessage(performance.now(), socketId);
  }

  listServers(): Server[] {
    this.exports.reportServers();
    return this.#servers.splice(0);
  }

  /** Undefined until a server has accepted the viewer. */
  listSiteUrls(): string[] {
    const urls: string[] = [];
    for (let pointer; (pointer = this.exports.getSiteUrl(urls.length)) !== 0;) urls.push(this.#readString(pointer));
    return urls;
  }

  getSiteName(): string | undefined {
    const name = this.exports.getSiteName();
    return name === 0 ? undefined : this.#readString(name);
  }

  setRanking(streams: readonly string[]): void {
    this.#writeNames("stream", streams);
    this.#throwIfError(this.exports.setRanking(performance.now()));
  }

  setViewpoint(viewpoint: Viewpoint): void {
    const { position, orientation, fovRadians, maxStreamCount, resolutionPixels = 0, aspectRatio = 0 } = viewpoint;
    checkRange("resolutionPixels", resolutionPixels);
    this.#throwIfError(
      this.exports.setViewpoint(
        performance.now(),
        ...position,
        ...orientation,
        fovRadians,
        maxStreamCount,
        resolutionPixels,
        aspectRatio,
      ),
    );
  }

  setHiddenSites(siteNames: readonly string[]): void {
    this.#writeNames("site", siteNames);
    this.#throwIfError(this.exports.setHiddenSites(performance.now()));
  }

  setLayerLimit(stream: string, maxLayerCount: number): void {
    this.#writeInput(new TextEncoder().encode(stream));
    this.#throwIfError(this.exports.setLayerLimit(performance.now(), checkRange("maxLayerCount", maxLayerCount)));
  }

  pollEvent(nowMs: number): ViewerEvent | undefined {
    this.#event = undefined;
    this.exports.pollEvent(nowMs);
    return this.#event;
  }

  setSubscriptions(tracks: readonly string[], isReliable: boolean): void {
    this.#writeNames("track", tracks);
    this.#throwIfError(this.exports.setSubscriptions(performance.now(), Number(isReliable)));
  }

  pollTrackMessage(): TrackMessage | TrackGap | undefined {
    this.exports.pollTrackMessage(performance.now());
    return this.#trackMessages.pop();
  }

  listTracks(): TrackInfo[] {
    this.exports.reportTracks();
    return this.#tracks.splice(0);
  }

  getLayout(): SiteLayout[] {
    this.exports.reportLayout();
    return this.#sites.splice(0);
  }

  getDropCounts(): Record<DropCause, number> {
    const entries = DROP_CAUSES.map((cause, index) => [cause, this.exports.getDropCount(index)]);
    return Object.fromEntries(entries) as Record<DropCause, number>;
  }

  #createImports(host: CoreHost): WebAssembly.ModuleImports {
    const addString = (text: Pointer) => this.#strings.push(this.#readString(text));
    return {
      sendMessage: (socketId: number, bytes: Pointer, size: number) =>
        host.sendMessage(socketId, this.#copyBytes(bytes, size)),
      openSocket: (socketId: number, url: Pointer) => host.openSocket(socketId, this.#readString(url)),
      closeSocket: (socketId: number) => host.closeSocket(socketId),
      addServer: (url: Pointer, lastError: Pointer, isConnected: number, index: number, isActive: number) =>
        this.#servers.push({
          url: this.#readString(url),
          lastError: this.#readString(lastError),
          index: isConnected ? index : undefined,
          isActive: isActive !== 0,
        }),
      addStream: addString,
      ...this.#createEventImports(),
      ...this.#createTrackImports(),
      addSite: (name: Pointer, stage: Pointer, stageYawRadians: number) =>
        this.#sites.push({
          name: this.#readString(name),
          stage: this.#readFloats(stage, 3),
          stageYawRadians,
          cameras: [],
          dancerPositions: [],
        }),
      addDancer: (position: Pointer) => this.#sites.at(-1)?.dancerPositions.push(this.#readFloats(position, 3)),
      addCamera: (
        index: number,
        position: Pointer,
        orientation: Pointer,
        horizontalFovRadians: number,
        verticalFovRadians: number,
      ) => {
        const site = this.#sites.at(-1);
        site?.cameras.push({
          stream: `${site.name}/${index}`,
          position: this.#readFloats(position, 3),
          orientation: this.#readFloats(orientation, 4),
          horizontalFovRadians,
          verticalFovRadians,
        });
      },
    };
  }

  #createEventImports(): WebAssembly.ModuleImports {
    return {
      addLayer: (isKeyframe: number, payload: Pointer, size: number) =>
        this.#layers.push({ isKeyframe: isKeyframe !== 0, payload: this.#copyBytes(payload, size) }),
      addFrame: (
        stream: Pointer,
        epoch: bigint,
        sequence: bigint,
        captureTimeMs: number,
        publishedLayerCount: number,
      ) =>
        this.#frames.push({
          ...(this.#layers[0] as Layer),
          stream: this.#readString(stream),
          epoch: BigInt.asUintN(64, epoch),
          sequence: BigInt.asUintN(64, sequence),
          captureTimeMs,
          layers: this.#layers.splice(0),
          publishedLayerCount,
          missingLayer: this.#takeDetail(),
        }),
      finishInstant: (
        viewId: number,
        isDeadlineVerified: number,
        isWindowVerified: number,
        worstCaseSpreadMs: number,
      ) => {
        const timing: InstantTiming = {
          isDeadlineVerified: isDeadlineVerified !== 0,
          isWindowVerified: isWindowVerified !== 0,
          worstCaseSpreadMs,
        };
        this.#event = { type: "instant", viewId, frames: this.#frames.splice(0), timing };
      },
      setDetail: (
        cause: Pointer,
        site: Pointer,
        peerSite: Pointer,
        delayMs: number,
        delayLimitMs: number,
        capacityMbps: number,
        lossPercent: number,
        text: Pointer,
      ) => {
        this.#detail = {
          cause: this.#readString(cause) as RefusalCause,
          site: this.#readString(site),
          peerSite: this.#readString(peerSite),
          delayMs,
          delayLimitMs,
          capacityMbps,
          lossPercent,
          text: this.#readString(text),
        };
      },
      finishEvent: (type: number, viewId: number, reason: Pointer) => {
        this.#event = this.#createEvent(type, viewId, this.#readString(reason) as RefusalReason | "none");
      },
    };
  }

  #createTrackImports(): WebAssembly.ModuleImports {
    const readTrack = (site: Pointer, name: Pointer, format: Pointer) => ({
      track: `${this.#readString(site)}/${this.#readString(name)}`,
      format: this.#readString(format),
    });
    return {
      addTrack: (site: Pointer, name: Pointer, format: Pointer, state: Pointer, routeDelayMs: number) =>
        this.#tracks.push({
          ...readTrack(site, name, format),
          state: this.#readString(state) as TrackInfo["state"],
          routeDelayMs,
        }),
      finishTrackMessage: (
        site: Pointer,
        name: Pointer,
        format: Pointer,
        payload: Pointer,
        size: number,
        epoch: bigint,
        sequence: bigint,
        captureTimeMs: number,
        isLate: number,
      ) =>
        this.#trackMessages.push({
          ...readTrack(site, name, format),
          payload: this.#copyBytes(payload, size),
          epoch,
          sequence: BigInt.asUintN(64, sequence),
          captureTimeMs,
          isLate: isLate !== 0,
        }),
      finishTrackGap: (
        site: Pointer,
        name: Pointer,
        format: Pointer,
        epoch: bigint,
        sequence: bigint,
        messageCount: number,
        reason: Pointer,
      ) =>
        this.#trackMessages.push({
          ...readTrack(site, name, format),
          epoch,
          sequence,
          messageCount,
          reason: this.#readString(reason) as TrackGap["reason"],
        }),
    };
  }

  // `type` is a ViewerEvent::Type other than kInstant.
  #createEvent(type: number, viewId: number, reason: RefusalReason | "none"): ViewerEvent {
    const streams = this.#strings.splice(0);
    const stream = streams[0] ?? "";
    const detail = this.#takeDetail();
    if (type === 1) return { type: "view_sent", viewId, ranking: streams };
    if (type === 2) return { type: "view_acked", viewId };
    if (reason === "none") return { type: "stream_status", stream, state: "granted" };
    return type === 3
      ? { type: "view_refused", viewId, reason, detail }
      : { type: "stream_status", stream, state: "refused", reason, detail };
  }

  #takeDetail(): RefusalDetail | undefined {
    const detail = this.#detail;
    this.#detail = undefined;
    return detail;
  }

  #writeInput(bytes: Uint8Array): void {
    // The allocation may grow the memory, which replaces its buffer.
    const pointer = this.exports.allocateInput(bytes.length);
    new Uint8Array(this.exports.memory.buffer).set(bytes, pointer);
  }

  #writeNames(kind: string, names: readonly string[]): void {
    if (names.some((name) => name.includes("\0"))) throw new RangeError(`a ${kind} name contains a zero byte`);
    this.#writeInput(new TextEncoder().encode(names.map((name) => `${name}\0`).join("")));
  }

  #throwIfError(error: Pointer): void {
    if (error !== 0) throw new RangeError(this.#readString(error));
  }

  #copyBytes(pointer: Pointer, size: number): Uint8Array<ArrayBuffer> {
    return new Uint8Array(this.exports.memory.buffer, pointer, size).slice();
  }

  #readString(pointer: Pointer): string {
    const bytes = new Uint8Array(this.exports.memory.buffer, pointer);
    return new TextDecoder().decode(bytes.subarray(0, bytes.indexOf(0)));
  }

  #readFloats(pointer: Pointer, count: 3): [number, number, number];
  #readFloats(pointer: Pointer, count: 4): [number, number, number, number];
  #readFloats(pointer: Pointer, count: number): number[] {
    return Array.from(new Float32Array(this.exports.memory.buffer, pointer, count));
  }
}
