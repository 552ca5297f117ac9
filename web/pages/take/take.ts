// The take page: plays a recording from this device. It opens no connection, so the live space does not notice it.
import type { SiteLayout } from "viewcast";
import { getElement, getErrorMessage, setText, showNotice } from "../dom.js";
import { Navigation } from "../viewer/navigation.js";
import { Picture } from "../viewer/picture.js";
import { listSitesInView } from "../viewer/scene_description.js";
import { getSiteName } from "../viewer/shown_images.js";
import { StageLayer } from "../viewer/stages.js";
import type { SurfaceImage } from "../viewer/surface_image.js";
import { SurfaceLayer } from "../viewer/surface_layer.js";
import { Playback } from "./playback.js";
import { rankStreams } from "./stream_ranking.js";
import type { TakeSummary } from "./take_file.js";
import { clearPanel, TakePanel } from "./take_panel.js";
import { TakeReader } from "./take_reader.js";
import { TakeSound } from "./take_sound.js";
import type { TakePicture } from "./take_worker.js";

const UPDATE_INTERVAL_MS = 10;

interface OpenTake {
  reader: TakeReader;
  summary: TakeSummary;
  sound: TakeSound;
  playback: Playback;
  panel: TakePanel;
  /** Identifies the last request for a picture. */
  requestKey: string;
  isRequestPending: boolean;
}

function showDetails(isShown: boolean): void {
  getElement("details").hidden = !isShown;
  getElement("show-details").ariaPressed = String(isShown);
}

class TakePage {
  readonly #picture = new Picture();
  readonly #navigation = new Navigation(this.#picture.camera, getElement("picture"), true);
  readonly #stages = new StageLayer(false);
  readonly #surfaces = new SurfaceLayer();
  #take: OpenTake | undefined;
  #sites: SiteLayout[] = [];
  #images = new Map<string, SurfaceImage>();
  #imageTimeSeconds: number | undefined;

  constructor() {
    this.#picture.space.add(this.#stages, this.#surfaces);
    this.#picture.onAdvance = (elapsedSeconds) => this.#navigation.advance(elapsedSeconds);
    this.#picture.onRender = () => {
      this.#surfaces.detail = this.#picture.throttle.detail;
      if (this.#imageTimeSeconds === undefined) return;
      const canvas = this.#picture.renderer.domElement;
      const shownNames = new Set([...this.#images.keys()].map(getSiteName));
      const names = this.#listSitesInView().map(({ name }) => (shownNames.has(name) ? name : `${name} (empty)`));
      canvas.ariaLabel = `Stages in view: ${names.join(", ") || "none"}, at ${this.#imageTimeSeconds.toFixed(2)} s`;
    };
    this.#showSites([]);
    setInterval(() => this.#update(), UPDATE_INTERVAL_MS);
  }

  async openFile(file: File): Promise<void> {
    this.#closeTake();
    showNotice(`Opening ${file.name}`);
    const reader = new TakeReader();
    try {
      const summary = await reader.call("openFile", file);
      this.#closeTake(); // Another file may have opened meanwhile.
      const sound = new TakeSound(reader, summary.audioFormats);
      const playback = new Playback(sound, summary.durationSeconds);
      playback.seek(summary.joinSeconds);
      const panel = new TakePanel(file.name, summary, playback, sound, this.#navigation);
      this.#take = { reader, summary, sound, playback, panel, requestKey: "", isRequestPending: false };
      if (summary.report?.isComplete === false) showDetails(true);
    } catch (error) {
      reader.close();
      showNotice(`${file.name} cannot be opened. ${getErrorMessage(error)}`);
    }
  }

  #closeTake(): void {
    this.#take?.playback.pause();
    this.#take?.reader.close();
    void this.#take?.sound.context.close();
    this.#take = this.#imageTimeSeconds = undefined;
    clearPanel();
    this.#picture.renderer.domElement.ariaLabel = "No take is open";
    this.#showPicture({ images: new Map() });
  }

  #listSitesInView(): SiteLayout[] {
    return listSitesInView(this.#picture.getFrustum(), this.#sites);
  }

  #showSites(sites: SiteLayout[]): void {
    this.#sites = sites;
    this.#stages.setLayout(sites);
    this.#navigation.setLayout(sites);
  }

  #update(): void {
    const take = this.#take;
    if (!take) return;
    take.playback.advance();
    take.panel.refresh();
    if (!take.isRequestPending && !document.hidden) void this.#requestPicture(take);
  }

  async #requestPicture(take: OpenTake): Promise<void> {
    const { layouts, streams, periodSeconds } = take.summary;
    const timeSeconds = take.playback.positionSeconds;
    const { sites = [] } = layouts.filter((layout) => layout.timeSeconds <= timeSeconds).at(-1) ?? layouts[0] ?? {};
    if (sites !== this.#sites) this.#showSites(sites);
    const ranking = rankStreams(streams, sites, this.#listSitesInView(), this.#picture.getEyePose().position);
    const streamCount = (getElement("stream-count") as HTMLInputElement).valueAsNumber;
    const step = take.playback.isPlaying ? Math.round((2 * timeSeconds) / periodSeconds) : timeSeconds;
    const requestKey = [step, streamCount, ...ranking].join();
    if (requestKey === take.requestKey) return this.#checkNextSecond(take);
    Object.assign(take, { requestKey, isRequestPending: true });
    const picture = await take.reader
      .call("readPicture", { timeSeconds, ranking, streamCount })
      .catch((error: unknown): TakePicture => {
        take.panel.recordSecond(Math.floor(timeSeconds + periodSeconds / 2), false);
        return { images: new Map(), problem: `The file cannot be read here: ${getErrorMessage(error)}` };
      });
    take.isRequestPending = false;
    if (take !== this.#take) return;
    this.#imageTimeSeconds = timeSeconds;
    this.#showPicture(picture);
  }

  // During playback, the worker's time belongs to the picture and the sound.
  async #checkNextSecond(take: OpenTake): Promise<void> {
    const second = take.panel.verdict.getUncheckedSecond();
    if (second === undefined || take.playback.isPlaying) return;
    take.isRequestPending = true;
    take.panel.recordSecond(second, await take.reader.call("isSegmentReadable", second));
    take.isRequestPending = false;
  }

  #showPicture({ images, problem }: TakePicture): void {
    const previousImages = this.#images;
    this.#images = new Map();
    for (const [stream, image = previousImages.get(stream)] of images) if (image) this.#images.set(stream, image);
    this.#surfaces.showImages(
      [...this.#images].flatMap(([stream, image]) => {
        const site = this.#sites.find(({ name }) => name === getSiteName(stream));
        return site ? { image, site } : [];
      }),
    );
    const text = this.#picture.problem ?? problem ?? "";
    getElement("notice").hidden = text === "";
    setText(getElement("notice"), text);
  }
}

try {
  const page = new TakePage();
  const fileInput = getElement("file") as HTMLInputElement;
  const openFirstFile = (files: FileList | null | undefined) => void (files?.[0] && page.openFile(files[0]));
  getElement("open").onclick = () => fileInput.click();
  fileInput.onchange = () => {
    openFirstFile(fileInput.files);
    fileInput.value = ""; // So that the same file can be chosen again.
  };
  // Space presses a focused button. After a click with the pointer, it plays and pauses instead.
  addEventListener("click", ({ target, detail }) => {
    if (detail > 0 && target instanceof HTMLButtonElement) target.blur();
  });
  addEventListener("dragover", (event) => event.preventDefault());
  addEventListener("drop", (event) => {
    event.preventDefault();
    openFirstFile(event.dataTransfer?.files);
  });
  getElement("show-details").onclick = () => showDetails(getElement("details").hidden);
} catch (error) {
  showNotice(getErrorMessage(error));
}
