// What the viewer page concludes from the recorders' statuses.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { TrackInfo } from "viewcast";
import { TakeStatus } from "../pages/viewer/take_status.js";

const ON_AIR = { siteName: "nyc", isOffAir: false };
const OFF_AIR = { siteName: "nyc", isOffAir: true };

function makeStatus(states: Record<string, TrackInfo["state"]> = { nyc: "available", lon: "available" }): TakeStatus {
  const status = new TakeStatus();
  status.recorders = Object.entries(states).map(([site, state]) => ({
    track: `${site}/recorder`,
    format: "json",
    state,
    routeDelayMs: 0,
  }));
  return status;
}

function sendStatus(
  status: TakeStatus,
  site: string,
  take: string | null,
  { sequence = 1n, timeMs = 0, isPrivate = false } = {},
): void {
  const part = { phase: take ? "recording" : "idle", take: take ?? "", problem: "", sites: ["lon", "nyc"] };
  const payload = new TextEncoder().encode(JSON.stringify({ take, is_private: isPrivate, part }));
  status.receiveMessage({ track: `${site}/recorder`, payload, sequence }, timeMs);
}

void test("a take whose recorders fall silent is unknown, and can still be stopped", () => {
  const status = makeStatus();
  for (const site of ["nyc", "lon"]) sendStatus(status, site, "run");
  assert.equal(status.describeSites(1000), "lon, nyc: recording run.");
  status.recorders = [];
  assert.match(status.describeSites(60_000), /state is unknown.* lon, nyc: recording run\.$/);
  assert.equal(status.getTakeName(ON_AIR), "run");
});

void test("a silent recorder's take ends when another recorder reports none", () => {
  const status = makeStatus();
  sendStatus(status, "lon", "run");
  sendStatus(status, "nyc", null, { timeMs: 5000 });
  assert.equal(status.getTakeName(ON_AIR), undefined);
});

void test("a private status replaces the public one that follows it", () => {
  const status = makeStatus();
  sendStatus(status, "nyc", "audition", { sequence: 1n, isPrivate: true });
  sendStatus(status, "nyc", null, { sequence: 2n });
  assert.equal(status.getTakeName(ON_AIR), "audition");
  sendStatus(status, "nyc", null, { sequence: 3n });
  assert.equal(status.getTakeName(ON_AIR), undefined);
});

void test("off the air, the button follows the own recorder", () => {
  const status = makeStatus();
  sendStatus(status, "lon", "run");
  sendStatus(status, "nyc", null, { isPrivate: true });
  assert.equal(status.getTakeName(OFF_AIR), undefined);
});

void test("off the air, only a page that observes the own recorder sends commands", () => {
  assert.equal(makeStatus().canSendCommand(OFF_AIR), true);
  assert.equal(makeStatus({ nyc: "off_air", lon: "available" }).canSendCommand(OFF_AIR), false);
  assert.equal(makeStatus({ lon: "available" }).canSendCommand(OFF_AIR), false);
  assert.equal(makeStatus({ lon: "available" }).canSendCommand(ON_AIR), true);
});
