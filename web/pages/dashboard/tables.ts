// Rows are ordered by name, so that they stay in place. A cell is coloured only by a problem that the gateway reports.
import { createElement, type Child } from "../dom.js";
import {
  compareNames,
  describeRankedStream,
  filterProblemsBySite,
  formatViewerName,
  getRankedStreamClass,
  type Gateway,
  type Problem,
  type RankedStream,
} from "./status.js";

// Three polls, or a report that took three relays.
const MAX_FRESH_AGE_S = 3;
const PROOF_TEXTS = { unverified: "unverified", coarse: "verified, coarse", precise: "verified" };

interface Row {
  key: string;
  gateway?: Gateway;
  cells: [string, ...Child[]];
}

function createTable(headings: string[], rows: Row[]): HTMLElement {
  if (rows.length === 0) return createElement("small", {}, "None");
  const createRow = ({ key, gateway, cells: [name, ...cells] }: Row) =>
    createElement(
      "tr",
      { "data-key": key, class: gateway && gateway.report_age_s > MAX_FRESH_AGE_S ? "stale" : "" },
      createElement("th", { scope: "row" }, createSpan("", name)),
      ...headings.slice(1).map((_, index) => createElement("td", {}, cells[index] ?? "")),
    );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)))),
    createElement("tbody", {}, ...rows.sort((left, right) => compareNames(left.key, right.key)).map(createRow)),
  );
}

function createSpan(className: string, ...children: Child[]): HTMLElement {
  return createElement("span", { class: className }, ...children);
}

function findSeverity(problems: Problem[], site: string, subject: string): string {
  return problems.find((problem) => problem.site === site && problem.subject === subject)?.severity ?? "";
}

function createUsageCell(useMbps: number, capacityMbps: number, severity: string): HTMLElement {
  return createSpan(severity, `${useMbps.toFixed(1)} of ${capacityMbps.toFixed(1)}`);
}

function describeFault({ kind, subject, site, is_recovered }: Problem, rowSite: string): string {
  const name = kind === "off_air" ? `${subject} off the air`.trim() : kind.replaceAll("_", " ");
  if (is_recovered) return `recovered from ${name}`;
  return site === rowSite ? name : `lacks streams: ${name} at ${site}`;
}

function createFaultCell(problems: Problem[], site: string, hasReport: boolean): HTMLElement {
  const faults = filterProblemsBySite(problems, site)
    .filter((problem) => problem.severity !== "notice" || (problem.kind === "off_air" && problem.site === site))
    .sort((left, right) => Number(left.is_recovered) - Number(right.is_recovered));
  const [first] = faults;
  if (!first) return hasReport ? createSpan("good", "OK") : createSpan("muted", "no report");
  const remainder = faults.length > 1 ? `, and ${faults.length - 1} more` : "";
  const severity = first.site === site ? first.severity : "warning";
  return createSpan(first.is_recovered ? "notice" : severity, describeFault(first, site) + remainder);
}

function createSiteCells(gateway: Gateway, problems: Problem[]): Child[] {
  const { site, siblings, cameras } = gateway;
  return [
    gateway.quality?.toFixed(2) ?? "",
    `${1 + siblings.filter(({ is_alive }) => is_alive).length} of ${1 + siblings.length}`,
    `gateway ${gateway.active_index}`,
    `${cameras.filter(({ is_publishing }) => is_publishing).length} of ${cameras.length}`,
    String(gateway.viewers.length),
    createUsageCell(gateway.uplink_use_mbps, gateway.uplink_mbps, findSeverity(problems, site, "uplink")),
    createUsageCell(gateway.downlink_use_mbps, gateway.downlink_mbps, findSeverity(problems, site, "downlink")),
    PROOF_TEXTS[gateway.time.deadline_proof],
    PROOF_TEXTS[gateway.time.window_proof],
    `${gateway.clock_error_ms.toFixed(1)} ms`,
    gateway.report_age_s > MAX_FRESH_AGE_S ? `${gateway.report_age_s.toFixed(0)} s old` : "current",
  ];
}

export function createSiteTable(names: string[], gateways: Gateway[], problems: Problem[]): HTMLElement {
  const rows = names.map((name): Row => {
    const gateway = gateways.find(({ site, active_index }) => site === name && active_index !== null);
    const faultCell = createFaultCell(problems, name, gateway !== undefined);
    // Sites without a report come first.
    return {
      key: `${gateway ? 1 : 0} ${name}`,
      gateway,
      cells: [name, faultCell, ...(gateway ? createSiteCells(gateway, problems) : [])],
    };
  });
  return createTable(
    [
      "Site",
      "State",
      "Quality",
      "Gateways up",
      "Active",
      "Cameras publishing",
      "Viewers",
      "Uplink Mbps",
      "Downlink Mbps",
      "Deadline",
      "Sync window",
      "Clock error",
      "Report",
    ],
    rows,
  );
}

function createStreamChip(entry: RankedStream): HTMLElement {
  return createSpan(`chip ${getRankedStreamClass(entry)}`, `${entry.stream} ${describeRankedStream(entry)}`.trim());
}

export function createViewerTable(gateways: Gateway[], problems: Problem[]): HTMLElement {
  const rows = gateways.flatMap((gateway) => {
    const names = gateway.viewers.map(({ name }) => name);
    return gateway.viewers.map((viewer): Row => ({
      key: `${gateway.site} ${viewer.name} ${viewer.address}`,
      gateway,
      cells: [
        formatViewerName(viewer.name, viewer.address, names),
        // The refusals' reasons come first, so that a phone shows them without scrolling.
        createSpan("list", ...viewer.ranking.map(createStreamChip)),
        gateway.site,
        viewer.is_paused
          ? "paused"
          : viewer.ranking.length > 0
            ? (viewer.quality?.toFixed(2) ?? "not reported")
            : "no view",
        viewer.latency_ms > 0 && !viewer.is_paused ? `${viewer.latency_ms.toFixed(0)} ms` : "",
        createUsageCell(
          viewer.use_mbps,
          viewer.capacity_mbps,
          findSeverity(problems, gateway.site, `viewer ${viewer.name}`),
        ),
        String(viewer.refusal_count),
      ],
    }));
  });
  return createTable(["Viewer", "Ranking", "Site", "Quality", "Latency", "Last hop Mbps", "Refusals so far"], rows);
}

/** Returns undefined for a space without edges. */
export function createAudienceTable(gateways: Gateway[], problems: Problem[]): HTMLElement | undefined {
  const rows = gateways.flatMap((gateway) =>
    gateway.edges.map((edge): Row => ({
      key: `${edge.name} ${gateway.site}`,
      gateway,
      cells: [
        edge.name,
        edge.parent,
        ...[edge.viewer_count, edge.limited_count, edge.stalled_count].map(String),
        edge.egress_mbps.toFixed(1),
        `${edge.cpu_percent}%`,
      ],
    })),
  );
  for (const { kind, subject, severity, is_recovered } of problems) {
    const name = subject.replace(/^edge /, "");
    if (kind !== "edge_down" || is_recovered || rows.some(({ cells }) => cells[0] === name)) continue;
    rows.push({ key: name, cells: [name, createSpan(severity, "not connected")] });
  }
  if (rows.length === 0) return undefined;
  return createTable(["Edge", "Fed by", "Viewers", "Lacking a layer", "Stalled", "Egress Mbps", "CPU"], rows);
}

export function createLinkTable(gateways: Gateway[], problems: Problem[], includesIdleLinks: boolean): HTMLElement {
  const rows = gateways.flatMap((gateway) =>
    gateway.sites.flatMap(({ site, link }): Row[] => {
      const severity = findSeverity(problems, gateway.site, `link to ${site}`);
      if (!includesIdleLinks && !link?.use_mbps && severity === "") return [];
      const key = `${gateway.site} → ${site}`;
      if (!link) return [{ key, gateway, cells: [key, createSpan(severity, "no direct link")] }];
      const usage = createUsageCell(link.use_mbps, link.capacity_mbps, severity);
      const load =
        link.use_mbps > 0 ? [`${link.queue_delay_ms.toFixed(0)} ms`, `${link.loss_percent.toFixed(1)}%`] : [];
      return [{ key, gateway, cells: [key, usage, `${link.delay_ms.toFixed(0)} ms`, ...load] }];
    }),
  );
  return createTable(["Link", "Mbps", "One-way delay", "Queue", "Loss"], rows);
}

export function createDropTable(gateways: Gateway[]): HTMLElement {
  const rows = gateways.flatMap((gateway) =>
    Object.entries(gateway.drops)
      .filter(([, count]) => count > 0)
      .map(([cause, count]): Row => ({
        key: `${gateway.site} ${cause}`,
        gateway,
        cells: [`${gateway.site}, gateway ${gateway.index}`, cause, String(count)],
      })),
  );
  return createTable(["Gateway", "Cause", "Count"], rows);
}
