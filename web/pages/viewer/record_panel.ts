// The Record button, and what the studios' recorders report.
import type { TrackInfo, TrackMessage } from "viewcast";
import { createElement, getElement, getErrorMessage, setText } from "../dom.js";
import { publisher } from "./page_publisher.js";
import { TakeStatus } from "./take_status.js";

const CUE_TRACK_NAME = "page-take";
// It exceeds the publisher's timeout, and the time in which a recorder answers.
const CONFIRMATION_TIMEOUT_MS = 5000;

interface Command {
  previousTakeName: string | undefined;
  timeMs: number;
  error?: string;
}

function makeTakeName(): string {
  return new Date().toISOString().slice(0, 19).replace(/[-:]/g, "").replace("T", "-");
}

export class RecordPanel {
  /** To which the page must subscribe. */
  trackNames: string[] = [];
  readonly #button = createElement("button", { "aria-pressed": "false" }, "Record");
  readonly #text = createElement("small", { role: "status" });
  readonly #group = createElement("div", { id: "record", role: "group", "aria-label": "Take", hidden: "" });
  readonly #status = new TakeStatus();
  /** The last press of the button, until a recorder reports another take. */
  #command: Command | undefined;

  constructor() {
    this.#group.append(this.#button, this.#text);
    getElement("show-details").before(this.#group);
    this.#button.onclick = () => this.#sendCue(this.#button.ariaPressed === "true" ? null : makeTakeName());
  }

  /** Call it regularly. */
  updateTracks(tracks: TrackInfo[]): void {
    const recorders = publisher.isAuthorized ? tracks.filter(({ track }) => track.endsWith("/recorder")) : [];
    this.#status.recorders = recorders;
    this.trackNames = recorders.map(({ track }) => track);
    if (recorders.length > 0) publisher.openTrack(CUE_TRACK_NAME);
    const takeName = this.#status.getTakeName(publisher);
    if (takeName !== this.#command?.previousTakeName) this.#command = undefined;
    this.#group.hidden = recorders.length === 0 && !takeName && !this.#command;
    this.#button.ariaPressed = String(Boolean(takeName));
    setText(this.#button, takeName ? "Stop recording" : "Record");
    setText(this.#text, `${this.#describeFailure()} ${this.#status.describeSites(performance.now())}`.trim());
  }

  receiveMessage(message: TrackMessage): void {
    this.#status.receiveMessage(message, performance.now());
  }

  #sendCue(take: string | null): void {
    const command: Command = { previousTakeName: this.#status.getTakeName(publisher), timeMs: performance.now() };
    this.#command = command;
    if (!this.#status.canSendCommand(publisher)) {
      command.error = `${publisher.siteName} was off the air, and this page reached no recorder`;
      return;
    }
    publisher
      .publishMessage(CUE_TRACK_NAME, new TextEncoder().encode(JSON.stringify({ take })))
      .catch((error: unknown) => (command.error = getErrorMessage(error)));
  }

  #describeFailure(): string {
    if (!this.#command) return "";
    const { previousTakeName, timeMs, error } = this.#command;
    if (error) return `The take was not ${previousTakeName ? "stopped" : "started"}: ${error}.`;
    if (performance.now() < timeMs + CONFIRMATION_TIMEOUT_MS) return "";
    return `No recorder has confirmed the ${previousTakeName ? "stop" : "start"}.`;
  }
}
