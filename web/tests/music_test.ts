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

// Firefox plays only with a sound server, so sound_test.ts covers it.
void test(
  "a late page plays in time across crashes, holds other studios to the bar, and only authorized pages command",
  { skip: IS_FIREFOX },
  async (context) => {
    const directory = mkdtempSync(`${tmpdir()}/viewcast-web-`);
    context.after(() => rmSync(directory, { recursive: true }));
    await runViewcast("init", `${directory}/space`);
    await runViewcast("credential", "issue", `${directory}/space`, "track", "away/music");
    await runViewcast("credential", "issue", `${directory}/space`, "viewer", "away/player");
    for (const name of ["<i>duet", "solo é"]) writePiece(`${directory}/${name}.wav`);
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
    await sendCommand("load", "1");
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

    await page.getByRole("button", { name: "Pause" }).click();
    await page.getByText("duet.wav: paused at").waitFor();
    await waitUntil("far is no longer held", async () => (await measureFrameAgeMs(page, "far")) < 1500);
    await page.close();

    const openLink = async (name: string, ...options: string[]) => {
      await runViewcast(
        "credential",
        "issue",
        `${directory}/space`,
        "viewer",
        `home/${name}`,
        "--expires=1h",
        ...options,
      );
      const credential = `${directory}/space/credentials/home/viewer-${name}.pem`;
      const linkedPage = await openPage(browser);
      // The second gateway's listener, since the first is dead.
      await linkedPage.goto((await runViewcast("credential", "link", credential, url.replace("7480", "7481"))).trim());
      return linkedPage;
    };
    const guest = await openLink("critic");
    await guest.getByRole("button", { name: "Sound" }).click();
    await guest.getByLabel("away/music").waitFor();
    await guest.getByText("silent", { exact: true }).waitFor();
    assert.equal(await guest.getByRole("button", { name: "Pause" }).count(), 0);
    await guest.close();

    const director = await openLink("anna", "--director");
    const enterText = async (label: string, text: string) => {
      await director.getByLabel(label).fill(text);
      await director.getByLabel(label).press("Enter");
    };
    await director.getByLabel("Piece").selectOption("solo é.wav");
    await director.getByText("solo é.wav: paused at 0:00").waitFor();
    await enterText("Position", "11:00");
    await director.getByText("is not before the piece's end").waitFor();
    await enterText("Position", "2:30");
    await enterText("Tempo", "120 3");
    await director.getByRole("button", { name: "Count in" }).click();
    await director.getByText(/solo é.wav: playing at 2:[345]/).waitFor();
    assert.match(await sendCommand("status"), /120 beats a minute, 3 a bar/);
  },
);
