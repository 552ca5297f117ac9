// Tells a dancer why a studio in her picture is missing or coarse. A refusal that leaves the studio visible is only a
// detail.
import type { RefusalCause, RefusalReason, SiteLayout } from "viewcast";
import { getElement, setText } from "../dom.js";
import { loadToken, readTicketClaims } from "../token.js";
import { isSiteHidden } from "./studio_filter.js";
import type { PlacedImage } from "./surface_layer.js";
import type { ViewState } from "./view_state.js";

const REASON_TEXTS: Record<RefusalReason, string> = {
  bandwidth: "cannot be shown: it exceeds the network's estimated capacity",
  unreachable: "cannot be shown: its frames do not arrive",
  offline: "has its cameras off",
  unsynchronized: "cannot be shown in time with the others",
  keyframe: "is loading",
  timeout: "is loading",
};
const CAUSE_TEXTS: Partial<Record<RefusalCause, string>> = {
  site_down: "is disconnected",
  off_air: "is off the air",
  camera_offline: REASON_TEXTS.offline,
};
const MAX_POSE_ERROR_METERS = 0.5;
const MAX_PROBLEM_PAUSE_MS = 5000;

// Refusals that the network causes, which can come and go by the second.
const INTERMITTENT_REASONS: RefusalReason[] = ["bandwidth", "unreachable", "unsynchronized"];

export interface Notice {
  text: string;
  /** Whether the problem is of a kind that comes and goes. */
  isIntermittent?: boolean;
}

export const HIDDEN_CAUSE = 'hidden, in the details or by "hide=" in the address.';
export const POSE_REMEDY = "This page needs them in the studio's gateway file.";

/** A site has a stage only if one of its cameras has a pose. */
export function describeUnknownStage(name: string, layout: SiteLayout[]): string {
  if (isSiteHidden(name)) return `${name} is ${HIDDEN_CAUSE}`;
  const site = layout.find((candidate) => candidate.name.toLowerCase() === name.toLowerCase());
  return site
    ? `${site.name} cannot be shown: it has no camera poses. ${POSE_REMEDY}`
    : `There is no stage "${name}": it is offline, mistyped or not open to this screen.`;
}

/** For a connected page whose layout has no site. */
export function describeEmptyLayout(): string {
  const sites = readTicketClaims(loadToken())?.sites;
  const cause =
    Array.isArray(sites) && sites.length > 0
      ? `This ticket is for ${sites.join(", ")}, and no studio of that name is online`
      : "No studio that this screen may show is online";
  return `${cause} yet. The picture will start by itself.`;
}

/**
 * `layout` is the current one, which lacks a site that has left. `isRankable` tells whether the ranker has a reason to
 * select one of the site's cameras.
 */
export function describeMissingSite(
  name: string,
  layout: SiteLayout[],
  view: ViewState,
  maxStreamCount: number,
  isRankable: boolean,
): Notice | undefined {
  const site = layout.find((candidate) => candidate.name === name);
  if (!site) return { text: `${name} is disconnected.` };
  const states = view.getStreamStates();
  const rankedStates = site.cameras.flatMap(({ stream }) => states.get(stream) ?? []);
  if (rankedStates.length === 0 && states.size >= maxStreamCount && isRankable) {
    const remedy = 'Their number is set in the details, or by "streams=" in the address.';
    return { text: `${name} is left out: other studios take all of this view's streams. ${remedy}` };
  }
  if (rankedStates.some(({ state }) => state === "granted")) return undefined;
  const refusals = rankedStates.filter((status) => status.state === "refused");
  const refusal =
    refusals.find(({ detail }) => detail?.cause === "site_down" || detail?.cause === "off_air") ??
    refusals.find(({ reason }) => reason !== "offline") ??
    refusals[0];
  if (!refusal) return undefined;
  const { reason, detail } = refusal;
  const causeText = detail && CAUSE_TEXTS[detail.cause];
  if (causeText) return { text: `${name} ${causeText}.` };
  const text = !detail?.text || detail.cause === "no_frames" ? REASON_TEXTS[reason] : `cannot be shown: ${detail.text}`;
  return { text: `${name} ${text}.`, isIntermittent: INTERMITTENT_REASONS.includes(reason) };
}

/** A site is coarse if each of its streams lacks a layer that the viewer requests. */
export function describeCoarseSite({ name, cameras }: SiteLayout, view: ViewState): string | undefined {
  const frames = [...view.layers].filter(([stream]) => cameras.some((camera) => camera.stream === stream));
  const text = frames[0]?.[1].missingLayer?.text;
  return text && frames.every(([stream]) => view.isCoarse(stream)) ? `${name} is coarse: ${text}.` : undefined;
}

/** A payload whose pose is in the shared space stays where it is when its stage and the layout's cameras move. */
export function describeUnplacedSite(site: SiteLayout, images: Map<string, PlacedImage>): string | undefined {
  const isUnplaced = site.cameras.some(({ stream, position: [x, y, z] }) => {
    const image = images.get(stream)?.image;
    if (!image || image.isStudioRelative) return false;
    return Math.hypot(image.position.x - x, image.position.y - y, image.position.z - z) > MAX_POSE_ERROR_METERS;
  });
  return isUnplaced
    ? `${site.name} may be off its stage: its cameras send poses in the shared space that differ from the layout's.`
    : undefined;
}

/**
 * An element that stays hidden until there has been some text for `delayMs`. Once an intermittent problem has returned,
 * its text outlasts the problem's pauses, so that the element does not blink. Any other text ends with its problem.
 */
export class DelayedText {
  #problem: (Notice & { startMs: number; lastMs: number; state: "steady" | "paused" | "recurring" }) | undefined;

  constructor(
    private readonly elementId: string,
    private readonly delayMs: number,
  ) {}

  /** Call it regularly. */
  updateNotices(notices: Notice[]): void {
    const [element, timeMs] = [getElement(this.elementId), performance.now()];
    const wasShown = !element.hidden;
    const problem = this.#problem;
    if (notices.length > 0) {
      const isIntermittent = notices.every((notice) => notice.isIntermittent);
      const state = isIntermittent && problem && problem.state !== "steady" ? "recurring" : "steady";
      const startMs = !problem || problem.state === "paused" ? timeMs : problem.startMs;
      const text = notices.map((notice) => notice.text).join(" ");
      this.#problem = { startMs, lastMs: timeMs, text, isIntermittent, state };
    } else if (problem?.state === "steady") {
      this.#problem = wasShown && problem.isIntermittent ? { ...problem, state: "paused" } : undefined;
    } else if (problem && timeMs - problem.lastMs > MAX_PROBLEM_PAUSE_MS) {
      this.#problem = undefined;
    }
    const { startMs = timeMs, text = "", state = "paused" } = this.#problem ?? {};
    element.hidden = state === "paused" || (state === "steady" && !wasShown && timeMs - startMs < this.delayMs);
    setText(element, element.hidden ? "" : `${state === "recurring" ? "Intermittent: " : ""}${text}`);
  }

  /** Ends a text that only outlasts a pause of its problem. */
  discardPausedProblem(): void {
    if (this.#problem?.state !== "steady") this.#problem = undefined;
  }
}
