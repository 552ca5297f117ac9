// A show of real processes from `viewcast bundle`: one studio with a camera, and two edges that need tickets.
import assert from "node:assert/strict";
import { execFileSync, spawn, type ChildProcess } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { after, before, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { EXECUTABLE, IS_FIREFOX, launchBrowser, openPage, runViewcast, waitUntil } from "./harness.js";
import { installMusicObserver, measureFrameAgeMs, measureMusicDelayMs, writePiece } from "./music_observer.js";

/** Returns three free TCP ports, and then three free UDP ports. */
async function findFreePorts(): Promise<number[]> {
  const sockets = [
    ...[0, 1, 2].map(() => createServer().listen(0, "127.0.0.1")),
    ...[0, 1, 2].map(() => createSocket("udp4").bind(0, "127.0.0.1")),
  ];
  await Promise.all(sockets.map((socket) => once(socket, "listening")));
  const ports = sockets.map((socket) => (socket.address() as AddressInfo).port);
  await Promise.all(sockets.map((socket) => once(socket.close(), "close")));
  return ports;
}

function formatSpaceFile(ports: number[]): string {
  const formatEdgeSite = (index: number) => `
    [[edge_sites]]
    name = "edge${index}"
    edges = ["127.0.0.1:${ports[3 + index]}"]
    listen = ["127.0.0.1:${ports[3 + index]}"]
    urls = ["http://127.0.0.1:${ports[index]}"]
    uplink_mbps = 1000
    threads = 2
    http = { listen = "127.0.0.1:${ports[index]}" }`;
  return `
    space = { deadline_ms = 2000 }
    time = { source = "none" }
    [audience]
    origins = ["home"]
    deadline_ms = 2000
    show = "gala"
    ticket_keys = ["shop.pub"]
    revoked_tickets = "revoked.txt"
    [[sites]]
    name = "home"
    gateways = ["127.0.0.1:${ports[5]}"]
    listen = ["127.0.0.1:${ports[5]}"]
    public_addresses = ["127.0.0.1:${ports[5]}"]
    uplink_mbps = 1000
    downlink_mbps = 1000
    starts_off_air = false
    tracks = ["music"]
    http = { listen = "127.0.0.1:${ports[2]}" }
    cameras = [{ index = 0, position = [0, 1.2, 2.5], orientation = [0, 0, 0, 1] }]
    ${formatEdgeSite(0)} ${formatEdgeSite(1)}`;
}

void describe("a public show", () => {
  const directory = mkdtempSync(`${tmpdir()}/viewcast-edge-`);
  const exits = new Map<ChildProcess, Promise<unknown[]>>();
  const edges: ChildProcess[] = [];
  /** Of the two edges, and then of the gateway. */
  let urls: string[];
  let gatewayAddress: string;
  let browser: Browser;

  const runCommand = (program: string, command: string) =>
    execFileSync(program, command.split(" "), { cwd: directory, encoding: "utf8", stdio: "pipe" });

  function startProcess(command: string): ChildProcess {
    const child = spawn(resolve(EXECUTABLE), command.split(" "), { cwd: directory, stdio: "inherit" });
    exits.set(child, once(child, "exit"));
    return child;
  }

  async function startEdge(index: number): Promise<void> {
    if (edges[index]) await exits.get(edges[index]);
    edges[index] = startProcess(`edge bundles/edges/edge${index}-edge-0/edge.toml`);
    const isHealthy = async () => (await fetch(`${urls[index]}/healthz`).catch(() => undefined))?.status === 200;
    await waitUntil(`edge ${index} serves`, isHealthy);
  }

  async function readBrowserMetric(index: number, name: string): Promise<number> {
    const token = readFileSync(`${directory}/bundles/edges/edge${index}-edge-0/token`, "utf8").trim();
    const response = await fetch(`${urls[index]}/metrics`, { headers: { Authorization: `Bearer ${token}` } });
    return Number(new RegExp(`^viewcast_edge_${name}{kind="browser"} (\\S+)`, "m").exec(await response.text())?.[1]);
  }

  /** Returns the ticket's id and link. */
  function createTicket(options = ""): string[] {
    const command = `ticket shop.key --show gala --expires 1h --url ${urls[0]}/${options}`;
    return runCommand(resolve(EXECUTABLE), command).trim().split(" ");
  }

  async function openLink(link: string): Promise<Page> {
    const page = await openPage(browser);
    await page.goto(link.replace("/#", "/?panels=details#"));
    return page;
  }

  const waitForText = (page: Page, selector: string, text: RegExp) =>
    page.locator(selector, { hasText: text }).first().waitFor();

  /** Waits until the edge has sent a second's frames, and the page shows points. */
  async function waitForPicture(page: Page, edgeIndex: number): Promise<void> {
    const frameCount = await readBrowserMetric(edgeIndex, "sent_frames_total");
    await waitUntil(
      "frames are sent",
      async () => (await readBrowserMetric(edgeIndex, "sent_frames_total")) > frameCount + 15,
    );
    await waitForText(page, "#ranking li", /^1home\/0granted/);
    await waitForText(page, "#statistics", /[1-9][\d,]{2,}points/);
  }

  before(async () => {
    const ports = await findFreePorts();
    urls = ports.slice(0, 3).map((port) => `http://127.0.0.1:${port}`);
    runCommand("openssl", "genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out shop.key");
    runCommand("openssl", "pkey -in shop.key -pubout -out shop.pub");
    writeFileSync(`${directory}/revoked.txt`, "");
    writeFileSync(`${directory}/space.toml`, formatSpaceFile(ports));
    runCommand(resolve(EXECUTABLE), "bundle space.toml");
    // A gateway's bundle names the service's state directory.
    const gatewayFile = "bundles/gateways/home-gateway-0/gateway.toml";
    const text = readFileSync(`${directory}/${gatewayFile}`, "utf8");
    writeFileSync(`${directory}/${gatewayFile}`, text.replace("/var/lib/viewcast/", ""));
    startProcess(`gateway ${gatewayFile}`);
    gatewayAddress = `127.0.0.1:${ports[5]}`;
    const connection = `--gateway ${gatewayAddress} --credential bundles/clients/home/camera-0/credential.pem`;
    startProcess(`camera --figure --image-height 90 --layout ${gatewayFile} ${connection}`);
    await startEdge(0);
    browser = await launchBrowser();
  });

  after(async () => {
    for (const child of exits.keys()) child.kill("SIGKILL");
    await Promise.all(exits.values());
    rmSync(directory, { recursive: true });
    await browser.close();
  });

  void test("a link without a ticket gets the reason and no frame, and metrics need the token", async () => {
    const page = await openLink(`${urls[0]}/#`);
    await waitForText(page, "#notice", /No access: open the whole link/);
    assert.match(await (await fetch(`${urls[0]}/api/viewer`)).text(), /this show needs a ticket/);
    assert.equal(await readBrowserMetric(0, "sent_frames_total"), 0);
    assert.equal((await fetch(`${urls[0]}/metrics`)).status, 401);
    await page.close();
  });

  // Firefox plays only with a sound server, so sound_test.ts covers it.
  void test("a spectator hears the music as late as she sees the picture", { skip: IS_FIREFOX }, async (context) => {
    writePiece(`${directory}/duet.wav`);
    // The player's UDP port has the number of the gateway's TCP port.
    const address = new URL(urls[2] ?? "").host;
    const credential = "bundles/clients/home/track-music/credential.pem";
    const player = startProcess(
      `music serve duet.wav --gateway ${gatewayAddress} --credential ${credential} --listen ${address}`,
    );
    await waitUntil("the music starts", async () =>
      (await runViewcast("music", "play", "--player", address)).includes("playing"),
    );
    const page = await openPage(browser);
    await installMusicObserver(page);
    await page.goto(createTicket()[1] ?? "");
    await page.getByRole("button", { name: "Sound" }).click();
    const musicDelayMs = await measureMusicDelayMs(page);
    const frameAgeMs = await measureFrameAgeMs(page, "home");
    context.diagnostic(
      `the music is ${musicDelayMs.toFixed(0)} ms late, and frames go to the decoder after ${frameAgeMs.toFixed(0)} ms`,
    );
    assert.ok(Math.abs(musicDelayMs - 2100) < 30, `${musicDelayMs} ms`);
    assert.ok(Math.abs(frameAgeMs - 2100) < 500, `${frameAgeMs} ms`);
    await page.close();
    player.kill("SIGKILL");
  });

  void test("a spectator watches, moves when the edge drains or is killed, and loses a revoked ticket", async () => {
    const [id = "", link = ""] = createTicket();
    const page = await openLink(link);
    await waitForPicture(page, 0);
    const dashboard = await openPage(browser);
    await dashboard.goto(`${urls[2]}/dashboard`);
    await waitForText(dashboard, "#audience tr", /^edge0\/0gateway home\/01\d/);
    await dashboard.close();

    await startEdge(1);
    edges[0]?.kill("SIGTERM");
    assert.deepEqual(await exits.get(edges[0] as ChildProcess), [0, null]);
    await waitForPicture(page, 1);

    await startEdge(0);
    edges[1]?.kill("SIGKILL");
    await waitForPicture(page, 0);

    writeFileSync(`${directory}/revoked.txt`, `${id}\n`);
    runCommand(resolve(EXECUTABLE), "bundle space.toml");
    edges[0]?.kill("SIGHUP");
    await waitForText(page, "#notice", /the ticket is revoked/);
    await waitUntil("the session has ended", async () => (await readBrowserMetric(0, "viewers")) === 0);
    await page.close();
  });

  void test("a replaced page stops until its spectator asks for the ticket again", async () => {
    const [, link = ""] = createTicket();
    const first = await openLink(link);
    await waitForPicture(first, 0);
    const second = await openLink(link);
    await waitForText(first, "#notice", /opened on another device/);
    await waitForPicture(second, 0);
    await first.getByRole("button", { name: "Watch here" }).click();
    await waitForText(second, "#notice", /opened on another device/);
    await waitForPicture(first, 0);
    assert.equal(await first.getByRole("button", { name: "Watch here" }).count(), 0);
    await Promise.all([first.close(), second.close()]);
    await waitUntil("the sessions have ended", async () => (await readBrowserMetric(0, "viewers")) === 0);
  });

  void test("a page remembers every edge, and dials them only with the ticket with which it learned them", async () => {
    const readRequestedUrls = (page: Page) =>
      page.evaluate(() => (globalThis as { requestedUrls?: string[] }).requestedUrls);
    const page = await openPage(browser);
    await page.addInitScript(() => {
      globalThis.Worker = class extends Worker {
        override postMessage(message: { options?: { urls: string[] } }, transfer?: unknown): void {
          if (message.options) Object.assign(globalThis, { requestedUrls: message.options.urls });
          super.postMessage(message, transfer as Transferable[]);
        }
      };
      // The test then reloads the page itself, as late as a slow server would.
      addEventListener("hashchange", (event) => event.stopImmediatePropagation());
    });
    await page.goto((createTicket()[1] ?? "").replace("/#", "/?panels=details#"));
    await waitForPicture(page, 0);
    await page.reload();
    await waitForPicture(page, 0);
    assert.deepEqual(await readRequestedUrls(page), [`${urls[0]}/`, urls[0], urls[1]]);
    await page.goto((createTicket()[1] ?? "").replace("/#", "/?panels=details&streams=9#"));
    await waitForPicture(page, 0);
    assert.deepEqual(await readRequestedUrls(page), [`${urls[0]}/`]);
    await page.evaluate((hash) => (location.hash = hash), new URL(createTicket()[1] ?? "").hash);
    await page.waitForTimeout(1000); // The old page gets several status reports.
    await page.reload();
    await waitForPicture(page, 0);
    assert.deepEqual(await readRequestedUrls(page), [`${urls[0]}/`]);
    await page.close();
    await waitUntil("the sessions have ended", async () => (await readBrowserMetric(0, "viewers")) === 0);
  });

  void test("the package names a refused ticket's fault, and reports not_permitted after a revocation", async () => {
    const [id = "", link = ""] = createTicket();
    const ticket = link.replace(/.*#token=/, "");
    const page = await openPage(browser);
    await page.goto(`${urls[0]}/healthz`);
    // The body's text becomes the error of Viewer.connect, or the newest status of the stream.
    const connectViewer = (token: string) =>
      page.evaluate(`(async () => {
        const { Viewer } = await import("/viewcast.js");
        const showText = (text) => (document.body.textContent = text);
        const onEvent = ({ type, state, reason, detail }) =>
          type === "stream_status" && showText([state, reason, detail?.cause].join(" "));
        const options = { urls: [location.origin], token: "${token}", connectTimeoutMs: ${token === ticket ? 10_000 : 1500} };
        await Viewer.connect({ ...options, onEvent }).then((viewer) => viewer.setRanking(["home/0"]), showText);
      })()`);
    // On a busy machine, an attempt can time out before the edge has answered.
    await waitUntil("the error names the fault", async () => {
      await connectViewer(ticket.slice(0, -5));
      return (await page.innerText("body")).includes("the ticket is incomplete");
    });
    await connectViewer(ticket);
    await waitForText(page, "body", /^granted/);

    for (const [revokedId, expectedText] of [
      [id, /^refused offline not_permitted$/],
      ["", /^granted/],
    ] as const) {
      writeFileSync(`${directory}/revoked.txt`, `${revokedId}\n`);
      runCommand(resolve(EXECUTABLE), "bundle space.toml");
      edges[0]?.kill("SIGHUP");
      await waitForText(page, "body", expectedText);
    }
    edges[0]?.kill("SIGKILL");
    await waitForText(page, "body", /^refused unreachable site_down$/);
    await page.close();
  });

  void test("a spectator leaves an edge that has lost its parents", async () => {
    await startEdge(1);
    // With one edge running, the page cannot prefer the other.
    edges[0]?.kill("SIGKILL");
    const page = await openLink((createTicket()[1] ?? "").replace(urls[0] ?? "", urls[1] ?? ""));
    await waitForPicture(page, 1);
    await startEdge(0);
    const path = `${directory}/bundles/edges/edge1-edge-0/edge.toml`;
    const text = readFileSync(path, "utf8");
    // The only parent that remains is the edge itself.
    writeFileSync(path, text.replaceAll(/\[\[parents\]\]\nname = "(home|edge0)"\n.*/g, ""));
    edges[1]?.kill("SIGHUP");
    await waitUntil("the edge is empty", async () => (await readBrowserMetric(1, "viewers")) === 0);
    await waitForPicture(page, 0);
    edges[1]?.kill("SIGKILL");
    writeFileSync(path, text);
    await page.close();
    await waitUntil("the session has ended", async () => (await readBrowserMetric(0, "viewers")) === 0);
  });

  void test("a ticket for another studio gets no frame", async () => {
    const frameCount = await readBrowserMetric(0, "sent_frames_total");
    const page = await openLink(createTicket(" --sites away")[1] ?? "");
    await waitUntil("the session is open", async () => (await readBrowserMetric(0, "viewers")) === 1);
    await page.waitForTimeout(1500);
    assert.equal(await readBrowserMetric(0, "sent_frames_total"), frameCount);
    await page.close();
  });

  void test("a full edge fails its health check, and redirects a newcomer once, to a live edge", async () => {
    const path = `${directory}/bundles/edges/edge1-edge-0/edge.toml`;
    writeFileSync(path, readFileSync(path, "utf8").replace(/max_viewers = \d+/, "max_viewers = 1"));
    await startEdge(1);
    edges[0]?.kill("SIGKILL");
    const page = await openLink((createTicket()[1] ?? "").replace(urls[0] ?? "", urls[1] ?? ""));
    await waitUntil("the edge is full", async () => /limit/.test(await (await fetch(`${urls[1]}/healthz`)).text()));
    const loadPage = () => fetch(`${urls[1]}/`, { redirect: "manual" });
    await waitUntil("the edge serves the page itself", async () => (await loadPage()).status === 200);
    await waitForPicture(page, 1);
    const refusedPage = await openLink((createTicket()[1] ?? "").replace(urls[0] ?? "", urls[1] ?? ""));
    await waitForText(refusedPage, "#notice", /limit/);
    await refusedPage.close();
    await startEdge(0);
    let response = await loadPage();
    await waitUntil("the edge redirects", async () => (response = await loadPage()).status !== 200);
    assert.deepEqual([response.status, response.headers.get("location")], [307, `${urls[0]}/?redirected`]);
    assert.equal((await fetch(`${urls[1]}/?redirected`, { redirect: "manual" })).status, 200);
    await page.close();
  });
});
