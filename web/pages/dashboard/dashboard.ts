// The operator's dashboard. It polls only while it is visible, because each poll makes the other sites send a report.
import { createElement, getElement, getErrorMessage, setText } from "../dom.js";
import { loadToken } from "../token.js";
import { createAirControls, createAirResultCheck, createWatcherList } from "./air_panel.js";
import { createGraphs } from "./graphs.js";
import { patchElement } from "./patch.js";
import { createEventList, createProblemGroups, getVerdict } from "./problems.js";
import {
  type Gateway,
  filterBySite,
  filterProblemsBySite,
  getSiteNames,
  type SpaceHistory,
  type SpaceStatus,
} from "./status.js";
import { StatusSource, TokenError } from "./status_source.js";
import { createStreamButtons, createTree, findRefusedTree, moveStreamFocus, searchTrees } from "./streams.js";
import { createAudienceTable, createDropTable, createLinkTable, createSiteTable, createViewerTable } from "./tables.js";
import { formatTime } from "./time_text.js";

const POLL_INTERVAL_MS = 1000;
const POLLS_PER_HISTORY = 3;
const STALE_TIMEOUT_MS = 5000;

const source = new StatusSource(loadToken());
const siteFilter = getElement("site-filter") as HTMLSelectElement;
const searchInput = getElement("search") as HTMLInputElement;
let spaceStatus: SpaceStatus | undefined;
let spaceHistory: SpaceHistory | undefined;
let renderedUnixS: number | undefined;
/** Why the figures are stale. */
let failure: string | undefined;
let staleTimer: ReturnType<typeof setTimeout> | undefined;
let selectedStream: string | undefined;
/** The polls that were not rendered because the pointer is down. Undefined while it is up. */
let heldPollCount: number | undefined;
let airCommandCount = 0;
/** Of the displayed result: when it arrived, and whether it still describes the gateway of a later poll. */
let airResult: { timeMs: number; isCurrent: (gateway: Gateway) => boolean } | undefined;

function renderVerdict(): void {
  const age = renderedUnixS === undefined ? "" : `. The figures are from ${formatTime(renderedUnixS)}`;
  const { text, className } = failure
    ? { text: failure + age, className: "critical" }
    : getVerdict(spaceStatus?.problems ?? []);
  setText(getElement("verdict"), text);
  getElement("verdict").className = className;
  getElement("content").classList.toggle("stale", failure !== undefined);
  document.title = `${text} · viewcast dashboard`;
}

function renderStreams(status: SpaceStatus): void {
  const trees = searchTrees(status, searchInput.value).filter(
    (tree) => filterBySite(tree.nodes, siteFilter.value).length > 0,
  );
  selectedStream ??= (
    trees.find((tree) => tree.stream === searchInput.value.trim()) ??
    findRefusedTree(status, searchInput.value, trees) ??
    trees.find((tree) => tree.nodes.length > 1) ??
    trees[0]
  )?.stream;
  patchElement("streams", ...createStreamButtons(trees, selectedStream));
  patchElement("tree", ...createTree(status, selectedStream));
}

function renderPage(): void {
  renderVerdict();
  if (!spaceStatus) return;
  const {
    problems,
    gateways: [own],
  } = spaceStatus;
  renderedUnixS = spaceStatus.time_unix_s;
  const names = getSiteNames(spaceStatus);
  getElement("content").hidden = false;
  patchElement("source", `From gateway ${own.index} of ${own.site} (${own.is_active ? "active" : "standby"})`);
  patchElement(
    "site-filter",
    ...["", ...names].map((name) => createElement("option", { value: name, "data-key": name }, name || "All sites")),
  );
  const site = siteFilter.value;
  const gateways = filterBySite(spaceStatus.gateways, site);
  patchElement("problems", ...createProblemGroups(filterProblemsBySite(problems, site)));
  patchElement("air", ...createAirControls(own));
  patchElement("watchers", ...createWatcherList(spaceStatus));
  patchElement("sites", createSiteTable(site ? [site] : names, gateways, problems));
  patchElement("viewers", createViewerTable(gateways, problems));
  // The audience watches every site, so the filter does not apply.
  const audienceTable = createAudienceTable(spaceStatus.gateways, problems);
  getElement("audience-card").hidden = !audienceTable;
  patchElement("audience", audienceTable ?? "");
  patchElement("links", createLinkTable(gateways, problems, site !== ""));
  patchElement("drops", createDropTable(gateways));
  renderStreams(spaceStatus);
  if (!spaceHistory) return;
  patchElement("events", createEventList(filterBySite(spaceHistory.events, site)));
  patchElement("graphs", ...createGraphs(spaceHistory, site));
}

function showFailure(message: string): void {
  clearTimeout(staleTimer);
  failure = message;
  renderVerdict();
}

function expireAirResult(pollTimeMs: number, { gateways: [own] }: SpaceStatus): void {
  if (!airResult || pollTimeMs < airResult.timeMs) return;
  if (!airResult.isCurrent(own)) setText(getElement("air-result"), "");
}

async function refreshPage(needsHistory: boolean): Promise<void> {
  const pollTimeMs = performance.now();
  spaceStatus = await source.readDocument<SpaceStatus>("api/space");
  expireAirResult(pollTimeMs, spaceStatus);
  source.siteUrls = spaceStatus.site_urls;
  if (needsHistory) spaceHistory = await source.readDocument<SpaceHistory>("api/history");
  failure = undefined;
  clearTimeout(staleTimer);
  staleTimer = setTimeout(() => showFailure("Waiting for the gateway"), STALE_TIMEOUT_MS);
  getElement("token-form").hidden = true;
  // A new problem would move the target of a click from under the pointer.
  if (heldPollCount === undefined) renderPage();
  else if (++heldPollCount > 1) showFailure("Paused while the pointer is down");
}

async function pollGateway(pollIndex: number): Promise<void> {
  try {
    if (document.hidden) showFailure("Paused while the tab is hidden");
    else await refreshPage(pollIndex % POLLS_PER_HISTORY === 0 || failure !== undefined);
  } catch (error) {
    getElement("token-form").hidden = !(error instanceof TokenError);
    showFailure(error instanceof TokenError ? error.message : `No gateway answers (${getErrorMessage(error)})`);
  }
  setTimeout(() => void pollGateway(pollIndex + 1), POLL_INTERVAL_MS);
}

async function runAirCommand(path: string, label: string): Promise<void> {
  const commandIndex = ++airCommandCount;
  const showResult = (className: string, text: string) => {
    if (commandIndex === airCommandCount) Object.assign(getElement("air-result"), { className, textContent: text });
  };
  airResult = undefined;
  showResult("warning", `"${label}" is not confirmed yet`);
  let confirmedPath: string | undefined;
  try {
    await source.sendCommand(path);
    confirmedPath = path;
    showResult("muted", `"${label}" was confirmed at ${formatTime(Date.now() / 1000)}`);
  } catch (error) {
    showResult("bad", `"${label}" is NOT confirmed: ${getErrorMessage(error)}`);
  }
  if (commandIndex === airCommandCount)
    airResult = { timeMs: performance.now(), isCurrent: createAirResultCheck(confirmedPath) };
}

getElement("air").onclick = ({ target }) => {
  if (target instanceof HTMLButtonElement) void runAirCommand(target.dataset.key ?? "", target.textContent);
};
siteFilter.onchange = renderPage;
searchInput.oninput = () => {
  selectedStream = undefined;
  renderPage();
};
getElement("streams").onclick = ({ target }) => {
  if (target instanceof HTMLButtonElement) selectedStream = target.dataset.key;
  renderPage();
};
getElement("streams").onkeydown = moveStreamFocus;
getElement("token-form").onsubmit = (event) => {
  event.preventDefault();
  location.replace(`#token=${encodeURIComponent((getElement("token") as HTMLInputElement).value.trim())}`);
};
getElement("content").onpointerdown = (event) => {
  heldPollCount = event.button === 0 ? 0 : undefined;
};
for (const type of ["pointerup", "pointercancel", "contextmenu", "blur"])
  addEventListener(type, () => (heldPollCount = undefined));
addEventListener("hashchange", () => location.reload());
void pollGateway(0);
