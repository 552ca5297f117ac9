// Which image of each stream is in the picture. An instant replaces them together, but a studio that drops out for less
// than a failover keeps its last images, so that its dancers do not blink.
import type { SurfaceImage } from "./surface_image.js";
import type { ViewState } from "./view_state.js";

export const MAX_FAILOVER_MS = 1000;

export function getSiteName(stream: string): string {
  return stream.slice(0, stream.indexOf("/"));
}

export class ShownImages {
  #entries = new Map<string, { image: SurfaceImage; timeMs: number }>();

  /** By stream. */
  getImages(): Map<string, SurfaceImage> {
    return new Map([...this.#entries].map(([stream, { image }]) => [stream, image]));
  }

  /** `images` is by stream. */
  addInstant(images: Map<string, SurfaceImage>, view: ViewState, timeMs: number): void {
    // An old image beside a new one of the same studio would show its dancer twice.
    const updatedSiteNames = new Set([...images.keys()].map(getSiteName));
    const rankedStates = view.getStreamStates();
    const isKept = (stream: string) =>
      view.keepsLastFrame(stream) || (rankedStates.has(stream) && !updatedSiteNames.has(getSiteName(stream)));
    this.#entries = new Map([...this.#entries].filter(([stream]) => isKept(stream)));
    for (const [stream, image] of images) this.#entries.set(stream, { image, timeMs });
  }

  /** A stream whose source has stopped it goes at once, even if a decode has ended after the refusal. */
  removeExpired(view: ViewState, timeMs: number): void {
    for (const [stream, entry] of this.#entries) {
      const isExpired = !view.keepsLastFrame(stream) && timeMs - entry.timeMs >= MAX_FAILOVER_MS;
      if (isExpired || view.getRefusalReason(stream) === "offline") this.#entries.delete(stream);
    }
  }

  removeAll(): void {
    this.#entries.clear();
  }
}
