// The Sound button, and a checkbox with a level meter for each audio track. Those of the viewer's own site start muted,
// apart from music and a director's voice, since a loudspeaker would feed them back into their microphone. The address holds each departure
// from that.
import type { SiteLayout, TrackInfo, TrackMessage, ViewerStatus } from "viewcast";
import { createElement, getElement, setText } from "../dom.js";
import { isGuestToken, loadToken } from "../token.js";
import { getParameter, listParameter, setParameters } from "./address.js";
import { computeHold } from "./music_hold.js";
import { parseMusicMessage } from "./music_message.js";
import { MusicPanel } from "./music_panel.js";
import { SAMPLES_PER_SECOND } from "./playout_schedule.js";
import { TrackPlayer } from "./track_player.js";
import type { WorkerRequest } from "./viewer_worker.js";

const SILENCE_DBFS = -60;
const METER_WINDOW_MS = 250;
// What follows the output and the browser does not know, such as a television's processing.
const OUTPUT_LATENCY_MS = Number(getParameter("output_latency_ms")) || 0;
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

function closePlayer(row: TrackRow): void {
  row.player?.close();
  row.player = undefined;
}

export class SoundPanel {
  readonly #rows = new Map<string, TrackRow>();
  readonly #sendRequest: (request: WorkerRequest) => void;
  readonly #music = new MusicPanel();
  #musicTrack: string | undefined;
  // Of every track, while the picture is held for as long.
  #delayMs = 0;
  #context: AudioContext | undefined;

  constructor(sendRequest: (request: WorkerRequest) => void) {
    this.#sendRequest = sendRequest;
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

  updateTracks(allTracks: TrackInfo[], status: ViewerStatus, sites: SiteLayout[], ownVoiceTrack?: string): void {
    // Guests and the spectators of an edge, whose site is no studio, are assumed to listen away from the microphones.
    const isAudience =
      isGuestToken(loadToken()) || (sites.length > 0 && !sites.some(({ name }) => name === status.siteName));
    const isOwn = (track: string) => !isAudience && track.toLowerCase().startsWith(`${status.siteName}/`.toLowerCase());
    const tracks = new Map(
      allTracks.filter(({ format }) => ["opus", "music"].includes(format)).map((info) => [info.track, info]),
    );
    if (ownVoiceTrack) tracks.delete(ownVoiceTrack);
    for (const { track, format } of tracks.values()) {
      if (!this.#rows.has(track))
        this.#addRow(track, format === "opus" && isOwn(track) && !track.endsWith("/page-voice"));
    }
    for (const [track, row] of this.#rows) {
      const isOwnVoice = track === ownVoiceTrack;
      setText(row.state, isOwnVoice ? "your voice" : describeTrack(row, tracks.get(track), this.#isRunning()));
      row.meter.value = Math.max(row.player?.getPeakLevel(METER_WINDOW_MS) ?? SILENCE_DBFS, SILENCE_DBFS);
    }
    getElement("sound").hidden = this.#rows.size === 0;
    const musicTracks = allTracks.filter(({ format }) => format === "music");
    const onAirTrack = musicTracks.find(({ state }) => state !== "off_air");
    this.#musicTrack = onAirTrack?.track;
    this.#music.updatePanel(onAirTrack ?? musicTracks[0], isAudience);
    const isNeeded = (track: string) =>
      this.#findAudibleRow(track) ?? (track === this.#musicTrack && this.#music.needsStatus());
    this.#sendRequest({ subscriptions: [...tracks.keys()].filter(isNeeded) });
    this.#updateHold(status);
  }

  /** The capture time is on the page's clock. */
  playMessage({ track, format, payload, sequence, captureTimeMs }: TrackMessage): void {
    const row = this.#findAudibleRow(track);
    const player =
      row && this.#context ? (row.player ??= new TrackPlayer(this.#context, format === "opus")) : undefined;
    const timeMs = captureTimeMs + this.#delayMs;
    if (format === "opus") return player?.playPacket(payload, sequence, this.#delayMs > 0 ? timeMs : undefined);
    const message = format === "music" ? parseMusicMessage(payload) : undefined;
    if (!message) return;
    player?.playPacket(message.packet, sequence, timeMs + message.leadMs - OUTPUT_LATENCY_MS);
    if (message.status && track === this.#musicTrack) this.#music.addStatus(message.status, timeMs + message.leadMs);
  }

  #updateHold(status: ViewerStatus): void {
    const mode = this.#music.getHoldMode();
    const isHeard = this.#musicTrack !== undefined && this.#findAudibleRow(this.#musicTrack) !== undefined;
    const hold = computeHold(mode, isHeard, this.#music.getStatus(), status);
    this.#sendRequest({ hold });
    const delayMs = mode === "all" ? hold.delayMs : 0;
    if (delayMs !== this.#delayMs) this.#rows.forEach(closePlayer);
    this.#delayMs = delayMs;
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
      closePlayer(row);
      const tracks = listParameter(parameter).filter((other) => other !== track);
      if (checkbox.checked === isOwn) tracks.push(track);
      setParameters({ [parameter]: tracks.join() || undefined });
    };
    const meter = createElement("meter", { min: SILENCE_DBFS, max: 0, "aria-hidden": "true" }) as HTMLMeterElement;
    const state = createElement("small");
    getElement("tracks").append(createElement("label", {}, checkbox, track, meter, state));
    const row: TrackRow = { checkbox, meter, state };
    this.#rows.set(track, row);
  }

  #setSound(isOn: boolean): void {
    const showState = () => (getElement("sound").ariaPressed = String(this.#isRunning()));
    if (isOn) {
      this.#context ??= new AudioContext({ sampleRate: SAMPLES_PER_SECOND });
      this.#context.onstatechange = showState;
    } else {
      this.#rows.forEach(closePlayer);
      void this.#context?.close();
      this.#context = undefined;
    }
    showState();
    getElement("tracks").hidden = !isOn;
    setParameters({ sound: isOn ? "on" : undefined });
  }
}
