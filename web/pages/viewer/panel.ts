// The ranking list and the statistics of the header.
import type { InstantTiming, RefusalReason, ViewerStatus } from "viewcast";
import { createElement, createStatistic, getElement } from "../dom.js";
import type { StreamState, ViewState } from "./view_state.js";

const REASON_DESCRIPTIONS: Record<RefusalReason, string> = {
  bandwidth: "the paths that meet the deadline have no estimated capacity at this rank",
  unreachable: "frames do not arrive in time",
  offline: "the camera is not publishing to the reachable gateway",
  unsynchronized: "the camera captures outside the 33 ms window",
  keyframe: "the stream waits for a key frame",
  timeout: "the change did not take effect in time",
};

function describeStream(view: ViewState, stream: string, status: StreamState): { text: string; detail?: string } {
  if (status.state === "refused") {
    if (status.detail?.cause === "off_air") return { text: "off the air" };
    // The text of no_frames names the camera, which may work, and the silence as of the refusal.
    const detail = status.detail?.cause === "no_frames" ? undefined : status.detail?.text;
    return { text: `refused: ${status.reason}`, detail: detail ?? REASON_DESCRIPTIONS[status.reason] };
  }
  const { deliveredCount = 0, publishedCount = 0, missingLayer } = view.layers.get(stream) ?? {};
  if (deliveredCount >= publishedCount) return { text: status.state };
  return {
    text: `${deliveredCount} of ${publishedCount} layers`,
    detail: missingLayer?.cause === "layer_limit" ? "enough at this distance" : missingLayer?.text,
  };
}

function createRankingRow(view: ViewState, [stream, status]: [string, StreamState], index: number): HTMLElement {
  const { text, detail } = describeStream(view, stream, status);
  return createElement(
    "li",
    {},
    createElement("small", {}, String(index + 1)),
    createElement("b", {}, stream),
    createElement("span", { class: view.getAppearance(stream) }, text),
    ...(detail ? [createElement("small", { class: "detail" }, detail)] : []),
  );
}

function createTimingStatistics(timing: InstantTiming): HTMLElement[] {
  const createProof = (label: string, isVerified: boolean) =>
    createStatistic(label, isVerified ? "verified" : "unverified", isVerified ? "good" : "");
  return [
    createProof("deadline", timing.isDeadlineVerified),
    createProof(`sync window, ${timing.worstCaseSpreadMs.toFixed(0)} ms`, timing.isWindowVerified),
  ];
}

export function renderPanel(view: ViewState, status: ViewerStatus, pointCount: number): void {
  const rows = [...view.getStreamStates()].map((entry, index) => createRankingRow(view, entry, index));
  getElement("ranking").replaceChildren(
    ...(rows.length > 0 ? rows : [createElement("small", {}, "No camera contributes to this view")]),
  );

  const { instantsPerSecond, mbps, latenciesMs } = view.getRates();
  // The rate is a mean over the last seconds, which would contradict a list of refusals.
  const isAnyStreamLive = [...view.getStreamStates().values()].some(({ state }) => state !== "refused");
  const active = status.gateways.find((gateway) => gateway.isActive);
  const deadlineLabel = `of ${status.deadlineMs} ms deadline`;
  getElement("statistics").replaceChildren(
    createStatistic("instants/s", (isAnyStreamLive ? instantsPerSecond : 0).toFixed(0)),
    ...(latenciesMs.size === 0 ? [createStatistic(deadlineLabel, "none")] : []),
    ...[...latenciesMs].map(([siteName, latencyMs]) =>
      createStatistic(siteName ? `from ${siteName}` : deadlineLabel, `${latencyMs.toFixed(0)} ms`),
    ),
    ...(view.timing && active ? createTimingStatistics(view.timing) : []),
    createStatistic("Mbps", mbps.toFixed(1)),
    createStatistic("points", pointCount.toLocaleString("en")),
    createStatistic(
      `${status.gateways.length} connected`,
      active ? `${status.siteName} gateway ${active.index}` : "no active gateway",
      active ? "good" : "bad",
    ),
  );
}
