// The list of streams, and one stream's tree from its camera down to the viewers.
import { createElement } from "../dom.js";
import {
  describeRankedStream,
  getRankedStreamClass,
  getStateClass,
  type SpaceStatus,
  type Tree,
  type TreeNode,
} from "./status.js";

/** The streams whose name contains `query`, or that a viewer with such a name ranks. */
export function searchTrees(status: SpaceStatus, query: string): Tree[] {
  const isMatch = (name: string) => name.toLowerCase().includes(query.trim().toLowerCase());
  const viewers = status.gateways.flatMap((gateway) => gateway.viewers.filter(({ name }) => isMatch(name)));
  const rankedStreams = new Set(viewers.flatMap(({ ranking }) => ranking.map(({ stream }) => stream)));
  return status.trees.filter(({ stream }) => isMatch(stream) || rankedStreams.has(stream));
}

export function createStreamButtons(trees: Tree[], selectedStream: string | undefined): HTMLElement[] {
  if (trees.length === 0) return [createElement("small", {}, "No stream matches")];
  return trees.map(({ stream }) =>
    createElement("button", { "data-key": stream, "aria-pressed": String(stream === selectedStream) }, stream),
  );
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
