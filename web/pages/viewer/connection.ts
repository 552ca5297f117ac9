// The page's side of its two workers. It replaces them after a failure.
import type { ViewerOptions } from "viewcast";
import { loadToken } from "../token.js";
import { ACCESS_CHECK_INTERVAL_MS, checkAccess, type Access } from "./access.js";
import { getParameter } from "./address.js";
import type { DecodedInstant, DecoderRequest } from "./decode_worker.js";
import { listServerUrls, saveServerUrls } from "./server_urls.js";
import type { WorkerReport, WorkerRequest } from "./viewer_worker.js";

const RESTART_DELAY_MS = 2000;
const MAX_REJECTION_LIFETIME_MS = 16_000;

export interface ConnectionListener {
  /** A track message's capture time is on the page's clock. */
  onReport(report: WorkerReport): void;
  onInstant(instant: DecodedInstant): void;
  /** The next viewer numbers its views anew. */
  onFailure(): void;
  /** Called regularly. */
  onAccessCheck(access: Access): void;
}

function getViewerOptions(): Omit<ViewerOptions, "onEvent"> {
  return {
    urls: listServerUrls(),
    token: loadToken(),
    ranker: getParameter("ranker"),
    syncScope: getParameter("sync_scope") as ViewerOptions["syncScope"],
    deadlineMs: Number(getParameter("deadline_ms") ?? 0),
    acceptsPartialFrames: true,
  };
}

export class Connection {
  /** Or replaced. The status then explains the page's state, so no access check is needed. */
  #isConnected = false;
  #hasOfflineCopy = false;
  /** It stands for longer with each repetition, so that a refused crowd does not load the server with checks. */
  #rejection: { access: Access; lifetimeMs: number; expiryTimeMs: number } | undefined;
  #viewerWorker!: Worker;
  #decodeWorker!: Worker;
  #restartTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly listener: ConnectionListener) {
    this.#startWorkers();
    setInterval(() => void this.#checkAccess(), ACCESS_CHECK_INTERVAL_MS);
  }

  sendRequest(request: WorkerRequest, transfer: Transferable[] = []): void {
    this.#viewerWorker.postMessage(request, transfer);
  }

  async #checkAccess(): Promise<void> {
    if (this.#rejection && !this.#isConnected && performance.now() < this.#rejection.expiryTimeMs) {
      this.listener.onAccessCheck(this.#rejection.access);
      return;
    }
    const access: Access = this.#isConnected ? { state: "accepted" } : await checkAccess();
    const lifetimeMs = Math.min(2 * (this.#rejection?.lifetimeMs ?? 500), MAX_REJECTION_LIFETIME_MS);
    const expiryTimeMs = performance.now() + lifetimeMs * (0.5 + Math.random());
    this.#rejection = access.state === "rejected" ? { access, lifetimeMs, expiryTimeMs } : undefined;
    this.listener.onAccessCheck(access);
  }

  // Only after connecting, so that on a slow link the copy comes from the browser's cache and delays nothing.
  #keepOfflineCopy(): void {
    if (this.#hasOfflineCopy || !("serviceWorker" in navigator)) return;
    this.#hasOfflineCopy = true;
    navigator.serviceWorker.register("service_worker.js").catch(console.warn);
  }

  #startWorkers(): void {
    this.#isConnected = false;
    this.#viewerWorker = new Worker("viewer_worker.js", { type: "module" });
    this.#decodeWorker = new Worker("decode_worker.js", { type: "module" });
    // The page's clock less the worker's, from the report that has waited least.
    let clockOffsetMs = Infinity;
    this.#viewerWorker.onmessage = ({ data }: MessageEvent<WorkerReport>) => {
      if ("pollTimeMs" in data) clockOffsetMs = Math.min(clockOffsetMs, performance.now() - data.pollTimeMs);
      if ("trackMessage" in data) data.trackMessage.captureTimeMs += clockOffsetMs;
      if ("status" in data) {
        saveServerUrls(data.status.siteUrls);
        this.#keepOfflineCopy();
        this.#isConnected = data.status.gateways.length > 0 || data.status.isReplaced;
      }
      this.listener.onReport(data);
    };
    this.#decodeWorker.onmessage = ({ data }: MessageEvent<DecodedInstant>) => {
      this.#decodeWorker.postMessage("acknowledgment" satisfies DecoderRequest);
      this.listener.onInstant(data);
    };
    this.#viewerWorker.onerror = this.#decodeWorker.onerror = () => this.#restartWorkers();
    const { port1, port2 } = new MessageChannel();
    this.#decodeWorker.postMessage(port1 satisfies DecoderRequest, [port1]);
    this.sendRequest({ options: getViewerOptions(), framePort: port2 }, [port2]);
  }

  #restartWorkers(): void {
    this.#viewerWorker.terminate();
    this.#decodeWorker.terminate();
    this.listener.onFailure();
    clearTimeout(this.#restartTimer);
    this.#restartTimer = setTimeout(() => this.#startWorkers(), RESTART_DELAY_MS);
  }
}
