// Drives the viewer core with WebSockets and timers. Ranking, playout and the choice of server are the core's.
import { Core } from "./core.js";
import { GatewaySockets } from "./gateway_socket.js";
import { SuspensionDetector } from "./suspension_detector.js";
import type { SiteLayout, TrackInfo, ViewerOptions, ViewerStatus, Viewpoint } from "./types.js";

const DEFAULT_CONNECT_TIMEOUT_MS = 10_000;
// A timer with a longer delay fires at once.
const MAX_CONNECT_TIMEOUT_MS = 2 ** 31 - 1;
const MAX_TIMER_DELAY_MS = 1000;

function callListener(call: () => void): void {
  try {
    call();
  } catch (error) {
    reportError(error);
  }
}

// The path stays, because a reverse proxy may serve a gateway under a prefix.
function normalizeUrl(url: string): string {
  const { origin, pathname, protocol } = new URL(url);
  if (protocol !== "http:" && protocol !== "https:") throw new RangeError(`URL "${url}" is neither http nor https`);
  return origin + pathname.replace(/\/[^/]*\.html$/, "");
}

/** One viewer of a space. It works in a window and in a worker. */
export class Viewer {
  #core!: Core;
  readonly #options: ViewerOptions;
  readonly #sockets: GatewaySockets;
  readonly #suspensionDetector = new SuspensionDetector();
  #siteName: string | undefined;
  #resolveConnection: (() => void) | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #timerTimeMs = Infinity;
  #isClosed = false;
  #hasSubscriptions = false;

  private constructor(options: ViewerOptions) {
    this.#options = options;
    this.#sockets = new GatewaySockets(options.token?.trim(), {
      onOpen: (socketId) => this.#core.exports.recordSocketOpen(performance.now(), socketId),
      onMessage: (socketId, message) => {
        // The core ignores a message of a socket that it has closed for a suspension.
        this.#recoverFromSuspension();
        this.#core.receiveMessage(socketId, message);
        this.#deliverEvents();
      },
      onClose: (socketId) => {
        this.#core.exports.recordSocketClose(performance.now(), socketId);
        this.#deliverEvents();
      },
    });
  }

  /** Resolves once one gateway has answered. From then on the viewer reconnects and fails over by itself. */
  static async connect(options: ViewerOptions): Promise<Viewer> {
    if (options.urls.length === 0) throw new RangeError("urls is empty");
    if (!/^[\w.-]*$/.test(options.token?.trim() ?? ""))
      throw new RangeError("token is damaged: it has a character other than ASCII letters, digits, '-', '_' and '.'");
    const viewer = new Viewer(options);
    viewer.#core = await Core.load(options, viewer.#sockets);
    try {
      for (const url of options.urls) viewer.#core.addUrl(normalizeUrl(url));
      viewer.#deliverEvents();
      await viewer.#waitForHello(options.connectTimeoutMs ?? DEFAULT_CONNECT_TIMEOUT_MS);
    } catch (error) {
      viewer.close();
      throw error;
    }
    return viewer;
  }

  /** Requests `streams` ("SITE/INDEX"), best first. Throws a RangeError that names an invalid entry. */
  setRanking(streams: readonly string[]): void {
    this.#core.setRanking(streams);
    queueMicrotask(() => this.#deliverEvents());
  }

  /** Ranks the space's cameras for `viewpoint`. Call it whenever the viewpoint moves, about 30 times a second. */
  setViewpoint(viewpoint: Viewpoint): void {
    this.#core.setViewpoint(viewpoint);
    queueMicrotask(() => this.#deliverEvents());
  }

  /** `setViewpoint` ranks no stream of these sites from now on. Throws a RangeError that names an invalid entry. */
  setHiddenSites(siteNames: readonly string[]): void {
    this.#core.setHiddenSites(siteNames);
    queueMicrotask(() => this.#deliverEvents());
  }

  /** Limits the layers of `stream` in every view from now on; 0 removes the limit. Requires `acceptsPartialFrames`. */
  setLayerLimit(stream: string, maxLayerCount: number): void {
    this.#core.setLayerLimit(stream, maxLayerCount);
    queueMicrotask(() => this.#deliverEvents());
  }

  /** Selects audio and data tracks, as "SITE/NAME", where either part may be an asterisk. They need not exist yet. */
  setSubscriptions(tracks: readonly string[]): void {
    this.#setSubscriptions(tracks, false);
  }

  /** The same for cues: each message is delivered however late it is, or is reported to `onTrackGap`. */
  setReliableSubscriptions(tracks: readonly string[]): void {
    this.#setSubscriptions(tracks, true);
  }

  #setSubscriptions(tracks: readonly string[], isReliable: boolean): void {
    this.#core.setSubscriptions(tracks, isReliable);
    this.#hasSubscriptions ||= tracks.length > 0;
    queueMicrotask(() => this.#deliverEvents());
  }

  /** Every published track of the space. The first call requests the list, which is empty until it arrives. */
  listTracks(): TrackInfo[] {
    queueMicrotask(() => this.#deliverEvents());
    return this.#core.listTracks();
  }

  /** Empty until the gateway has sent it. Changes when sites join or leave, and when dancers move. */
  getLayout(): SiteLayout[] {
    return this.#core.getLayout();
  }

  getStatus(): ViewerStatus {
    const gateways = this.#core
      .listServers()
      .flatMap(({ index, url, isActive }) => (index === undefined ? [] : [{ index, url, isActive }]));
    return {
      siteName: this.#siteName ?? "",
      deadlineMs: this.#core.exports.getDeadlineMs(),
      hasGateways: this.#core.exports.hasEdges() === 0,
      isReplaced: this.#core.exports.isReplaced() !== 0,
      gateways: gateways.sort((left, right) => left.index - right.index),
      siteUrls: this.#core.listSiteUrls(),
      dropCounts: this.#core.getDropCounts(),
    };
  }

  /** No event is delivered afterwards. */
  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#timer);
    this.#sockets.closeAll();
  }

  #waitForHello(timeoutMs: number): Promise<void> {
    return new Promise((resolve, reject) => {
      const timer = setTimeout(
        () => {
          const causes = this.#core
            .listServers()
            .map((server) => `${server.url}: ${server.lastError}`)
            .join("; ");
          const hint =
            "Check the token or ticket, the server's http.allowed_origins, and a gateway's http.viewer_credential.";
          reject(new Error(`No gateway or edge accepted the viewer within ${timeoutMs} ms (${causes}). ${hint}`));
        },
        Math.min(timeoutMs, MAX_CONNECT_TIMEOUT_MS),
      );
      this.#resolveConnection = () => {
        clearTimeout(timer);
        resolve();
      };
    });
  }

  // Frames from before a suspension look recent on a clock that stood still, both in the core and in the sockets.
  #recoverFromSuspension(): boolean {
    if (!this.#suspensionDetector.pollSuspension()) return false;
    this.#core.exports.recordSuspension(performance.now());
    return true;
  }

  // The clock is read anew for each event, so a slow listener cannot make the next instant late.
  #deliverEvents(): void {
    while (!this.#isClosed) {
      if (this.#recoverFromSuspension()) continue;
      const dueTimeMs = this.#core.exports.advance(performance.now());
      if (this.#siteName === undefined) {
        this.#siteName = this.#core.getSiteName();
        if (this.#siteName === undefined) {
          this.#setTimer(dueTimeMs);
          return;
        }
        this.#resolveConnection?.();
      }
      const message = this.#hasSubscriptions ? this.#core.pollTrackMessage() : undefined;
      if (message !== undefined) {
        callListener(() =>
          "reason" in message ? this.#options.onTrackGap?.(message) : this.#options.onTrackMessage?.(message),
        );
        continue;
      }
      const pollTimeMs = performance.now();
      const event = this.#core.pollEvent(pollTimeMs);
      if (event === undefined) {
        this.#setTimer(this.#core.exports.advance(performance.now()));
        return;
      }
      callListener(() => this.#options.onEvent(event, pollTimeMs));
    }
  }

  // A pending timer that is due earlier stays, because replacing it for every message costs more than one idle call.
  #setTimer(timeMs: number): void {
    const nowMs = performance.now();
    const dueTimeMs = Math.min(timeMs, nowMs + MAX_TIMER_DELAY_MS);
    if (dueTimeMs >= this.#timerTimeMs) return;
    clearTimeout(this.#timer);
    this.#timerTimeMs = dueTimeMs;
    this.#timer = setTimeout(
      () => {
        this.#timerTimeMs = Infinity;
        this.#deliverEvents();
      },
      Math.ceil(dueTimeMs - nowMs),
    );
  }
}
