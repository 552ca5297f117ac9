// What the page knows from the viewer's events: the ranking, each stream's state, and the recent instants.
import type { InstantTiming, RefusalDetail, RefusalReason, ViewerEvent } from "viewcast";

export type StreamState =
  { state: "joining" | "granted" } | { state: "refused"; reason: RefusalReason; detail?: RefusalDetail };

const WINDOW_MS = 2000;
// With these, the stream's next frame is expected, so the stream counts as granted.
const TRANSIENT_CAUSES: (RefusalDetail["cause"] | undefined)[] = ["between_captures", "frame_missing"];

export class ViewState {
  /** Of the last instant. */
  timing: InstantTiming | undefined;
  /** Of the last instant of each timeline, by stream. */
  layers = new Map<string, { deliveredCount: number; publishedCount: number; missingLayer?: RefusalDetail }>();
  readonly #rankings = new Map<number, string[]>(); // By view, from the one in effect to the latest.
  readonly #states = new Map<string, StreamState>();
  #effectiveRanking: string[] = [];
  #latestRanking: string[] = [];
  #instants: { timeMs: number; latencyMs: number; size: number; timeline: string }[] = [];

  /** `timeline` is an instant's site with the sync scope "independent", and otherwise empty. */
  applyEvent(event: ViewerEvent, pollTimeMs: number, payloadSize: number, timeline = ""): void {
    const timeMs = performance.now();
    if (event.type === "stream_status") {
      if (event.state === "refused" && TRANSIENT_CAUSES.includes(event.detail?.cause)) return;
      this.#states.set(event.stream, event);
      if (event.state === "refused") this.layers.delete(event.stream);
    } else if (event.type === "view_sent") {
      this.#latestRanking = event.ranking;
      this.#rankings.set(event.viewId, event.ranking);
      this.#expireStates();
    } else if (event.type === "instant") {
      this.#effectiveRanking = this.#rankings.get(event.viewId) ?? [];
      for (const viewId of this.#rankings.keys()) if (viewId < event.viewId) this.#rankings.delete(viewId);
      this.#expireStates();
      this.timing = event.timing;
      for (const stream of this.layers.keys()) {
        if (stream.startsWith(timeline && `${timeline}/`) || !this.keepsLastFrame(stream)) this.layers.delete(stream);
      }
      for (const frame of event.frames) {
        this.layers.set(frame.stream, {
          deliveredCount: frame.layers.length,
          publishedCount: frame.publishedLayerCount,
          missingLayer: frame.missingLayer,
        });
      }
      this.#instants.push({
        timeMs,
        latencyMs: pollTimeMs - Math.min(...event.frames.map((frame) => frame.captureTimeMs)),
        size: payloadSize,
        timeline,
      });
    }
    this.#instants = this.#instants.filter((instant) => instant.timeMs > timeMs - WINDOW_MS);
  }

  /** In rank order. */
  getStreamStates(): Map<string, StreamState> {
    return new Map(this.#latestRanking.map((stream) => [stream, this.#states.get(stream) ?? { state: "joining" }]));
  }

  /** Whether the stream's last frame stays in the picture beside an instant that lacks it. */
  keepsLastFrame(stream: string): boolean {
    return this.#effectiveRanking.includes(stream) && this.#states.get(stream)?.state === "granted";
  }

  getRefusalReason(stream: string): RefusalReason | undefined {
    const status = this.#states.get(stream);
    return status?.state === "refused" ? status.reason : undefined;
  }

  /** Whether the last frame of `stream` lacked a layer that the viewer requests. */
  isCoarse(stream: string): boolean {
    const cause = this.layers.get(stream)?.missingLayer?.cause;
    return cause !== undefined && cause !== "layer_limit";
  }

  /** The CSS class and the colour of `stream`. */
  getAppearance(stream: string): "unranked" | "joining" | "granted" | "coarse" | "off-air" | "refused" {
    const status = this.#states.get(stream);
    if (!this.#latestRanking.includes(stream)) return "unranked";
    if (status?.state === "refused") return status.detail?.cause === "off_air" ? "off-air" : "refused";
    return this.isCoarse(stream) ? "coarse" : (status?.state ?? "joining");
  }

  /** instantsPerSecond is of the fastest timeline, and latenciesMs is by timeline. */
  getRates(): { instantsPerSecond: number; mbps: number; latenciesMs: Map<string, number> } {
    const instants = this.#instants.filter((instant) => instant.timeMs > performance.now() - WINDOW_MS);
    const latenciesMs = new Map<string, number>();
    let maxCount = 0;
    for (const timeline of [...new Set(instants.map((instant) => instant.timeline))].sort()) {
      const group = instants.filter((instant) => instant.timeline === timeline);
      latenciesMs.set(timeline, group.reduce((sum, instant) => sum + instant.latencyMs, 0) / group.length);
      maxCount = Math.max(maxCount, group.length);
    }
    return {
      instantsPerSecond: (1000 * maxCount) / WINDOW_MS,
      mbps: (8 * instants.reduce((sum, instant) => sum + instant.size, 0)) / WINDOW_MS / 1000,
      latenciesMs,
    };
  }

  // A status lasts until both the view in effect and the latest view omit its stream.
  #expireStates(): void {
    for (const stream of this.#states.keys()) {
      if (!this.#latestRanking.includes(stream) && !this.#effectiveRanking.includes(stream)) {
        this.#states.delete(stream);
      }
    }
  }
}
