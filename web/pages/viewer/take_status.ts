// What a page knows of the take, from the recorders' statuses. src/tools/takes/take_cue.h describes their messages.
import type { TrackInfo, TrackMessage } from "viewcast";
import { getSiteName } from "./shown_images.js";

interface RecorderStatus {
  take?: string | null;
  is_private?: boolean;
  part: { phase: string; take: string; problem: string; sites: string[] };
}

/** The page's own site. */
export interface OwnSite {
  siteName: string;
  isOffAir: boolean;
}

// A recorder sends its status once a second.
const STATUS_TIMEOUT_MS = 4000;

function parseStatus(payload: Uint8Array): RecorderStatus | undefined {
  try {
    const status = JSON.parse(new TextDecoder().decode(payload)) as RecorderStatus;
    return Array.isArray(status.part.sites) ? status : undefined;
  } catch {
    return undefined;
  }
}

export class TakeStatus {
  /** The recorders' tracks. */
  recorders: TrackInfo[] = [];
  /** By site. When all recorders fall silent, their last statuses stay, since the take may continue. */
  readonly #statuses = new Map<string, { status: RecorderStatus; sequence: bigint; timeMs: number }>();
  #lastStatusTimeMs = -Infinity;

  receiveMessage(
    { track, payload, sequence }: Pick<TrackMessage, "track" | "payload" | "sequence">,
    timeMs: number,
  ): void {
    const status = this.recorders.some((recorder) => recorder.track === track) ? parseStatus(payload) : undefined;
    if (!status) return;
    const previous = this.#statuses.get(getSiteName(track));
    // Inside its studio, a private status replaces the public one that follows it.
    if (previous?.status.is_private && !status.is_private && sequence === previous.sequence + 1n) return;
    this.#statuses.set(getSiteName(track), { status, sequence, timeMs });
    this.#lastStatusTimeMs = timeMs;
    for (const [site, entry] of this.#statuses)
      if (timeMs > entry.timeMs + STATUS_TIMEOUT_MS) this.#statuses.delete(site);
  }

  /** The take that a stop command of this page would end, as last reported. */
  getTakeName({ siteName, isOffAir }: OwnSite): string | undefined {
    const ownStatus = this.#statuses.get(siteName)?.status;
    if (isOffAir && ownStatus?.is_private) return ownStatus.take ?? undefined;
    return [...this.#statuses.values()].find(({ status }) => status.take)?.status.take ?? undefined;
  }

  /** An off-air command reaches only the own site's recorder, which a page outside the studio cannot observe. */
  canSendCommand({ siteName, isOffAir }: OwnSite): boolean {
    const recorder = this.recorders.find(({ track }) => getSiteName(track) === siteName);
    return recorder ? recorder.state !== "off_air" : !isOffAir;
  }

  /** Sites in the same state share a sentence, as in "lon, nyc: recording 20270110-143005." */
  describeSites(timeMs: number): string {
    const parts = [...this.#statuses.values()].map(({ status }) => status.part);
    if (parts.every(({ phase }) => phase === "idle")) return "";
    const recorderSites = this.recorders.map(({ track }) => getSiteName(track));
    const siteNames = new Set([...recorderSites, ...this.#statuses.keys(), ...parts.flatMap(({ sites }) => sites)]);
    const sitesByState = new Map<string, string[]>();
    for (const site of [...siteNames].sort()) {
      const part = this.#statuses.get(site)?.status.part;
      const isOffAir = this.recorders.some(({ track, state }) => getSiteName(track) === site && state === "off_air");
      const silence = isOffAir ? "off the air" : "no recorder answers";
      const state = part ? `${part.phase} ${part.take}`.trim() + (part.problem && `; ${part.problem}`) : silence;
      sitesByState.set(state, [...(sitesByState.get(state) ?? []), site]);
    }
    const text = [...sitesByState].map(([state, sites]) => `${sites.join(", ")}: ${state}.`).join(" ");
    const isOutdated = timeMs > this.#lastStatusTimeMs + STATUS_TIMEOUT_MS;
    return isOutdated ? `No recorder answers, so the take's state is unknown. The last report was: ${text}` : text;
  }
}
