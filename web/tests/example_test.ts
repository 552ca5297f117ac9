// The example, copied into a developer's Vite project that has installed the package.
import assert from "node:assert/strict";
import { cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname } from "node:path";
import { test } from "node:test";
import { EXECUTABLE, launchBrowser, makeScenario, openPage, SOURCE_DIRECTORY, TestbedRun } from "./harness.js";

void test("the example works in Vite's server and build, hides its token and shows its errors", async (context) => {
  const vite = (await import(`${SOURCE_DIRECTORY}/web/node_modules/vite/dist/node/index.js`)) as typeof import("vite");
  const root = mkdtempSync(`${tmpdir()}/viewcast-web-`);
  const readExample = (name: string) => readFileSync(`${SOURCE_DIRECTORY}/web/examples/${name}`, "utf8");
  cpSync(`${dirname(EXECUTABLE)}/web/package`, `${root}/node_modules/viewcast`, { recursive: true });
  writeFileSync(`${root}/index.html`, readExample("example.html").replace("example.js", "example.ts"));
  writeFileSync(`${root}/example.ts`, readExample("example.ts"));
  const config = { root, logLevel: "error", server: { host: "127.0.0.1" } } as const;
  const servers = [await (await vite.createServer(config)).listen(), await vite.preview(config)];
  context.after(() =>
    Promise.all(servers.map((server) => server.close())).then(() => rmSync(root, { recursive: true })),
  );
  const origins = servers.map((server) => new URL(server.resolvedUrls?.local[0] ?? "").origin);

  // The only stage with cameras is behind a viewer that stands at the origin.
  const sites = [
    { name: "home", stage: [6, 0, 0], camera_count: 0, uplink_mbps: 100, downlink_mbps: 100 },
    { name: "away", stage: [0, 0, 9], camera_count: 4, uplink_mbps: 100, downlink_mbps: 100 },
  ];
  const run = new TestbedRun(makeScenario({ sites, viewers: [], deadline_ms: 2000 }), "--web-origins", origins.join());
  context.after(() => run.close());
  const url = await run.waitForUrl();
  writeFileSync(`${root}/example.ts`, readExample("example.ts").replace("location.origin", JSON.stringify(url)));
  await vite.build(config);
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await openPage(browser);
  for (const origin of origins) {
    await page.goto(`${origin}/#token=0123456789abcdef`);
    await page.getByText(/away\/\d: \d{3,} points/).waitFor();
    assert.equal(page.url(), `${origin}/`);
  }
  for (const gateway of ["home-0", "home-1"]) run.signalGateway(gateway, "SIGKILL");
  await page.reload();
  await page.getByText(/No gateway or edge accepted the viewer/).waitFor();
});
