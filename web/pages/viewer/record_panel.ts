// The Record button, and what the studios' recorders report. src/tools/takes/take_cue.h describes their messages.
import type { TrackInfo, TrackMessage } from "viewcast";
import { createElement, getElement, getErrorMessage, setText } from "../dom.js";
import { publisher } from "./page_publisher.js";
import { getSiteName } from "./shown_images.js";

interface RecorderStatus {
  take?: string | null;
  part: { phase: string; take: string; problem: string; sites: string[] };
}

const CUE_TRACK_NAME = "page-take";
// A recorder sends its status once a second.
const STATUS_TIMEOUT_MS = 4000;
const ERROR_DURATION_MS = 4000;

function makeTakeName(): string {
  return new Date().toISOString().slice(0, 19).replace(/[-:]/g, "").replace("T", "-");
}

function parseStatus(payload: Uint8Array): RecorderStatus | undefined {
  try {
    const status = JSON.parse(new TextDecoder().decode(payload)) as RecorderStatus;
    return Array.isArray(status.part.sites) ? status : undefined;
  } catch {
    return undefined;
  }
}

export class RecordPanel {
  /** To which the page must subscribe. */
  trackNames: string[] = [];
  readonly #button = createElement("button", { "aria-pressed": "false" }, "Record");
  readonly #text = createElement("small", { role: "status" });
  readonly #group = createElement("div", { id: "record", role: "group", "aria-label": "Take", hidden: "" });
  /** By site. */
  readonly #statuses = new Map<string, { status: RecorderStatus; timeMs: number }>();
  #error = { text: "", timeMs: -Infinity };

  constructor() {
    this.#group.append(this.#button, this.#text);
    getElement("show-details").before(this.#group);
    this.#button.onclick = () => this.#sendCue(this.#button.ariaPressed === "true" ? null : makeTakeName());
  }

  /** Call it regularly. */
  updateTracks(tracks: TrackInfo[]): void {
    const recorders = publisher.isAuthorized ? tracks.filter(({ track }) => track.endsWith("/recorder")) : [];
    this.trackNames = recorders.map(({ track }) => track);
    this.#group.hidden = recorders.length === 0;
    if (recorders.length > 0) publisher.openTrack(CUE_TRACK_NAME);
    for (const [site, { timeMs }] of this.#statuses)
      if (performance.now() > timeMs + STATUS_TIMEOUT_MS) this.#statuses.delete(site);
    const takeName = [...this.#statuses.values()].find(({ status }) => status.take)?.status.take;
    this.#button.ariaPressed = String(Boolean(takeName));
    setText(this.#button, takeName ? "Stop recording" : "Record");
    const hasError = performance.now() < this.#error.timeMs + ERROR_DURATION_MS;
    setText(this.#text, hasError ? this.#error.text : this.#describeSites(recorders));
  }

  receiveMessage({ track, payload }: TrackMessage): void {
    const status = this.trackNames.includes(track) ? parseStatus(payload) : undefined;
    if (status) this.#statuses.set(getSiteName(track), { status, timeMs: performance.now() });
  }

  #sendCue(take: string | null): void {
    publisher
      .publishMessage(CUE_TRACK_NAME, new TextEncoder().encode(JSON.stringify({ take })))
      .catch((error: unknown) => {
        this.#error = { text: `Not sent: ${getErrorMessage(error)}.`, timeMs: performance.now() };
      });
  }

  // Sites in the same state share a sentence, as in "lon, nyc: recording 20270110-143005."
  #describeSites(recorders: TrackInfo[]): string {
    const parts = [...this.#statuses.values()].map(({ status }) => status.part);
    if (parts.every(({ phase }) => phase === "idle")) return "";
    const siteNames = new Set([...this.trackNames.map(getSiteName), ...parts.flatMap(({ sites }) => sites)]);
    const sitesByState = new Map<string, string[]>();
    for (const site of [...siteNames].sort()) {
      const part = this.#statuses.get(site)?.status.part;
      const isOffAir = recorders.some(({ track, state }) => getSiteName(track) === site && state === "off_air");
      const silence = isOffAir ? "off the air" : "no recorder answers";
      const state = part ? `${part.phase} ${part.take}`.trim() + (part.problem && `; ${part.problem}`) : silence;
      sitesByState.set(state, [...(sitesByState.get(state) ?? []), site]);
    }
    return [...sitesByState].map(([state, sites]) => `${sites.join(", ")}: ${state}.`).join(" ");
  }
}
