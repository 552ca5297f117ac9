// The buttons Talk, Point and Lead walls, for a page that may publish.
import * as THREE from "three";
import type { TrackInfo } from "viewcast";
import { createElement, getElement, getErrorMessage, setText } from "../dom.js";
import { isDirectorToken, loadToken } from "../token.js";
import { encodeDirectorState, VIEW_TRACK_NAME, type DirectorView } from "./director_view.js";
import { loadVoiceContext, startMicrophone } from "./microphone.js";
import type { Navigation } from "./navigation.js";
import { publisher } from "./page_publisher.js";
import type { Picture } from "./picture.js";
import { MAX_FAILOVER_MS } from "./shown_images.js";

const VOICE_TRACK_NAME = "page-voice";
const STATE_INTERVAL_MS = 80;
// A click moves less than this, and a drag more.
const MAX_CLICK_DISTANCE_PX = 5;
const ERROR_DURATION_MS = 4000;
const MAX_ECHO_DELAY_MS = 500;

export class DirectorPanel {
  readonly #talkButton = this.#createToggle("Talk", (isOn) => void this.#setTalking(isOn));
  readonly #pointButton = this.#createToggle("Point", (isOn) => this.#setPointing(isOn));
  readonly #leadButton = this.#createToggle("Lead walls", () => this.#sendState());
  readonly #statusText = createElement("small", { id: "director-status", role: "status" });
  #stopMicrophone: (() => void) | undefined;
  /** Since when no message has been confirmed. */
  #failureTimeMs: number | undefined;
  #error = { text: "", timeMs: -Infinity };
  #siteName = "";
  /** Of the last packet of this page's microphone. */
  #voiceTimeMs = -Infinity;
  #leadStartTimeMs: number | undefined;

  constructor(
    private readonly picture: Picture,
    private readonly navigation: Navigation,
    private readonly view: DirectorView,
  ) {
    const buttons = [this.#talkButton, this.#pointButton, this.#leadButton];
    const group = createElement("div", { id: "director", role: "group", "aria-label": "Director" }, ...buttons);
    group.append(this.#statusText);
    group.hidden = true;
    // A studio's own page seldom needs them, and a phone's bar has room for one row.
    getElement(isDirectorToken(loadToken()) ? "sound" : "statistics").before(group);
    publisher.addEventListener("change", () => {
      group.hidden = !publisher.isAuthorized;
      // Talk tries again, and shows the error.
      if (publisher.isAuthorized) loadVoiceContext().catch(() => undefined);
    });
    if (isDirectorToken(loadToken())) for (const name of [VOICE_TRACK_NAME, VIEW_TRACK_NAME]) publisher.openTrack(name);
    this.#listenForClicks();
    setInterval(() => {
      if (isPressed(this.#pointButton) || isPressed(this.#leadButton)) this.#sendState();
    }, STATE_INTERVAL_MS);
  }

  /** Call it regularly. Returns the track that carries this page's own voice, which it must not play. */
  updateTracks(tracks: TrackInfo[], siteName: string): string | undefined {
    this.#siteName = siteName;
    setText(this.#statusText, this.#describeStatus());
    const ownTrack = `${siteName}/${VOICE_TRACK_NAME}`.toLowerCase();
    // One page of a site talks at a time, so the track is this page's own only until its last packet has returned.
    const isOwn = isPressed(this.#talkButton) || performance.now() < this.#voiceTimeMs + MAX_ECHO_DELAY_MS;
    return tracks.find(({ track }) => isOwn && track.toLowerCase() === ownTrack)?.track;
  }

  #describeStatus(): string {
    if (performance.now() < this.#error.timeMs + ERROR_DURATION_MS) return this.#error.text;
    const name = this.#siteName;
    if (publisher.isOffAir) return `${name} is off the air, so only ${name} gets what you send.`;
    const leaderName = this.view.getLeaderSiteName() ?? name;
    const isIgnored = isPressed(this.#leadButton) && leaderName.toLowerCase() !== name.toLowerCase();
    return isIgnored ? `The walls follow a page at ${leaderName}, which started first.` : "";
  }

  #showError(prefix: string, error: unknown): void {
    this.#error = { text: `${prefix}: ${getErrorMessage(error)}.`, timeMs: performance.now() };
  }

  #createToggle(label: string, onChange: (isOn: boolean) => void): HTMLButtonElement {
    const button = createElement("button", { "aria-pressed": "false" }, label) as HTMLButtonElement;
    button.onclick = () => {
      button.ariaPressed = String(!isPressed(button));
      onChange(isPressed(button));
    };
    return button;
  }

  #sendMessage(trackName: string, payload: Uint8Array, captureTimeMs: number): void {
    publisher.sendMessage(trackName, payload, captureTimeMs).then(
      (isSent) => {
        if (isSent) this.#failureTimeMs = undefined;
        else if (performance.now() > (this.#failureTimeMs ??= performance.now()) + MAX_FAILOVER_MS)
          this.#showError("Not sent", "no gateway takes this page's messages");
      },
      (error: unknown) => this.#showError("Not sent", error),
    );
  }

  async #setTalking(isOn: boolean): Promise<void> {
    this.#stopMicrophone?.();
    this.#stopMicrophone = undefined;
    this.#talkButton.ariaPressed = String(isOn);
    if (!isOn) return;
    const onError = (error: unknown) => {
      this.#showError("No microphone", error);
      void this.#setTalking(false);
    };
    publisher.openTrack(VOICE_TRACK_NAME);
    // While the browser asks for permission.
    this.#talkButton.disabled = true;
    await startMicrophone({
      onPacket: (payload, captureTimeMs) => {
        this.#voiceTimeMs = performance.now();
        this.#sendMessage(VOICE_TRACK_NAME, payload, captureTimeMs);
      },
      onError,
    }).then((stopMicrophone) => (this.#stopMicrophone = stopMicrophone), onError);
    this.#talkButton.disabled = false;
  }

  // Without a mouse, the pointer starts below the centre of the view.
  #setPointing(isOn: boolean): void {
    const { target } = this.navigation.getPose();
    this.view.ownState.pointer = isOn ? target.setY(this.navigation.getFloorHeight(target)) : undefined;
    this.#sendState();
  }

  #listenForClicks(): void {
    const element = getElement("picture");
    const startPosition = new THREE.Vector2();
    element.addEventListener("pointerdown", ({ clientX, clientY }) => startPosition.set(clientX, clientY));
    element.addEventListener("pointerup", ({ clientX, clientY, button }) => {
      const distance = startPosition.distanceTo(new THREE.Vector2(clientX, clientY));
      if (!isPressed(this.#pointButton) || button !== 0 || distance > MAX_CLICK_DISTANCE_PX) return;
      const { left, top, width, height } = element.getBoundingClientRect();
      const raycaster = new THREE.Raycaster();
      const position = new THREE.Vector2((2 * (clientX - left)) / width - 1, 1 - (2 * (clientY - top)) / height);
      raycaster.setFromCamera(position, this.picture.camera);
      const floorHeight = this.navigation.getFloorHeight(this.navigation.getPose().target);
      const point = raycaster.ray.intersectPlane(
        new THREE.Plane(THREE.Object3D.DEFAULT_UP, -floorHeight),
        new THREE.Vector3(),
      );
      if (point) this.view.ownState.pointer = point.multiply(this.picture.space.scale);
    });
  }

  #sendState(): void {
    const pose = isPressed(this.#leadButton) ? this.navigation.getPose() : undefined;
    this.#leadStartTimeMs = pose && (this.#leadStartTimeMs ?? performance.now());
    const leadDurationMs = performance.now() - (this.#leadStartTimeMs ?? 0);
    const payload = encodeDirectorState({ pose, pointer: this.view.ownState.pointer, leadDurationMs });
    this.#sendMessage(VIEW_TRACK_NAME, payload, performance.now());
  }
}

function isPressed(button: HTMLElement): boolean {
  return button.ariaPressed === "true";
}
