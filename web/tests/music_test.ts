// The page at "home" plays the music of a player at "away", behind emulated links between three sites.
// bench/music_timing.py measures the times at the sound server.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import {
  EXECUTABLE,
  IS_FIREFOX,
  launchBrowser,
  makeScenario,
  openPage,
  runViewcast,
  TestbedRun,
  waitUntil,
} from "./harness.js";
import { installMusicObserver, measureFrameAgeMs, measureMusicDelayMs, writePiece } from "./music_observer.js";

const BAR_MS = 3000;

const SCENARIO = makeScenario({
  deadline_ms: 1500,
  viewers: [],
  sites: ["home", "away", "far"].map((name, index) => ({
    name,
    stage: [2 * index - 2, 0, -4],
    camera_count: 1,
    uplink_mbps: 100,
    downlink_mbps: 100,
  })),
  links: [
    { sites: ["home", "away"], mbps: 100, delay_ms: 35 },
    { sites: ["home", "far"], mbps: 100, delay_ms: 140 },
    { sites: ["away", "far"], mbps: 100, delay_ms: 100 },
  ],
});

// Playwright cannot evaluate in the workers of this Firefox.
void test(
  "a late page plays in time across crashes, and holds other studios to the bar",
  { skip: IS_FIREFOX },
  async (context) => {
    const directory = mkdtempSync(`${tmpdir()}/viewcast-web-`);
    context.after(() => rmSync(directory, { recursive: true }));
    await runViewcast("init", `${directory}/space`);
    await runViewcast("credential", "issue", `${directory}/space`, "track", "away/music");
    await runViewcast("credential", "issue", `${directory}/space`, "viewer", "away/player");
    writePiece(`${directory}/<i>duet.wav`);
    const run = new TestbedRun(SCENARIO, "--authority", `${directory}/space/authority.pem`);
    context.after(() => run.close());
    const url = await run.waitForUrl();
    const gatewayOptions = [0, 1].map((index) => {
      const text = readFileSync(`${run.directory}/deployment/gateway-away-${index}.toml`, "utf8");
      return `--gateway=${/^listen = .([\d.:]+)/m.exec(text)?.[1]}`;
    });
    const credentials = `${directory}/space/credentials/away`;
    const player = spawn(EXECUTABLE, [
      ...["music", "serve", directory, "--listen=127.0.0.1:0", ...gatewayOptions],
      ...[`--credential=${credentials}/track-music.pem`, `--viewer-credential=${credentials}/viewer-player.pem`],
    ]);
    const exit = once(player, "exit");
    context.after(() => player.kill() && exit);
    let log = "";
    player.stderr.on("data", (text: Buffer) => (log += text.toString()));
    await waitUntil("the player listens", () => Promise.resolve(log.includes("ms ahead")));
    const sendCommand = (...words: string[]) =>
      runViewcast("music", ...words, `--player=${/listens on (\S+),/.exec(log)?.[1]}`);
    await sendCommand("tempo", "80", "4");
    await sendCommand("seek", "5:00");
    await sendCommand("play");

    const browser = await launchBrowser();
    context.after(() => browser.close());
    const page = await openPage(browser);
    await page.setViewportSize({ width: 480, height: 320 });
    await installMusicObserver(page);
    await page.goto(`${url}/?view=0,1.5,4,0,1,-4`);
    await page.getByRole("button", { name: "Sound" }).click();
    await page.getByText(/^<i>duet.wav: playing at [56]:\d\d of 10:00/).waitFor();
    // The observer's own reading of the output's clock may be one buffer early.
    const checkMusic = async () => assert.ok(Math.abs(await measureMusicDelayMs(page)) < 30);
    await checkMusic();
    assert.ok((await measureFrameAgeMs(page, "far")) < 1500);

    await page.getByLabel("Picture and music").selectOption("bar");
    await waitUntil("far is held", async () => (await measureFrameAgeMs(page, "far")) > BAR_MS - 500);
    for (const name of ["away-0", "home-0"]) run.signalGateway(name, "SIGKILL");
    for (const siteName of ["away", "far"]) {
      const ageMs = await measureFrameAgeMs(page, siteName);
      context.diagnostic(`${siteName} goes to the decoder ${ageMs.toFixed(0)} ms after its capture`);
      assert.ok(Math.abs(ageMs - BAR_MS) < 500, `${siteName}: ${ageMs} ms`);
    }
    assert.ok((await measureFrameAgeMs(page, "home")) < 1500);
    await checkMusic();

    await sendCommand("pause");
    await page.getByText("duet.wav: paused at").waitFor();
    await waitUntil("far is no longer held", async () => (await measureFrameAgeMs(page, "far")) < 1500);
  },
);
