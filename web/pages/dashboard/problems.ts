// The verdict, the current problems and the log of events. The gateway decides what is a problem, and words it.
import { createElement } from "../dom.js";
import { filterBySite, type Problem } from "./status.js";
import { formatDuration, formatTime } from "./time_text.js";

const MAX_UNFOLDED_COUNT = 3;

interface Verdict {
  text: string;
  className: string;
}

function describeSites(problems: Problem[]): string {
  const names = [...new Set(problems.map(({ site }) => site))];
  return names.length > MAX_UNFOLDED_COUNT ? `${names.length} sites` : names.join(", ");
}

function describeFaults(problems: Problem[]): Verdict | undefined {
  const critical = problems.filter(({ severity }) => severity === "critical");
  const warnings = problems.filter(({ severity }) => severity === "warning");
  const isolation = critical.find(({ kind }) => kind === "site_isolated");
  if (isolation)
    return {
      text: `${isolation.site} is ${isolation.is_recurring ? "repeatedly " : ""}cut off`,
      className: "critical",
    };
  if (critical.length > 0) {
    const state = critical.every(({ is_recurring }) => is_recurring) ? "Repeatedly disconnected" : "Disconnected";
    return { text: `${state}: ${describeSites(critical)}`, className: "critical" };
  }
  if (warnings.length === 0) return undefined;
  return {
    text: `${warnings.length} warning${warnings.length > 1 ? "s" : ""} at ${describeSites(warnings)}`,
    className: "warning",
  };
}

/** For example "lon, nyc (camera 0, the sound)". A problem without a subject concerns its whole site. */
function describeOffAirSources(problems: Problem[]): string {
  const sites = [...new Set(problems.map(({ site }) => site))];
  if (sites.length > MAX_UNFOLDED_COUNT) return `sources at ${describeSites(problems)}`;
  const describeSite = (site: string) => {
    const subjects = filterBySite(problems, site).map(({ subject }) => subject);
    if (subjects.includes("")) return site;
    return `${site} (${subjects.length > MAX_UNFOLDED_COUNT ? `${subjects.length} sources` : subjects.join(", ")})`;
  };
  return sites.map(describeSite).join(", ");
}

export function getVerdict(problems: Problem[]): Verdict {
  const faults = describeFaults(problems);
  const offAir = problems.filter(({ kind }) => kind === "off_air");
  if (offAir.length === 0) {
    if (faults) return faults;
    return problems.some(({ cost }) => cost)
      ? { text: "No faults, but some streams are coarse", className: "notice" }
      : { text: "No faults", className: "good" };
  }
  return {
    text: `${faults ? `${faults.text}. ` : ""}Off the air: ${describeOffAirSources(offAir)}`,
    className: faults?.className ?? "notice",
  };
}

function describeProblem({ description, is_recurring, cost }: Problem): string {
  return description + (is_recurring ? " (repeatedly)" : "") + (cost && `; ${cost}`);
}

function createProblemItem(problem: Problem): HTMLElement {
  const { kind, site, subject, since_unix_s, duration_s } = problem;
  return createElement(
    "li",
    { "data-key": `${kind} ${site} ${subject}` },
    createElement("b", {}, site),
    " ",
    createElement("span", {}, describeProblem(problem)),
    " ",
    createElement("small", {}, `since ${formatTime(since_unix_s)}, ${formatDuration(duration_s)}`),
  );
}

/** Problems that share a remedy form one group, which states it once. */
export function createProblemGroups(problems: Problem[]): HTMLElement[] {
  if (problems.length === 0) return [createElement("small", {}, "None")];
  const getGroupKey = ({ severity, remedy }: Problem) => `${severity} ${remedy}`;
  return [...new Map(problems.map((problem) => [getGroupKey(problem), problem]))].map(([key, { severity, remedy }]) => {
    const members = problems.filter((problem) => getGroupKey(problem) === key);
    const folded = members.splice(severity === "notice" ? 1 : MAX_UNFOLDED_COUNT);
    const details = createElement(
      "details",
      {},
      createElement("summary", {}, `${folded.length} more at ${describeSites(folded)}`),
      createElement("ul", {}, ...folded.map(createProblemItem)),
    );
    return createElement(
      "div",
      { class: `problem ${severity}`, "data-key": key, role: "group", "aria-label": severity },
      createElement("ul", {}, ...members.map(createProblemItem)),
      ...(folded.length > 0 ? [details] : []),
      createElement(
        "p",
        {},
        ...remedy.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part)),
      ),
    );
  });
}

function createEventItem(event: Problem): HTMLElement {
  const duration = event.duration_s > 0 ? `lasted ${formatDuration(event.duration_s)}` : "";
  return createElement(
    "li",
    { class: event.severity, "data-key": `${event.kind} ${event.site} ${event.subject}` },
    createElement("small", {}, formatTime(event.since_unix_s)),
    " ",
    createElement("b", {}, event.site),
    " ",
    createElement("span", {}, describeProblem(event)),
    " ",
    createElement("small", {}, event.has_ended ? duration : "ongoing"),
  );
}

export function createEventList(events: Problem[]): HTMLElement {
  const items = events.map(createEventItem);
  return items.length > 0 ? createElement("ul", {}, ...items) : createElement("small", {}, "None");
}
