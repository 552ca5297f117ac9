// The take page's controls and its list of what the take lacks.
import { createElement, getElement, setText } from "../dom.js";
import { getParameter } from "../viewer/address.js";
import type { Playback } from "./playback.js";
import type { TakeSummary } from "./take_file.js";
import type { TakeSound } from "./take_sound.js";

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

function describeVerdict({ report }: TakeSummary): string {
  if (!report?.takeName) return "This file is not a merged take, so its losses are unknown.";
  if (!report.isComplete) return "This take is incomplete:";
  return report.gaps.length > 0 ? "This take is complete, apart from what was off the air:" : "This take is complete.";
}

export function clearPanel(): void {
  document.body.onkeydown = null;
  (getElement("transport") as HTMLFieldSetElement).disabled = true;
  for (const id of ["take-name", "verdict", "gaps", "notes", "export-command", "marks", "time", "tracks"])
    getElement(id).replaceChildren();
}

export class TakePanel {
  readonly #loopMark = createElement("span", { class: "good" });

  constructor(
    private readonly fileName: string,
    private readonly summary: TakeSummary,
    private readonly playback: Playback,
    sound: TakeSound,
  ) {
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
    document.body.onkeydown = (event) => this.#handleKey(event);
    getElement("tracks").replaceChildren(
      ...[...summary.audioFormats.keys()].sort().map((track) => {
        const checkbox = createElement("input", { type: "checkbox", checked: "" }) as HTMLInputElement;
        checkbox.onchange = () => sound.setMuted(track, !checkbox.checked);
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
    this.#loopMark.hidden = !isLooping;
    this.#placeMark(this.#loopMark, loop.startSeconds, loop.endSeconds);
    const words = ["viewcast export", quoteForShell(this.fileName), "video.mp4"];
    for (const name of ["view", "stage"]) {
      const value = getParameter(name);
      if (value) words.push(`--${name}=${quoteForShell(value)}`);
    }
    if (isLooping)
      words.push(
        `--start-s ${loop.startSeconds.toFixed(2)} --duration-s ${(loop.endSeconds - loop.startSeconds).toFixed(2)}`,
      );
    setText(getElement("export-command"), words.join(" "));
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
  #setLoop(startSeconds: number, endSeconds: number): void {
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
    if (event.target === speedSelect) {
      event.stopPropagation();
      return;
    }
    if (frameCount) {
      playback.pause();
      playback.seek(playback.positionSeconds + frameCount * summary.periodSeconds);
    } else if (skipCount) {
      playback.seek(playback.positionSeconds + skipCount * SKIP_SECONDS);
    } else if (event.key === " " && !(event.target instanceof HTMLInputElement && event.target.type === "checkbox")) {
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
    const { takeName = "", gaps = [], notes = [] } = this.summary.report ?? {};
    const getClass = (kind: string) => (kind === "withheld" ? "off-air" : "bad");
    setText(getElement("take-name"), takeName || this.fileName);
    setText(getElement("verdict"), describeVerdict(this.summary));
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
