// The dashboard, on prepared documents and on a running space. Each test waits for a condition or counts polls, and none
// depends on how fast the machine is.
import assert from "node:assert/strict";
import { dirname } from "node:path";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { Problem, SpaceStatus } from "../pages/dashboard/status.js";
import { makeHistory, makeProblem, makeStatus } from "./dashboard_fixture.js";
import { EXECUTABLE, launchBrowser, makeScenario, openPage, TestbedRun, waitUntil } from "./harness.js";

const ON_AIR_RESPONSE = { headers: { ETag: '"air-2"' }, body: "the site is on the air\n" };

let browser: Browser;
let page: Page;

function waitForText(selector: string, text: RegExp): Promise<void> {
  return page.locator(selector, { hasText: text }).first().waitFor({ state: "attached" });
}

void describe("the dashboard of 32 sites", () => {
  let gateway: { pollCount: number; problems: Problem[]; isDown?: boolean; isSpaceWhole?: boolean; token?: string };

  async function waitForRedraw(): Promise<void> {
    const expectedCount = gateway.pollCount + 2;
    await waitUntil("the page has polled twice", () => Promise.resolve(gateway.pollCount >= expectedCount));
  }

  async function isInViewport(selector: string): Promise<boolean> {
    return page
      .locator(selector)
      .first()
      .evaluate((element) => {
        const { left, top, height } = element.getBoundingClientRect();
        return element.contains(document.elementFromPoint(left + 2, top + height / 2));
      });
  }

  before(async () => {
    browser = await launchBrowser();
  });
  after(() => browser.close());

  // Every request is answered here, so none reaches a socket.
  beforeEach(async () => {
    gateway = { pollCount: 0, problems: [] };
    page = await openPage(browser);
    await page.route("**/*", (route, request) => {
      const path = new URL(request.url()).pathname;
      if (!path.startsWith("/api/")) return route.fulfill({ path: `${dirname(EXECUTABLE)}/web/assets${path}` });
      if (gateway.isDown) return route.abort();
      if (gateway.token && request.headers().authorization !== `Bearer ${gateway.token}`)
        return route.fulfill({ status: 401 });
      if (request.method() === "PUT") return route.fulfill({ status: 503, body: `gateway 1 lacks ${path}` });
      if (path === "/api/history") return route.fulfill({ json: makeHistory() });
      const status = makeStatus(++gateway.pollCount);
      return route.fulfill({
        json: { ...status, problems: [...(gateway.isSpaceWhole ? [] : status.problems), ...gateway.problems] },
      });
    });
    await page.goto("http://gateway.invalid/dashboard.html");
    await waitForText("#verdict", /^Disconnected: rehearsal-studio-31$/);
  });
  afterEach(() => page.close());

  void test("a phone shows the fault and its remedy first, in readable text, and headings stay", async () => {
    await page.setViewportSize({ width: 360, height: 640 });
    assert.ok(await isInViewport("#problems .critical p"));
    const layout = await page.evaluate(() => ({
      overflowWidth: document.documentElement.scrollWidth - document.documentElement.clientWidth,
      minFontSize: Math.min(
        ...[...document.querySelectorAll("main *")].map((element) => parseFloat(getComputedStyle(element).fontSize)),
      ),
      tooltipCount: document.querySelectorAll("body [title], body title").length,
    }));
    assert.deepEqual(layout, { overflowWidth: 0, minFontSize: 12, tooltipCount: 0 });
    await page.locator("#sites").evaluate((element) => {
      element.scrollIntoView();
      element.scrollTo(500, 500);
    });
    assert.ok(await isInViewport("#sites thead th"));
    assert.ok(await isInViewport("#verdict"));
  });

  void test("a search by keyboard leads to a tree down to the viewers, and the focus survives redraws", async () => {
    await page.getByRole("searchbox").pressSequentially("WALL-of-rehearsal-studio-7");
    await page.keyboard.press("Tab");
    await waitForRedraw();
    assert.equal(await page.locator("#streams").textContent(), "rehearsal-studio-0/0");
    assert.equal(await page.locator("button:focus").textContent(), "rehearsal-studio-0/0");
    await waitForText("#tree li li li", /^viewer wall-of-rehearsal-studio-7, rank 1: flowing$/);
  });

  void test("the stream buttons are one tab stop, and the arrow keys select among them", async () => {
    await page.getByRole("searchbox").press("Tab");
    await page.keyboard.press("ArrowRight");
    await waitForText("#tree h3", /^rehearsal-studio-1\/0$/);
    await page.keyboard.press("Tab");
    assert.equal(await page.locator("#streams :focus").count(), 0);
  });

  async function serveRefusedStream(): Promise<void> {
    await page.route("**/api/space", (route) => {
      const status = makeStatus(++gateway.pollCount);
      const detail = { cause: "uplink_full", text: "the uplink of rehearsal-studio-5 is full" };
      const entry = { stream: "rehearsal-studio-5/0", state: "bandwidth", is_refused: true, layer_states: [], detail };
      status.gateways[0].viewers[0]?.ranking.push(entry);
      status.problems = [
        makeProblem({
          kind: "uplink_full",
          severity: "warning",
          site: "rehearsal-studio-5",
          description: detail.text,
          viewer_sites: ["rehearsal-studio-0"],
        }),
      ];
      return route.fulfill({ json: status });
    });
    await waitForText("#viewers .chip.bad", /refused/);
  }

  void test("a site whose viewer lacks a stream shows the remote cause, and a search opens that stream", async () => {
    await serveRefusedStream();
    await page.getByLabel("Site").selectOption("rehearsal-studio-0");
    await waitForText("#sites .warning", /^lacks streams: uplink full at rehearsal-studio-5$/);
    await waitForText("#problems", /the uplink of rehearsal-studio-5 is full/);
    await page.getByRole("searchbox").fill("wall-of-rehearsal-studio-0");
    await waitForText("#tree h3", /^rehearsal-studio-5\/0$/);
  });

  void test("a phone shows the whole reason of a refusal without horizontal scrolling", async () => {
    await page.setViewportSize({ width: 360, height: 640 });
    await serveRefusedStream();
    const rightEdge = await page.locator("#viewers .chip.bad").evaluate((chip) => chip.getBoundingClientRect().right);
    const tableEdge = await page.locator("#viewers").evaluate((table) => table.getBoundingClientRect().right);
    assert.ok(rightEdge <= tableEdge, `the reason ends at ${rightEdge} px, and its card at ${tableEdge} px`);
  });

  void test("a site's state says that a recurring fault has recovered, unless another fault is present", async () => {
    const camera = makeProblem({
      kind: "camera_offline",
      severity: "warning",
      site: "rehearsal-studio-1",
      is_recovered: true,
    });
    gateway.problems = [camera];
    await waitForText("#sites .notice", /^recovered from camera offline$/);
    gateway.problems = [camera, { ...camera, kind: "gateway_down", is_recovered: false }];
    await waitForText("#sites .warning", /^gateway down, and 1 more$/);
  });

  void test("selected text survives redraws, although its figure changes", async () => {
    await page.locator("#problems li").selectText();
    const getSelectedText = () => page.evaluate(() => String(getSelection()));
    const expected = await getSelectedText();
    assert.match(expected, /can be reached since/);
    await waitForRedraw();
    assert.equal(await getSelectedText(), expected);
  });

  void test("a click counts although a problem appears while the button is down", async () => {
    await page.getByRole("button", { name: "rehearsal-studio-3/0" }).hover();
    await page.mouse.down();
    gateway.problems = [makeProblem({ kind: "camera_slow", severity: "warning" })];
    await waitForRedraw();
    await page.mouse.up();
    await waitForText("#tree h3", /^rehearsal-studio-3\/0$/);
  });

  void test("old figures look stale, idle links have no colour, and graphs have gaps", async () => {
    assert.deepEqual(await page.locator("#sites .stale th").allTextContents(), ["rehearsal-studio-2"]);
    await page.getByLabel("Site").selectOption("rehearsal-studio-1");
    await waitForText("#links", /rehearsal-studio-1 → rehearsal-studio-30/);
    assert.equal(await page.locator("#links :is(.warning, .notice)").count(), 0);
    assert.match((await page.locator("#graphs .value").first().getAttribute("d")) ?? "", /^M[^M]+M[^M]+$/);
    gateway.isDown = true;
    await waitForText("#verdict", /^No gateway answers.*The figures are from/);
    await page.locator("main.stale").waitFor();
    gateway.isDown = false;
    await page.locator("main:not(.stale)").waitFor();
  });

  void test("a wrong token is called rejected, and the right one is accepted", async () => {
    gateway.token = "right";
    await waitForText("#verdict", /needs a token/);
    for (const [token, expected] of [
      ["wrong", /rejected the token/],
      ["right", /^Disconnected/],
    ] as const) {
      await page.getByLabel("Token").fill(token);
      await page.keyboard.press("Enter");
      await waitForText("#verdict", expected);
    }
    assert.doesNotMatch(page.url(), /token/);
  });

  void test("the verdict tells being cut off, a recurring outage and being off the air apart", async () => {
    gateway.isSpaceWhole = true;
    const offAir = makeProblem({ kind: "off_air", severity: "notice", site: "nyc" });
    const camera = makeProblem({
      kind: "camera_offline",
      severity: "warning",
      site: "zrh",
      cost: "31 viewers lose 67%",
    });
    for (const [problems, selector, expected] of [
      [[makeProblem({ kind: "site_isolated", site: "nyc" })], "#verdict.critical", /^nyc is cut off$/],
      [[makeProblem({ site: "syd", is_recurring: true })], "#verdict.critical", /^Repeatedly disconnected: syd$/],
      [[{ ...camera, severity: "notice" }], "#verdict.notice", /some streams are coarse$/],
      [[offAir], "#verdict.notice", /^Off the air: nyc$/],
      [
        ["camera 0", "the sound"].map((subject) => ({ ...offAir, subject })),
        "#verdict",
        /^Off the air: nyc \(camera 0, the sound\)$/,
      ],
      [[camera, offAir], "#verdict.warning", /^1 warning at zrh. Off the air: nyc$/],
    ] as const) {
      gateway.problems = [...problems];
      await waitForText(selector, expected);
    }
    await waitForText("#problems li", /^zrh .*; 31 viewers lose 67%/);
  });

  void test("a site's row has its quality, and the deadline and the window apart", async () => {
    const headings = await page.locator("#sites thead th").allTextContents();
    const cells = await page
      .locator("#sites tr", { hasText: "rehearsal-studio-0" })
      .locator("th, td")
      .allTextContents();
    assert.deepEqual(
      ["Quality", "Deadline", "Sync window"].map((heading) => cells[headings.indexOf(heading)]),
      ["0.50", "verified", "unverified"],
    );
  });

  void test("an unconfirmed air command says so, and the watchers name the sites without a report", async () => {
    await page.getByText("Single cameras").click();
    await page.getByRole("button", { name: "Take camera 0 off the air" }).click();
    await waitForText("#air-result.bad", /NOT confirmed: gateway 1 lacks \/api\/air\/off\/0$/);
    await waitForText("#watchers", /No report from rehearsal-studio-31.*critic from outside.*camera 0; music/);
  });

  void test("a site that reports without one of its gateways is not among the sites without a report", async () => {
    const unreported_sites = ["rehearsal-studio-1", "rehearsal-studio-31"];
    await page.route("**/api/space", (route) => route.fulfill({ json: { ...makeStatus(0), unreported_sites } }));
    await waitForText("#watchers", /No report from rehearsal-studio-31,.*A gateway at rehearsal-studio-1 is.*critic/);
  });

  void test("an `on` names the state that it read, and is not sent if an `off` came while it waited", async () => {
    let offAgeMs = 60_000_000;
    const tags: (string | undefined)[] = [];
    await page.route("**/api/air", async (route) => {
      await new Promise((resolve) => setTimeout(resolve, 200));
      await route.fulfill({ headers: { ETag: 'W/"air-1"', "Last-Off-Age-Ms": String(offAgeMs) } });
    });
    await page.route("**/api/air/on", (route, request) => {
      tags.push(request.headers()["if-match"]);
      return route.fulfill(ON_AIR_RESPONSE);
    });
    await page.locator('button[data-key="api/air/on"]').click();
    await waitForText("#air-result", /was confirmed/);
    offAgeMs = 50;
    await page.locator('button[data-key="api/air/on"]').click();
    await waitForText("#air-result.bad", /not applied/);
    assert.deepEqual(tags, ['"air-1"']);
  });

  void test("neither a redirect nor another server's status 200 confirms an `off`", async () => {
    const answers = [
      [{ status: 303, headers: { Location: "/dashboard" } }, /a proxy redirected the request/],
      [{ status: 502, contentType: "text/html", body: "<html>" }, /does not answer, and the command may still act/],
      [{ body: "the site is off the air\n" }, /is not that of a gateway/],
      [ON_AIR_RESPONSE, /the gateway reports "the site is on the air"/],
    ] as const;
    for (const [response, expectedText] of answers) {
      await page.route("**/api/air/off", (route) => route.fulfill(response), { times: 1 });
      await page.locator('button[data-key="api/air/off"]').click();
      await waitForText("#air-result.bad", expectedText);
    }
  });

  async function confirmOnCommand(): Promise<void> {
    await page.route(/api\/air/, (route) => route.fulfill(ON_AIR_RESPONSE));
    await page.locator('button[data-key="api/air/on"]').click();
    await waitForText("#air-result", /was confirmed/);
  }

  void test("a command's result is in view on a phone while the cameras are listed", async () => {
    await page.setViewportSize({ width: 360, height: 400 });
    await page.getByText("Single cameras").click();
    const button = page.locator('button[data-key="api/air/off"]');
    await button.evaluate((element) => element.scrollIntoView({ block: "center" }));
    await button.click();
    await waitForText("#air-result", /NOT confirmed/);
    assert.ok(await isInViewport("#air-result"));
  });

  async function serveOffAirStatus(): Promise<void> {
    await page.route("**/api/space", (route) => {
      const status = makeStatus(++gateway.pollCount);
      status.gateways[0].is_off_air = true;
      return route.fulfill({ json: status });
    });
  }

  void test("a selected air state follows the gateway, and an outdated confirmation disappears", async () => {
    await confirmOnCommand();
    await waitForRedraw();
    await page.locator("#air b").selectText();
    await serveOffAirStatus();
    await waitForText("#air b", /its sound off the air/);
    assert.equal(await page.locator("#air-result").textContent(), "");
  });

  void test("the result of an unconfirmed command disappears when the air state changes", async () => {
    await page.locator('button[data-key="api/air/off"]').click();
    await waitForText("#air-result", /NOT confirmed/);
    await waitForRedraw();
    await waitForText("#air-result", /NOT confirmed/);
    await serveOffAirStatus();
    await waitForText("#air b", /its sound off the air/);
    assert.equal(await page.locator("#air-result").textContent(), "");
  });

  void test("a confirmation disappears if the air state changed before the next poll of a hidden tab", async () => {
    const setHidden = (isHidden: boolean) =>
      page.evaluate((value) => void Object.defineProperty(document, "hidden", { value, configurable: true }), isHidden);
    await setHidden(true);
    await waitForText("body", /Paused while the tab is hidden/);
    await confirmOnCommand();
    await serveOffAirStatus();
    await setHidden(false);
    await waitForText("#air b", /its sound off the air/);
    assert.equal(await page.locator("#air-result").textContent(), "");
  });

  async function serveStatus(modifyStatus: (status: SpaceStatus) => void): Promise<void> {
    await page.route("**/api/space", (route) => {
      const status = makeStatus(++gateway.pollCount);
      modifyStatus(status);
      return route.fulfill({ json: status });
    });
  }

  void test("the audience's card keeps a dead edge, whichever site is selected", async () => {
    await page.getByLabel("Site").selectOption("rehearsal-studio-1");
    const counts = { viewer_count: 12, limited_count: 0, stalled_count: 0, egress_mbps: 9, cpu_percent: 1 };
    await serveStatus((status) => {
      status.gateways[0].edges = [{ name: "eu/1", parent: "gateway hub/0", ...counts }];
      status.problems = [makeProblem({ kind: "edge_down", severity: "warning", site: "eu", subject: "edge eu/0" })];
    });
    await waitForText("#audience-card:not([hidden]) tbody", /^eu\/0not connectedeu\/1gateway hub\/012/);
  });

  void test("viewers of one name differ by address, and one without reports has no quality", async () => {
    await serveStatus((status) => {
      const addresses = ["192.0.2.7:1", "192.0.2.8:1"];
      const [own] = status.gateways;
      own.viewers = own.viewers.flatMap((viewer) =>
        addresses.map((address) => ({ ...viewer, name: "browser", address, quality: null })),
      );
      status.watchers = status.watchers.flatMap((watcher) =>
        addresses.map((address) => ({ ...watcher, viewer: "browser", address })),
      );
    });
    await waitForText("#viewers", /browser \(192.0.2.7:1\).*not reported.*browser \(192.0.2.8:1\)/);
    await waitForText("#watchers", /browser \(192.0.2.7:1\).*browser \(192.0.2.8:1\)/);
  });

  void test("a phone's first screen has a large off-air button, however many problems there are", async () => {
    await page.setViewportSize({ width: 360, height: 640 });
    gateway.problems = Array.from({ length: 30 }, (_, index) => makeProblem({ remedy: `Remedy ${index}.` }));
    await waitForText("#problems", /Remedy 29/);
    const selector = 'button[data-key="api/air/off"]';
    assert.ok(await isInViewport(selector));
    assert.ok(((await page.locator(selector).boundingBox())?.height ?? 0) >= 44);
    await waitForText("#air", /on the air" includes the cameras that were taken off singly/);
  });

  void test("the figures look stale while a held pointer stops their updates", async () => {
    await page.locator("#air b").hover();
    await page.mouse.down();
    await waitForText("#verdict", /^Paused while the pointer is down/);
    await page.locator("main.stale").waitFor();
    await page.mouse.up();
    await page.locator("main:not(.stale)").waitFor();
  });

  void test("markup in a name stays text", async () => {
    gateway.problems = [makeProblem({ site: "<i>x</i>", description: "<i>y</i>", remedy: "`<i>z</i>`" })];
    await waitForText("#problems", /<i>x<\/i> <i>y<\/i>.*<i>z<\/i>/);
    assert.equal(await page.locator("i").count(), 0);
  });
});

// The faults repeat, so a test that misses one sees the next.
void describe("the dashboard of a running space", () => {
  let run: TestbedRun;
  let url: string;

  async function loadDashboard(): Promise<boolean> {
    if (!(await page.goto(`${url}/dashboard`).catch(() => undefined))) return false;
    await page.locator("#verdict", { hasNotText: "Loading" }).waitFor();
    return page.locator("main").isVisible();
  }

  before(async () => {
    browser = await launchBrowser();
    const makeKills = (site: string, gateway: number, startS: number, periodS: number, restart_after_s: number) =>
      Array.from({ length: 10 }, (_, index) => ({
        time_s: startS + index * periodS,
        type: "kill_gateway",
        site,
        gateway,
        restart_after_s,
      }));
    const scenario = makeScenario({
      events: [
        { time_s: 0.5, type: "kill_camera", stream: "home/3" },
        ...makeKills("home", 0, 10, 22, 8),
        ...makeKills("far", 0, 4, 25, 14),
      ].sort((left, right) => left.time_s - right.time_s),
    });
    (scenario.sites as object[]).push({
      name: "far",
      gateway_count: 1,
      camera_count: 0,
      uplink_mbps: 10,
      downlink_mbps: 10,
    });
    (scenario.links as object[]).push({ sites: ["away", "far"], mbps: 10, delay_ms: 20 });
    run = new TestbedRun(scenario);
    url = await run.waitForUrl();
    page = await openPage(browser);
    await waitUntil("the dashboard has loaded", loadDashboard);
  });

  after(async () => {
    await browser.close();
    await run.close();
  });

  void test("names an offline camera, and follows a stream to another site's viewer", async () => {
    await waitForText("#problems .warning", /home camera 3 .*since .*\d\d:\d\d.*restart its capture program/);
    await page.getByRole("button", { name: "home/0" }).click();
    await waitForText("#tree", /home source.*away \d+ ms after capture.*viewer native, rank 1/);
  });

  void test("continues on the sibling while its own gateway is down", async () => {
    await waitForText("#source", /gateway 1 of home/);
    await waitForText("main:not(.stale) #events", /home gateway 0 does not respond/);
  });

  void test("logs the outage of a site that reports through a relay", async () => {
    await waitForText("#events .critical", /far none of its gateways can be reached lasted \d+ s/);
    await waitForText("#sites tr", /^far.*1 of 1/);
  });

  void test("a restarted gateway shows the site's figures, and what happened while it was down", async () => {
    const expected =
      /From gateway 0 of home.*home gateway 0 does not respond.*home[a-z, \d]*2 of 2gateway \d3 of 4.*nativehome\/0[^/]*away/s;
    await waitUntil(
      "gateway 0 has the picture",
      async () => (await loadDashboard()) && expected.test((await page.textContent("body")) ?? ""),
    );
    await waitUntil("the standby's metrics show camera 0", async () =>
      /^viewcast_camera_publishing\{camera="0"\} 1$.*^viewcast_gateway_active 0$/ms.test(
        await fetch(`${url}/metrics`)
          .then((response) => response.text())
          .catch(() => ""),
      ),
    );
  });

  // Last, because the other tests need the site on the air.
  void test("takes the site off the air through the sibling while its own gateway is down", async () => {
    await waitUntil("the dashboard has loaded", loadDashboard);
    await waitForText("#source", /gateway 0 of home/);
    await page.route(`${url}/api/**`, (route) => route.abort());
    await waitForText("#source", /gateway 1 of home/);
    await page.getByRole("button", { name: "Take home off the air" }).click();
    await waitForText("#air b", /home is off the air/);
  });

  // A known issue: expect "home is on the air" once it is fixed. The previous test has cut off the page's own gateway.
  void test("expected failure: an `on` only names the sibling's dashboard while its own gateway is down", async () => {
    await page.getByRole("button", { name: "Put home on the air" }).click();
    await waitForText("#air-result.bad", /does not answer\. Use .*\/dashboard/);
  });
});
