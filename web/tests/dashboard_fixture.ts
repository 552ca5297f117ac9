// Documents of a space of 32 sites, for tests of the dashboard that need no gateway.
import type { Gateway, Problem, SpaceHistory, SpaceStatus } from "../pages/dashboard/status.js";

const SITE_NAMES = Array.from({ length: 32 }, (_, index) => `rehearsal-studio-${index}`);
const START_UNIX_S = 1_800_000_000;

export function makeProblem(fields: Partial<Problem>): Problem {
  return {
    kind: "site_down",
    severity: "critical",
    site: "rehearsal-studio-31",
    subject: "",
    description: "none of its gateways can be reached",
    remedy: "Check the site's power.",
    cost: "",
    viewer_sites: [],
    is_recurring: false,
    is_recovered: false,
    since_unix_s: START_UNIX_S,
    duration_s: 30,
    has_ended: false,
    ...fields,
  };
}

function makeGateway(site: string, pollCount: number): Gateway {
  const link = { delay_ms: 40, queue_delay_ms: 30, capacity_mbps: 100, use_mbps: 0, loss_percent: 2 };
  const ranking = [{ stream: "rehearsal-studio-0/0", state: "flowing", is_refused: false, layer_states: ["flowing"] }];
  return {
    site,
    index: 0,
    is_active: true,
    active_index: 0,
    report_age_s: site === "rehearsal-studio-2" ? 9 : 0,
    uplink_mbps: 100 + pollCount,
    uplink_use_mbps: 45,
    downlink_mbps: 200,
    downlink_use_mbps: 60,
    clock_error_ms: 0.4,
    quality: 0.5,
    is_off_air: false,
    time: { deadline_proof: "precise", window_proof: "unverified" },
    siblings: [{ is_alive: true }],
    sites: SITE_NAMES.filter((name) => name !== site).map((name) => ({ site: name, link })),
    viewers: [
      {
        name: `wall-of-${site}`,
        address: "192.0.2.1:5000",
        quality: 1,
        latency_ms: 120,
        capacity_mbps: 900,
        use_mbps: 15,
        refusal_count: 0,
        is_paused: false,
        ranking,
      },
    ],
    cameras: [{ index: 0, is_publishing: true, is_off_air: false, is_sent: true }],
    edges: [],
    drops: {},
  };
}

/** Figures change with `pollCount`. The last site is down, and the report of site 2 is old. */
export function makeStatus(pollCount: number): SpaceStatus {
  const names = SITE_NAMES.slice(0, -1);
  return {
    time_unix_s: START_UNIX_S + pollCount,
    problems: [makeProblem({ duration_s: pollCount })],
    site_urls: [],
    watchers: [
      {
        site: "rehearsal-studio-1",
        viewer: "critic",
        address: "192.0.2.2:5000",
        is_outside: true,
        camera_indexes: [0],
        tracks: ["music"],
      },
    ],
    unreported_sites: SITE_NAMES.slice(-1),
    gateways: names.map((site) => makeGateway(site, pollCount)) as SpaceStatus["gateways"],
    trees: names.map((source) => ({
      stream: `${source}/0`,
      source,
      nodes: names.map((site) => ({
        site,
        parent: site === source ? null : source,
        state: "flowing",
        arrival_delay_ms: 50 + pollCount,
      })),
    })),
  };
}

/** No site reported for the third sample. */
export function makeHistory(): SpaceHistory {
  const samples = [1, 1, null, 0.5, 1];
  return {
    events: [makeProblem({ has_ended: true })],
    sample_time_unix_s: START_UNIX_S,
    sample_interval_s: 10,
    series: SITE_NAMES.map((site) => ({
      site,
      quality: samples,
      uplink_use_mbps: samples,
      uplink_mbps: samples,
      refused_stream_count: samples,
      publishing_camera_count: samples,
    })),
  };
}
