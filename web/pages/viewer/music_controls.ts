// The buttons that command the music player. Each sends an OSC message on the site's track page-music.
import { createElement, getErrorMessage, setText } from "../dom.js";
import type { MusicStatus } from "./music_message.js";
import { publisher } from "./page_publisher.js";

const TRACK_NAME = "page-music";
// Beyond the longest lead and route. Decoding a long piece can take longer.
const ANSWER_TIMEOUT_MS = 5000;
const MAX_PIECE_COUNT = 400;
const NO_ANSWER_TEXT =
  "The player has not answered yet. It needs --viewer-credential, and this site must be on the air.";

// Each OSC string ends with 1 to 4 zeros, at a multiple of 4 bytes.
function encodeCommand(name: string, values: string[]): Uint8Array {
  const strings = [`/viewcast/music/${name}`, `,${"s".repeat(values.length)}`, ...values];
  const encoder = new TextEncoder();
  return encoder.encode(strings.map((text) => text + "\0".repeat(4 - (encoder.encode(text).length % 4))).join(""));
}

export class MusicControls {
  readonly #pieceSelect = createElement("select", { "aria-label": "Piece" }) as HTMLSelectElement;
  readonly #message = createElement("span", { role: "status" });
  readonly element = createElement(
    "div",
    { id: "music-controls", hidden: "" },
    this.#pieceSelect,
    this.#createButton("Play", "play"),
    this.#createButton("Count in", "count_in"),
    this.#createButton("Pause", "pause"),
    this.#createField("Position", "seek"),
    this.#createField("Tempo", "tempo"),
    this.#message,
  );
  #status: MusicStatus | undefined;
  /** The command that the player's status does not show yet. */
  #pending: { revision: number | undefined; timeMs: number } | undefined;
  #publishError = "";

  constructor() {
    this.#pieceSelect.onchange = () => this.#sendCommand("load", this.#pieceSelect.value);
  }

  updateControls(status: MusicStatus | undefined): void {
    this.#status = status;
    this.element.hidden = !publisher.isAuthorized || !status;
    if (this.element.hidden || !status) return;
    publisher.openTrack(TRACK_NAME);
    if (this.#pending?.revision !== status.revision) this.#pending = undefined;
    const isOverdue = this.#pending !== undefined && performance.now() > this.#pending.timeMs + ANSWER_TIMEOUT_MS;
    setText(this.#message, this.#publishError || (isOverdue ? NO_ANSWER_TEXT : status.error));
    // An assignment would reset the highlighted entry of an open menu.
    if (!this.#pending && this.#pieceSelect.selectedIndex !== status.piece_number - 1)
      this.#pieceSelect.selectedIndex = status.piece_number - 1;
  }

  /** Each status names one piece of the player's list. */
  addPiece({ piece_count, listed_piece }: MusicStatus): void {
    const select = this.#pieceSelect;
    const count = Math.min(piece_count, MAX_PIECE_COUNT);
    if (select.length > count) select.length = count;
    while (select.length < count) select.add(new Option(String(select.length + 1)));
    const option = listed_piece && select.item(listed_piece.number - 1);
    if (option && option.value !== listed_piece.name) option.text = option.value = listed_piece.name;
  }

  #sendCommand(name: string, ...values: string[]): void {
    this.#pending = { revision: this.#status?.revision, timeMs: performance.now() };
    this.#publishError = "";
    publisher.publishMessage(TRACK_NAME, encodeCommand(name, values)).catch((error: unknown) => {
      this.#publishError = `The command was not sent: ${getErrorMessage(error)}.`;
    });
  }

  #createButton(label: string, name: string): HTMLElement {
    const button = createElement("button", {}, label);
    button.onclick = () => this.#sendCommand(name);
    return button;
  }

  /** Enter sends its words as the arguments. */
  #createField(label: string, name: string): HTMLElement {
    const input = createElement("input", {
      "aria-label": label,
      placeholder: label,
      size: 8,
      enterkeyhint: "send",
    }) as HTMLInputElement;
    input.onkeydown = (event) => {
      // Other keys would move the viewpoint.
      event.stopPropagation();
      if (event.key === "Enter") this.#sendCommand(name, ...input.value.trim().split(/\s+/));
    };
    return input;
  }
}
