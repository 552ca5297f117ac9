// The Sound button, and a checkbox with a level meter for each Opus track. Those of the viewer's own site start muted,
// since a loudspeaker would feed them back into their microphone. The address holds each departure from that.
import type { TrackInfo, TrackMessage } from "viewcast";
import { createElement, getElement, setText } from "../dom.js";
import { isGuestToken, loadToken } from "../token.js";
import { getParameter, listParameter, setParameters } from "./address.js";
import { SAMPLES_PER_SECOND } from "./playout_schedule.js";
import { TrackPlayer } from "./track_player.js";

const SILENCE_DBFS = -60;
const METER_WINDOW_MS = 250;
const STATE_TEXTS: Record<string, string> = {
  bandwidth: "the network is full",
  unreachable: "unreachable",
  off_air: "off the air",
  lossy: "losing packets",
};

interface TrackRow {
  checkbox: HTMLInputElement;
  meter: HTMLMeterElement;
  state: HTMLElement;
  player?: TrackPlayer;
}

function describeTrack(row: TrackRow, info: TrackInfo | undefined, isRunning: boolean): string {
  if (!info) return "not sending";
  if (info.state !== "available") return STATE_TEXTS[info.state] ?? info.state;
  if (!row.checkbox.checked) return "muted";
  if (!isRunning) return "not playing";
  const level = row.player?.getPeakLevel();
  if (level === undefined) return "no signal";
  return level < SILENCE_DBFS ? "silent" : "playing";
}

export class SoundPanel {
  readonly #rows = new Map<string, TrackRow>();
  readonly #setSubscriptions: (tracks: string[]) => void;
  #context: AudioContext | undefined;

  constructor(setSubscriptions: (tracks: string[]) => void) {
    this.#setSubscriptions = setSubscriptions;
    const button = getElement("sound");
    button.onclick = () => this.#setSound(button.ariaPressed !== "true");
    this.#setSound(getParameter("sound") === "on");
    // Unless the browser allows autoplay, audio starts only after a click.
    addEventListener("click", () => void this.#context?.resume());
  }

  /** Whether sound is requested for a track, and the browser does not play it. */
  isBlocked(): boolean {
    return this.#context !== undefined && !this.#isRunning() && this.#rows.size > 0;
  }

  updateTracks(allTracks: TrackInfo[], siteName: string): void {
    // A guest is assumed to listen away from the microphones.
    const isOwn = (track: string) =>
      !isGuestToken(loadToken()) && track.toLowerCase().startsWith(`${siteName}/`.toLowerCase());
    const tracks = new Map(allTracks.filter(({ format }) => format === "opus").map((info) => [info.track, info]));
    for (const track of tracks.keys()) {
      if (!this.#rows.has(track)) this.#addRow(track, isOwn(track));
    }
    for (const [track, row] of this.#rows) {
      setText(row.state, describeTrack(row, tracks.get(track), this.#isRunning()));
      row.meter.value = Math.max(row.player?.getPeakLevel(METER_WINDOW_MS) ?? SILENCE_DBFS, SILENCE_DBFS);
    }
    getElement("sound").hidden = this.#rows.size === 0;
    this.#setSubscriptions([...tracks.keys()].filter((track) => this.#findAudibleRow(track)));
  }

  playMessage(message: TrackMessage): void {
    const row = this.#findAudibleRow(message.track);
    if (row && this.#context) (row.player ??= new TrackPlayer(this.#context)).playMessage(message);
  }

  #isRunning(): boolean {
    return this.#context?.state === "running";
  }

  #findAudibleRow(track: string): TrackRow | undefined {
    const row = this.#rows.get(track);
    return this.#isRunning() && row?.checkbox.checked ? row : undefined;
  }

  #addRow(track: string, isOwn: boolean): void {
    const parameter = isOwn ? "unmute" : "mute";
    const checkbox = createElement("input", { type: "checkbox" }) as HTMLInputElement;
    checkbox.checked = listParameter(parameter).includes(track) === isOwn;
    checkbox.onchange = () => {
      const tracks = listParameter(parameter).filter((other) => other !== track);
      if (checkbox.checked === isOwn) tracks.push(track);
      setParameters({ [parameter]: tracks.join() || undefined });
    };
    const meter = createElement("meter", { min: SILENCE_DBFS, max: 0, "aria-hidden": "true" }) as HTMLMeterElement;
    const state = createElement("small");
    getElement("tracks").append(createElement("label", {}, checkbox, track, meter, state));
    this.#rows.set(track, { checkbox, meter, state });
  }

  #setSound(isOn: boolean): void {
    const showState = () => (getElement("sound").ariaPressed = String(this.#isRunning()));
    if (isOn) {
      this.#context ??= new AudioContext({ sampleRate: SAMPLES_PER_SECOND });
      this.#context.onstatechange = showState;
    } else {
      for (const row of this.#rows.values()) {
        row.player?.close();
        row.player = undefined;
      }
      void this.#context?.close();
      this.#context = undefined;
    }
    showState();
    getElement("tracks").hidden = !isOn;
    setParameters({ sound: isOn ? "on" : undefined });
  }
}
