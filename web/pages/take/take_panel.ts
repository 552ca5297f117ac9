// The take page's controls and its list of what the take lacks.
import { createElement, getElement, setText } from "../dom.js";
import { getParameter } from "../viewer/address.js";
import type { Navigation } from "../viewer/navigation.js";
import { formatPose } from "../viewer/pose.js";
import type { Playback } from "./playback.js";
import type { TakeSummary } from "./take_file.js";
import type { TakeSound } from "./take_sound.js";
import { TakeVerdict } from "./take_verdict.js";

const MIN_LOOP_SECONDS = 0.2;
const SKIP_SECONDS = 5;

const positionInput = getElement("position") as HTMLInputElement;
const speedSelect = getElement("speed") as HTMLSelectElement;

function formatTime(seconds: number): string {
  const tenths = Math.round(10 * seconds);
  return `${Math.floor(tenths / 600)}:${((tenths % 600) / 10).toFixed(1).padStart(4, "0")}`;
}

function quoteForShell(text: string): string {
  return /^\w[\w.,-]*$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`;
}

// `export` overwrites no file, so each set of options gets its own name.
function formatExportCommand(fileName: string, options: string[]): string {
  const hash = new TextEncoder().encode(options.join()).reduce((sum, byte) => (31 * sum + byte) % 0xffffd, 0);
  const path = fileName.replace(/^-/, "./-");
  const outputPath = `${path.replace(/\.mcap$/i, "")}-${hash.toString(16).padStart(5, "0")}.mp4`;
  return ["viewcast export", quoteForShell(path), quoteForShell(outputPath), ...options].join(" ");
}

export function clearPanel(): void {
  document.body.onkeydown = null;
  (getElement("transport") as HTMLFieldSetElement).disabled = true;
  for (const id of ["take-name", "verdict", "gaps", "notes", "export-command", "marks", "time", "tracks"])
    getElement(id).replaceChildren();
}

export class TakePanel {
  readonly #loopMark = createElement("span", { class: "good" });
  readonly #mutedTracks = new Set<string>();
  readonly verdict: TakeVerdict;

  constructor(
    private readonly fileName: string,
    private readonly summary: TakeSummary,
    private readonly playback: Playback,
    sound: TakeSound,
    private readonly navigation: Navigation,
  ) {
    this.verdict = new TakeVerdict(summary);
    (getElement("transport") as HTMLFieldSetElement).disabled = false;
    positionInput.max = String(summary.durationSeconds);
    positionInput.oninput = () => playback.seek(positionInput.valueAsNumber);
    playback.speed = Number(speedSelect.value);
    speedSelect.onchange = () => {
      playback.speed = Number(speedSelect.value);
      playback.applySettings();
    };
    getElement("play").onclick = () => this.#togglePlayback();
    getElement("loop").onclick = () => this.#setLooping(!playback.isLooping);
    getElement("loop-start").onclick = () => this.#setLoop(playback.positionSeconds, playback.loop.endSeconds);
    getElement("loop-end").onclick = () => {
      const { positionSeconds, loop } = playback;
      this.#setLoop(loop.startSeconds + MIN_LOOP_SECONDS > positionSeconds ? 0 : loop.startSeconds, positionSeconds);
    };
    // The command cannot be selected while the tour changes it.
    getElement("export-command").onpointerdown = () => navigation.holdPose();
    document.body.onkeydown = (event) => this.#handleKey(event);
    getElement("tracks").replaceChildren(
      ...[...summary.audioFormats.keys()].sort().map((track) => {
        const checkbox = createElement("input", { type: "checkbox", checked: "" }) as HTMLInputElement;
        checkbox.onchange = () => {
          sound.setMuted(track, !checkbox.checked);
          if (checkbox.checked) this.#mutedTracks.delete(track);
          else this.#mutedTracks.add(track);
        };
        return createElement("label", {}, checkbox, track);
      }),
    );
    this.#showReport();
  }

  refresh(): void {
    const { positionSeconds, isPlaying, isLooping, loop } = this.playback;
    positionInput.valueAsNumber = positionSeconds;
    setText(getElement("time"), `${formatTime(positionSeconds)} / ${formatTime(this.summary.durationSeconds)}`);
    setText(getElement("play"), isPlaying ? "Pause" : "Play");
    getElement("loop").ariaPressed = String(isLooping);
    setText(getElement("verdict"), this.verdict.describeTake());
    this.#loopMark.hidden = !isLooping;
    this.#placeMark(this.#loopMark, loop.startSeconds, loop.endSeconds);
    setText(getElement("export-command"), formatExportCommand(this.fileName, this.#listExportOptions()));
  }

  recordSecond(second: number, isReadable: boolean): void {
    this.verdict.recordSecond(second, isReadable);
    if (!isReadable) this.#showReport();
  }

  #listExportOptions(): string[] {
    const { speed, isLooping, loop } = this.playback;
    const options = [...this.#mutedTracks].sort().map((track) => `--mute=${quoteForShell(track)}`);
    if (speed !== 1) options.push(`--speed=${speed}`);
    const stage = this.navigation.getUnknownStageName() ? undefined : getParameter("stage");
    options.push(stage ? `--stage=${quoteForShell(stage)}` : `--view=${formatPose(this.navigation.getPose())}`);
    if (isLooping)
      options.push(
        `--start-s ${loop.startSeconds.toFixed(2)} --duration-s ${(loop.endSeconds - loop.startSeconds).toFixed(2)}`,
      );
    return options;
  }

  #togglePlayback(): void {
    if (this.playback.isPlaying) this.playback.pause();
    else this.playback.play();
  }

  #setLooping(isLooping: boolean): void {
    this.playback.isLooping = isLooping;
    this.playback.applySettings();
  }

  // An end that does not follow the start stands for the end of the take.
  #setLoop(requestedStartSeconds: number, endSeconds: number): void {
    const startSeconds = Math.max(Math.min(requestedStartSeconds, this.summary.durationSeconds - MIN_LOOP_SECONDS), 0);
    const isValid = endSeconds >= startSeconds + MIN_LOOP_SECONDS;
    Object.assign(this.playback.loop, {
      startSeconds,
      endSeconds: isValid ? endSeconds : this.summary.durationSeconds,
    });
    this.#setLooping(true);
  }

  // A key that it handles does not reach the navigation, which listens on the window.
  #handleKey(event: KeyboardEvent): void {
    const { playback, summary } = this;
    const frameCount = { ",": -1, ".": 1 }[event.key];
    const skipCount = event.target === positionInput ? { ArrowLeft: -1, ArrowRight: 1 }[event.key] : undefined;
    if (event.ctrlKey || event.metaKey || event.altKey) return;
    if (event.target === speedSelect) return;
    const isForControl = event.target instanceof Element && event.target.matches("button, [type=checkbox]");
    if (frameCount) {
      playback.pause();
      playback.seek(playback.positionSeconds + frameCount * summary.periodSeconds);
    } else if (skipCount) {
      playback.seek(playback.positionSeconds + skipCount * SKIP_SECONDS);
    } else if (event.key === " " && !isForControl) {
      this.#togglePlayback();
    } else {
      return;
    }
    event.preventDefault();
    event.stopPropagation();
  }

  #placeMark(mark: HTMLElement, startSeconds: number, endSeconds: number): HTMLElement {
    const toPercent = (seconds: number) => Math.min(Math.max((100 * seconds) / this.summary.durationSeconds, 0), 100);
    mark.style.left = `${toPercent(startSeconds)}%`;
    mark.style.width = `${toPercent(endSeconds) - toPercent(startSeconds)}%`;
    return mark;
  }

  #showReport(): void {
    const { takeName = "", notes = [] } = this.summary.report ?? {};
    const gaps = this.verdict.listGaps();
    const getClass = (kind: string) => (kind === "withheld" ? "off-air" : "bad");
    setText(getElement("take-name"), takeName || this.fileName);
    getElement("gaps").replaceChildren(
      ...gaps.map(({ kind, text }) => createElement("li", { class: getClass(kind) }, text)),
    );
    getElement("notes").replaceChildren(...notes.map((note) => createElement("li", {}, note)));
    getElement("marks").replaceChildren(
      this.#loopMark,
      ...gaps.map(({ kind, startSeconds, endSeconds, text }) =>
        this.#placeMark(createElement("span", { class: getClass(kind), title: text }), startSeconds, endSeconds),
      ),
    );
  }
}
