// Shows the piece and its position, the choice of what to hold, and the controls.
import type { TrackInfo } from "viewcast";
import { createElement, getElement, setText } from "../dom.js";
import { getParameter, setParameters } from "./address.js";
import { MusicControls } from "./music_controls.js";
import { HOLD_MODES, type HoldMode } from "./music_hold.js";
import type { MusicStatus } from "./music_message.js";
import { publisher } from "./page_publisher.js";

const HOLD_TEXTS: Record<HoldMode, string> = {
  off: "Show dancers at once",
  beat: "Hold others to the beat",
  bar: "Hold others to the bar",
  all: "Delay picture and music",
};
// The player sends five statuses a second.
const STATUS_TIMEOUT_MS = 3000;

function formatPosition(positionS: number): string {
  const seconds = Math.floor(Math.max(0, positionS));
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

function describeMusic(status: MusicStatus, holdMode: HoldMode): string {
  if (!status.piece) return "No piece is loaded.";
  const state = status.state === "counting_in" ? "counting in" : status.state;
  const lacksTempo = (holdMode === "beat" || holdMode === "bar") && !status.beats_per_minute;
  const tempo = status.beats_per_minute
    ? `, ${status.beats_per_minute} beats a minute, ${status.beats_per_bar} a bar`
    : "";
  const remark = lacksTempo ? " Nothing is held, because the piece has no tempo." : "";
  return `${status.piece}: ${state} at ${formatPosition(status.position_s)} of ${formatPosition(status.duration_s)}${tempo}.${remark}`;
}

// For a player whose status has stopped. `track` is undefined once it has left the list.
function describeSilentPlayer(track: TrackInfo | undefined): string {
  if (!track) return "The music player has stopped, or its site is disconnected.";
  return track.state === "off_air" ? "The music player's site is off the air." : "The music player does not answer.";
}

export class MusicPanel {
  readonly #text = createElement("span");
  readonly #holdSelect = createElement(
    "select",
    { "aria-label": "Picture and music" },
    ...HOLD_MODES.map((mode) => createElement("option", { value: mode }, HOLD_TEXTS[mode])),
  ) as HTMLSelectElement;
  readonly #controls = new MusicControls();
  readonly #element = createElement(
    "div",
    { id: "music", role: "group", "aria-label": "Music", hidden: "" },
    this.#controls.element,
    this.#text,
    this.#holdSelect,
  );
  #status: MusicStatus | undefined;
  #statusTimeMs = -Infinity;
  #isAudience = false;
  /** Since when the page has been subscribed to the player's status. */
  #subscriptionTimeMs: number | undefined;

  constructor() {
    this.#holdSelect.onchange = () => setParameters({ hold: this.#holdSelect.value });
    getElement("tracks").after(this.#element);
  }

  getHoldMode(): HoldMode {
    return HOLD_MODES.find((mode) => mode === getParameter("hold")) ?? (this.#isAudience ? "all" : "off");
  }

  /** Whether the page needs the music's track even while it is not heard. */
  needsStatus(): boolean {
    return publisher.isAuthorized || ["beat", "bar"].includes(this.getHoldMode());
  }

  getStatus(): MusicStatus | undefined {
    return performance.now() < this.#statusTimeMs + STATUS_TIMEOUT_MS ? this.#status : undefined;
  }

  /** It takes effect at `playTimeMs`, with its sound. */
  addStatus(status: MusicStatus, playTimeMs: number): void {
    this.#controls.addPiece(status);
    setTimeout(
      () => ([this.#status, this.#statusTimeMs] = [status, performance.now()]),
      playTimeMs - performance.now(),
    );
  }

  updatePanel(track: TrackInfo | undefined, isAudience: boolean): void {
    this.#isAudience = isAudience;
    const isOnAir = track !== undefined && track.state !== "off_air";
    const status = isOnAir ? this.getStatus() : undefined;
    const timeMs = performance.now();
    this.#subscriptionTimeMs = isOnAir && this.needsStatus() ? (this.#subscriptionTimeMs ?? timeMs) : undefined;
    const isOverdue = timeMs > (this.#subscriptionTimeMs ?? Infinity) + 2 * STATUS_TIMEOUT_MS;
    // A row that has been shown stays, and says what has become of the player. Spectators get no choice that they
    // would have to understand.
    this.#element.hidden = (this.#element.hidden && !isOnAir) || (isAudience && !this.needsStatus());
    this.#holdSelect.value = this.getHoldMode();
    this.#controls.updateControls(status);
    const silenceText = !isOnAir || isOverdue ? describeSilentPlayer(track) : "";
    setText(this.#text, status ? describeMusic(status, this.getHoldMode()) : silenceText);
  }
}
