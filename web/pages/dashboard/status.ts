// The parts of /api/space and /api/history that the dashboard reads. docs/status-format.md has the fields.

export interface Problem {
  kind: string;
  severity: "critical" | "warning" | "notice";
  site: string;
  subject: string;
  description: string;
  remedy: string;
  /** Empty if no viewer is known to lose anything. */
  cost: string;
  /** The sites of the viewers that `cost` counts. `site` is that of the cause. */
  viewer_sites: string[];
  is_recurring: boolean;
  /** A recurring problem, between its appearances. */
  is_recovered: boolean;
  since_unix_s: number;
  duration_s: number;
  has_ended: boolean;
}

export interface Link {
  delay_ms: number;
  queue_delay_ms: number;
  capacity_mbps: number;
  use_mbps: number;
  loss_percent: number;
}

export interface Detail {
  cause: string;
  text: string;
}

export interface RankedStream {
  stream: string;
  state: string;
  is_refused: boolean;
  layer_states: string[];
  detail?: Detail;
  missing_layer?: Detail;
}

export interface ViewerStatus {
  name: string;
  address: string;
  /** Null for a viewer that sends no reports, such as a recorder. */
  quality: number | null;
  latency_ms: number;
  capacity_mbps: number;
  use_mbps: number;
  refusal_count: number;
  is_paused: boolean;
  ranking: RankedStream[];
}

export type TimingProof = "unverified" | "coarse" | "precise";

export interface Edge {
  name: string;
  parent: string;
  viewer_count: number;
  limited_count: number;
  stalled_count: number;
  egress_mbps: number;
  cpu_percent: number;
}

export interface Gateway {
  site: string;
  index: number;
  is_active: boolean;
  active_index: number | null;
  report_age_s: number;
  uplink_mbps: number;
  uplink_use_mbps: number;
  downlink_mbps: number;
  downlink_use_mbps: number;
  clock_error_ms: number;
  quality: number | null;
  is_off_air: boolean;
  time: { deadline_proof: TimingProof; window_proof: TimingProof };
  siblings: { is_alive: boolean }[];
  sites: { site: string; link: Link | null }[];
  viewers: ViewerStatus[];
  cameras: { index: number; is_publishing: boolean; is_off_air: boolean; is_sent: boolean }[];
  edges: Edge[];
  drops: Record<string, number>;
}

export interface TreeNode {
  site: string;
  parent: string | null;
  state: string;
  arrival_delay_ms: number | null;
  detail?: Detail;
}

export interface Tree {
  stream: string;
  source: string;
  nodes: TreeNode[];
  upper_layers?: { layer: number; nodes: TreeNode[] }[];
}

export interface Watcher {
  site: string;
  viewer: string;
  /** Null for an audience. */
  address: string | null;
  is_outside: boolean;
  camera_indexes: number[];
  tracks: string[];
}

export interface SpaceStatus {
  time_unix_s: number;
  /** The most severe comes first, then the costliest. */
  problems: Problem[];
  site_urls: string[];
  /** The gateway that was asked comes first. */
  gateways: [Gateway, ...Gateway[]];
  trees: Tree[];
  watchers: Watcher[];
  unreported_sites: string[];
}

export type SeriesColumn =
  "quality" | "uplink_use_mbps" | "uplink_mbps" | "refused_stream_count" | "publishing_camera_count";

export interface SpaceHistory {
  events: Problem[];
  /** Of the last sample of every column. */
  sample_time_unix_s: number;
  sample_interval_s: number;
  series: ({ site: string } & Record<SeriesColumn, (number | null)[]>)[];
}

const NAME_COLLATOR = new Intl.Collator("en", { numeric: true });

export function compareNames(left: string, right: string): number {
  return NAME_COLLATOR.compare(left, right);
}

/** Adds `address` if `names` has `name` more than once. All browsers of a site have one name. */
export function formatViewerName(name: string, address: string | null, names: string[]): string {
  return address && names.indexOf(name) !== names.lastIndexOf(name) ? `${name} (${address})` : name;
}

/** Includes the sites that are down or stopped. */
export function getSiteNames(status: SpaceStatus): string[] {
  const entries = [...status.gateways, ...status.gateways[0].sites, ...status.problems];
  return [...new Set(entries.map(({ site }) => site))].sort(compareNames);
}

/** An empty `site` selects every entry. */
export function filterBySite<T extends { site: string }>(entries: T[], site: string): T[] {
  return entries.filter((entry) => site === "" || entry.site === site);
}

/** The problems that `site` causes, and then those that cost its viewers something. An empty `site` selects all. */
export function filterProblemsBySite(problems: Problem[], site: string): Problem[] {
  const remoteProblems = problems.filter((problem) => problem.site !== site && problem.viewer_sites.includes(site));
  return [...filterBySite(problems, site), ...remoteProblems];
}

export function getStateClass(state: string): string {
  if (state === "flowing") return "good";
  return ["joining", "rejoining", "unknown"].includes(state) ? "muted" : "bad";
}

export function getRankedStreamClass({ state, is_refused, detail, missing_layer }: RankedStream): string {
  if (is_refused) return detail?.cause === "off_air" ? "off-air" : "bad";
  return missing_layer && missing_layer.cause !== "layer_limit" ? "coarse" : getStateClass(state);
}

/** Empty while every layer flows. */
export function describeRankedStream({ state, is_refused, layer_states, detail, missing_layer }: RankedStream): string {
  if (is_refused) return detail?.cause === "off_air" ? "off the air" : `refused: ${detail?.text ?? state}`;
  if (state !== "flowing") return state;
  const flowingCount = layer_states.findIndex((layerState) => layerState !== "flowing");
  if (flowingCount <= 0) return "";
  const cause = missing_layer?.cause === "layer_limit" ? "all that the viewer requests" : missing_layer?.text;
  return `${flowingCount} of ${layer_states.length} layers${cause ? `: ${cause}` : ""}`;
}
