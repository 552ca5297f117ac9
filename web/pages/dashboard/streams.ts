// The list of streams, and one stream's tree from its camera down to the viewers.
import { createElement } from "../dom.js";
import {
  describeRankedStream,
  getRankedStreamClass,
  getStateClass,
  type RankedStream,
  type SpaceStatus,
  type Tree,
  type TreeNode,
} from "./status.js";

function isMatch(name: string, query: string): boolean {
  return name.toLowerCase().includes(query.trim().toLowerCase());
}

/** The rankings of the viewers whose name contains `query`. */
function searchRankings(status: SpaceStatus, query: string): RankedStream[] {
  const viewers = status.gateways.flatMap((gateway) => gateway.viewers.filter(({ name }) => isMatch(name, query)));
  return viewers.flatMap(({ ranking }) => ranking);
}

/** The streams whose name contains `query`, or that a viewer with such a name ranks. */
export function searchTrees(status: SpaceStatus, query: string): Tree[] {
  const rankedStreams = new Set(searchRankings(status, query).map(({ stream }) => stream));
  return status.trees.filter(({ stream }) => isMatch(stream, query) || rankedStreams.has(stream));
}

/** The one of `trees` that is ranked first among the refused streams of the viewers whose name contains `query`. */
export function findRefusedTree(status: SpaceStatus, query: string, trees: Tree[]): Tree | undefined {
  const treesByStream = new Map(trees.map((tree) => [tree.stream, tree]));
  const entry = searchRankings(status, query).find(({ stream, is_refused }) => is_refused && treesByStream.has(stream));
  return entry && treesByStream.get(entry.stream);
}

/** The buttons are one tab stop, and `moveStreamFocus` moves between them. */
export function createStreamButtons(trees: Tree[], selectedStream: string | undefined): HTMLElement[] {
  if (trees.length === 0) return [createElement("small", {}, "No stream matches")];
  const tabStopIndex = Math.max(
    0,
    trees.findIndex(({ stream }) => stream === selectedStream),
  );
  return trees.map(({ stream }, index) =>
    createElement(
      "button",
      {
        "data-key": stream,
        "aria-pressed": String(stream === selectedStream),
        tabindex: index === tabStopIndex ? 0 : -1,
      },
      stream,
    ),
  );
}

/** An arrow key focuses and selects the previous or the next stream's button. */
export function moveStreamFocus(event: KeyboardEvent): void {
  if (!(event.target instanceof HTMLButtonElement) || !event.key.startsWith("Arrow")) return;
  const isBackward = event.key === "ArrowLeft" || event.key === "ArrowUp";
  const button = isBackward ? event.target.previousElementSibling : event.target.nextElementSibling;
  event.preventDefault();
  if (!(button instanceof HTMLButtonElement)) return;
  button.focus();
  button.click();
}

function createViewerItems(status: SpaceStatus, stream: string, site: string): HTMLElement[] {
  return (status.gateways.find((gateway) => gateway.site === site)?.viewers ?? []).flatMap(
    ({ name, ranking, is_paused }) => {
      const index = ranking.findIndex((entry) => entry.stream === stream);
      const entry = ranking[index];
      if (!entry) return [];
      const state = createElement(
        "span",
        { class: is_paused ? "muted" : getRankedStreamClass(entry) },
        is_paused ? "paused" : describeRankedStream(entry) || "flowing",
      );
      return createElement("li", { "data-key": `viewer ${name}` }, `viewer ${name}, rank ${index + 1}: `, state);
    },
  );
}

/** A site whose parent is missing becomes a further root, and so does a cycle between reports of different moments. */
function createNodeList(source: string, nodes: TreeNode[], createLeaves: (site: string) => HTMLElement[]): HTMLElement {
  const remaining = new Set(nodes);
  const createItems = (node: TreeNode): HTMLElement[] => {
    if (!remaining.delete(node)) return [];
    const { site, state, arrival_delay_ms, detail } = node;
    const arrival = site === source ? "source" : `${arrival_delay_ms?.toFixed(0)} ms after capture`;
    const children = nodes.filter(({ parent }) => parent === site).flatMap(createItems);
    return [
      createElement(
        "li",
        { "data-key": site },
        createElement("b", {}, site),
        " ",
        createElement("span", { class: getStateClass(state) }, state === "flowing" ? arrival : (detail?.text ?? state)),
        createElement("ul", {}, ...createLeaves(site), ...children),
      ),
    ];
  };
  const roots = [...nodes.filter(({ site }) => site === source), ...nodes.filter(({ parent }) => parent === null)];
  return createElement("ul", {}, ...[...roots, ...nodes].flatMap(createItems));
}

export function createTree(status: SpaceStatus, stream: string | undefined): HTMLElement[] {
  if (stream === undefined) return [];
  const tree = status.trees.find((candidate) => candidate.stream === stream);
  if (!tree) return [createElement("small", {}, `No site publishes or requests ${stream}`)];
  return [
    createElement("h3", {}, stream),
    createNodeList(tree.source, tree.nodes, (site) => createViewerItems(status, stream, site)),
    ...(tree.upper_layers ?? []).flatMap(({ layer, nodes }) => [
      createElement("h3", {}, `Layer ${layer}`),
      createNodeList(tree.source, nodes, () => []),
    ]),
  ];
}
