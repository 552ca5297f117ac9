// The map of sites and links with one stream's tree on it, and the small diagram of each tree.
import { createSvgElement } from "../dom.js";
import { getMeanQuality, getQualityClass, getSiteNames, type SpaceStatus, type Tree } from "./status.js";

interface Point {
  x: number;
  y: number;
}

const MAP_RADIUS = 165;
const TREE_COLUMN_WIDTH = 54;
const TREE_ROW_HEIGHT = 15;

function interpolatePoints(from: Point, to: Point, fraction: number): Point {
  return { x: from.x + (to.x - from.x) * fraction, y: from.y + (to.y - from.y) * fraction };
}

function formatLine(from: Point, to: Point): string {
  return `M${from.x} ${from.y}L${to.x} ${to.y}`;
}

function createTreeEdge(from: Point, to: Point, siteRadius: number, arrivalDelayMs: number | null): SVGElement {
  const margin = (siteRadius + 4) / Math.hypot(to.x - from.x, to.y - from.y);
  const line = formatLine(interpolatePoints(from, to, margin), interpolatePoints(from, to, 1 - margin));
  return createSvgElement(
    "g",
    { class: "edge" },
    createSvgElement("path", { d: line, "stroke-width": 2.5, "marker-end": "url(#arrow)" }),
    createSvgElement(
      "text",
      { ...interpolatePoints(from, to, 0.5) },
      arrivalDelayMs === null ? "" : `${arrivalDelayMs.toFixed(0)} ms`,
    ),
  );
}

export function createMap(status: SpaceStatus, tree: Tree | undefined): SVGElement {
  const names = getSiteNames(status);
  const siteRadius = Math.min(25, (2.6 * MAP_RADIUS) / names.length);
  const getPoint = (site: string): Point => {
    const angle = (2 * Math.PI * names.indexOf(site)) / names.length;
    return { x: 1.3 * MAP_RADIUS * Math.sin(angle), y: -MAP_RADIUS * Math.cos(angle) };
  };
  const links = status.gateways.flatMap((gateway) =>
    gateway.sites.flatMap(({ site, link }) => (link ? [{ from: gateway.site, to: site, ...link }] : [])),
  );
  const maxCapacity = Math.max(0.001, ...links.map((link) => link.capacity_mbps));
  const linkPaths = links.map((link) =>
    createSvgElement(
      "path",
      {
        class: "link",
        d: formatLine(getPoint(link.from), getPoint(link.to)),
        "stroke-width": 0.5 + (2.5 * link.capacity_mbps) / maxCapacity,
        opacity: link.is_in_use ? 0.6 : 0.25,
      },
      createSvgElement("title", {}, `${link.from} to ${link.to}: ${link.capacity_mbps} Mbps, ${link.delay_ms} ms`),
    ),
  );
  const edges = (tree?.nodes ?? []).flatMap(({ site, parent, arrival_delay_ms }) =>
    parent !== null && parent !== site
      ? [createTreeEdge(getPoint(parent), getPoint(site), siteRadius, arrival_delay_ms)]
      : [],
  );
  const sites = names.map((name) => {
    const quality = getMeanQuality(status.gateways.find((gateway) => gateway.site === name)?.viewers ?? []);
    const { x, y } = getPoint(name);
    return createSvgElement(
      "g",
      { class: `site ${getQualityClass(quality)}`, transform: `translate(${x} ${y}) scale(${siteRadius / 25})` },
      createSvgElement("title", {}, `${name}: mean quality of its viewers`),
      createSvgElement("circle", { r: 25 }),
      createSvgElement("text", { class: "name", y: -5 }, name),
      createSvgElement("text", { y: 10 }, quality?.toFixed(2) ?? ""),
    );
  });
  const arrow = createSvgElement(
    "marker",
    { id: "arrow", orient: "auto", refX: 3, refY: 2, markerWidth: 4, markerHeight: 4 },
    createSvgElement("path", { d: "M0 0L4 2L0 4z" }),
  );
  return createSvgElement("svg", { viewBox: "-250 -195 500 390" }, arrow, ...linkPaths, ...edges, ...sites);
}

/** Depth runs to the right. A site that requests the stream and is not attached is listed below, with its state. */
export function createTreeDiagram(tree: Tree): SVGElement {
  const remaining = new Map(tree.nodes.map((node) => [node.site, node]));
  const elements: SVGElement[] = [];
  let rowCount = 1;
  let width = TREE_COLUMN_WIDTH;
  const getRowY = () => (rowCount - 0.5) * TREE_ROW_HEIGHT;
  const addSubtree = (site: string, x: number) => {
    const y = getRowY();
    elements.push(
      createSvgElement(
        "text",
        { x, y, class: remaining.get(site)?.state ?? "" },
        site.length > 5 ? `${site.slice(0, 4)}…` : site,
      ),
    );
    remaining.delete(site);
    width = Math.max(width, x + TREE_COLUMN_WIDTH - 18);
    [...remaining.values()]
      .filter((node) => node.parent === site)
      .forEach((child, index) => {
        if (index > 0) ++rowCount;
        const childX = x + TREE_COLUMN_WIDTH;
        elements.push(
          createSvgElement("path", { class: "edge", d: `M${childX - 20} ${y}h6V${getRowY()}h10`, opacity: 0.6 }),
        );
        addSubtree(child.site, childX);
      });
  };
  addSubtree(tree.source, 0);
  for (const node of remaining.values()) {
    ++rowCount;
    const label = `${node.site}: ${node.state}`;
    elements.push(createSvgElement("text", { y: getRowY(), class: node.state }, label));
    width = Math.max(width, 6.2 * label.length);
  }
  return createSvgElement("svg", { width, height: rowCount * TREE_ROW_HEIGHT }, ...elements);
}
