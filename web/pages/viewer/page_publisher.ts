// Publishes on the tracks that a gateway offers to pages (kPageTracks in page_track_kinds.h). It opens them at every gateway
// that the viewer is connected to, and sends each message to the active one. The gateway enforces the access.
import type { ViewerStatus } from "viewcast";
import { isDirectorToken, isGuestToken, loadToken } from "../token.js";
import { PublisherSocket } from "./publisher_socket.js";

const MAX_PAYLOAD_SIZE = 8192;
const PUBLISH_TIMEOUT_MS = 3000;
const RETRY_DELAY_MS = 50;
const REFRESH_INTERVAL_MS = 1000;

function sleep(durationMs: number): Promise<undefined> {
  return new Promise((resolve) => setTimeout(() => resolve(undefined), durationMs));
}

/** Dispatches "change" when `isAuthorized` or `isOffAir` changes. */
class PagePublisher extends EventTarget {
  /** The page has the site's token or a director's link, and is connected to gateways rather than to an edge. */
  isAuthorized = false;
  /** The site is off the air, so the page's messages stay inside its studio. */
  isOffAir = false;
  siteName = "";
  readonly #trackNames = new Set<string>();
  /** By URL. */
  readonly #sockets = new Map<string, PublisherSocket>();
  #gateways: ViewerStatus["gateways"] = [];
  // Many pages with the site's token only watch, and an open track reserves a part of the uplink.
  #isInUse = isDirectorToken(loadToken());

  constructor() {
    super();
    setInterval(() => this.#refreshSockets(), REFRESH_INTERVAL_MS);
    const startUse = () => {
      if (this.#isInUse) return;
      this.#isInUse = true;
      this.#refreshSockets();
    };
    for (const type of ["pointerover", "focusin"])
      document.getElementById("controls")?.addEventListener(type, startUse);
  }

  /** Call it with each status of the viewer. */
  updateStatus({ gateways, hasGateways, siteName }: ViewerStatus): void {
    this.siteName = siteName || this.siteName;
    const hasChanged = JSON.stringify(gateways) !== JSON.stringify(this.#gateways);
    this.#gateways = gateways;
    const token = loadToken();
    if (!this.isAuthorized && hasGateways && (!isGuestToken(token) || isDirectorToken(token))) {
      this.isAuthorized = true;
      this.dispatchEvent(new Event("change"));
    }
    if (hasChanged) this.#refreshSockets();
  }

  /** Lets the other sites subscribe before the first message. */
  openTrack(trackName: string): void {
    if (this.#trackNames.has(trackName)) return;
    this.#trackNames.add(trackName);
    this.#refreshSockets();
  }

  /** Resolves once a gateway has published the message. It is resent after a takeover, and may then arrive twice. */
  async publishMessage(trackName: string, payload: Uint8Array): Promise<void> {
    // Every attempt states this time, so that a command from off the air stays private after an `air on`.
    const captureTimeMs = performance.now();
    while (!(await this.sendMessage(trackName, payload, captureTimeMs))) {
      if (performance.now() > captureTimeMs + PUBLISH_TIMEOUT_MS)
        throw new Error(`no gateway has answered for ${PUBLISH_TIMEOUT_MS} ms`);
      await sleep(RETRY_DELAY_MS);
    }
  }

  /** Sends the message once, and returns whether a gateway has confirmed it. Throws if the gateway refuses it. */
  async sendMessage(trackName: string, payload: Uint8Array, captureTimeMs: number): Promise<boolean> {
    if (payload.length > MAX_PAYLOAD_SIZE)
      throw new RangeError(`the payload has ${payload.length} bytes; the limit is ${MAX_PAYLOAD_SIZE}`);
    if (!this.isAuthorized) throw new Error("this page needs the site's token or a director's link");
    this.#isInUse = true;
    this.openTrack(trackName);
    const socket = this.#getActiveSocket();
    if (!socket) return false;
    // A gateway that has lost power closes no socket.
    const request = socket.sendRequest(trackName, { payload, captureTimeMs });
    const endTimeMs = performance.now() + PUBLISH_TIMEOUT_MS;
    while (socket === this.#getActiveSocket() && performance.now() < endTimeMs) {
      const result = await Promise.race([request.then((response) => ({ response })), sleep(RETRY_DELAY_MS)]);
      if (result?.response?.outcome === "refused") throw new Error(result.response.error);
      if (result) return result.response?.outcome === "accepted";
    }
    return false;
  }

  #getActiveSocket(): PublisherSocket | undefined {
    return this.#sockets.get(this.#gateways.find(({ isActive }) => isActive)?.url ?? "");
  }

  #refreshSockets(): void {
    if (!this.isAuthorized || !this.#isInUse || this.#trackNames.size === 0) return;
    for (const [url, socket] of this.#sockets) {
      if (!socket.isClosed() && this.#gateways.some((gateway) => gateway.url === url)) continue;
      socket.close();
      this.#sockets.delete(url);
    }
    for (const { url } of this.#gateways) {
      const socket: PublisherSocket =
        this.#sockets.get(url) ?? new PublisherSocket(url, loadToken(), () => this.#openTracks(socket));
      this.#sockets.set(url, socket);
      this.#openTracks(socket);
    }
  }

  // The responses also renew the estimate of the gateway's clock.
  #openTracks(socket: PublisherSocket): void {
    for (const trackName of this.#trackNames) {
      void socket.sendRequest(trackName).then((response) => {
        if (response?.outcome !== "accepted" || response.is_off_air === this.isOffAir) return;
        this.isOffAir = response.is_off_air;
        this.dispatchEvent(new Event("change"));
      });
    }
  }
}

export const publisher = new PagePublisher();
