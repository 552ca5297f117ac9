// What a page says about its own last music command. The player's status has the last error of anyone's command.
import type { MusicStatus } from "./music_message.js";

type Status = Pick<MusicStatus, "revision" | "state" | "error" | "error_count">;

// Beyond the longest lead and route. Decoding a long piece can take longer.
const ANSWER_TIMEOUT_MS = 5000;
const ERROR_DURATION_MS = 10_000;
const NO_ANSWER_TEXT =
  "The player has not answered yet. It needs --viewer-credential, and this site must be on the air.";

export class CommandFeedback {
  /** `status` is as of the command. `wasPlaying` holds if every status since then has said so. */
  #command: { name: string; status: Status; wasPlaying: boolean; timeMs: number } | undefined;
  #status: Status | undefined;
  #error = { text: "", timeMs: -Infinity };

  /** Whether the player's status does not show the command yet. */
  isPending(): boolean {
    return this.#command !== undefined && this.#command.status.revision === this.#status?.revision;
  }

  recordCommand(name: string, timeMs: number): void {
    this.#command = this.#status && {
      name,
      status: this.#status,
      wasPlaying: this.#status.state === "playing",
      timeMs,
    };
    this.#error.text = "";
  }

  recordError(text: string, timeMs: number): void {
    this.#command = undefined;
    this.#error = { text, timeMs };
  }

  /** Call it regularly. Returns the text to show. */
  updateStatus(status: Status, timeMs: number): string {
    this.#status = status;
    const command = this.#command;
    if (command && status.state !== "playing") command.wasPlaying = false;
    const isOverdue = command !== undefined && timeMs > command.timeMs + ANSWER_TIMEOUT_MS;
    if (command && status.error && status.error_count !== command.status.error_count)
      this.recordError(`Refused: ${status.error.replace(/^\/viewcast\/music\/\w+: /, "")}.`, timeMs);
    else if (command?.name === "count_in" && command.wasPlaying && !this.isPending())
      this.recordError("The music is playing. Pause it before a count-in.", timeMs);
    else if (isOverdue && this.isPending()) return NO_ANSWER_TEXT;
    else if (isOverdue) this.#command = undefined;
    return timeMs < this.#error.timeMs + ERROR_DURATION_MS ? this.#error.text : "";
  }
}
