// The buttons that command the music player. Each sends an OSC message on the site's track page-music.
import { createElement, getErrorMessage, setText } from "../dom.js";
import { CommandFeedback } from "./command_feedback.js";
import type { MusicStatus } from "./music_message.js";
import { publisher } from "./page_publisher.js";

const TRACK_NAME = "page-music";
const MAX_PIECE_COUNT = 400;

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
  readonly #feedback = new CommandFeedback();

  constructor() {
    this.#pieceSelect.onchange = () => this.#sendCommand("load", this.#pieceSelect.value);
  }

  updateControls(status: MusicStatus | undefined): void {
    this.element.hidden = !publisher.isAuthorized || !status;
    if (this.element.hidden || !status) return;
    publisher.openTrack(TRACK_NAME);
    setText(this.#message, this.#feedback.updateStatus(status, performance.now()));
    // An assignment would reset the highlighted entry of an open menu.
    if (!this.#feedback.isPending() && this.#pieceSelect.selectedIndex !== status.piece_number - 1)
      this.#pieceSelect.selectedIndex = status.piece_number - 1;
  }

  /** Each status names the loaded piece, and one more of the player's list. */
  addPiece({ piece, piece_number, piece_count, listed_piece }: MusicStatus): void {
    const select = this.#pieceSelect;
    const count = Math.min(piece_count, MAX_PIECE_COUNT);
    if (select.length > count) select.length = count;
    while (select.length < count) {
      const number = String(select.length + 1);
      select.add(new Option(`Piece ${number} (its name follows)`, number));
    }
    const loadedOption = select.item(piece_number - 1);
    if (loadedOption?.value === String(piece_number) && loadedOption.text !== piece) loadedOption.text = piece;
    const option = listed_piece && select.item(listed_piece.number - 1);
    if (option && option.value !== listed_piece.name) option.text = option.value = listed_piece.name;
  }

  #sendCommand(name: string, ...values: string[]): void {
    this.#feedback.recordCommand(name, performance.now());
    publisher.publishMessage(TRACK_NAME, encodeCommand(name, values)).catch((error: unknown) => {
      this.#feedback.recordError(`The command was not sent: ${getErrorMessage(error)}.`, performance.now());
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
