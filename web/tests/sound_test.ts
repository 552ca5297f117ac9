// A tone from `viewcast audio send` reaches the page's audio output, through one real gateway.
import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser, openPage, waitUntil } from "./harness.js";
import { LocalSite } from "./local_site.js";
import { installMusicObserver, measureMusicDelayMs, writePiece } from "./music_observer.js";
import { observeSound, startAudioServer } from "./sound_observer.js";

const TONE_HZ = 750;

void test("the page plays an Opus track while it is selected, and says when it is silent", async (context) => {
  const site = new LocalSite(context);
  const url = await site.startGateway();
  const getSample = (_: number, index: number) => 8000 * Math.sin((2 * Math.PI * TONE_HZ * index) / 48_000);
  const sender = site.startAudioSender(new Int16Array(120 * 48_000).map(getSample));

  const browser = await launchBrowser(await startAudioServer(context, site.directory));
  context.after(() => browser.close());
  const errors: string[] = [];
  const page = await openPage(browser, errors);
  await page.goto(url);
  const observer = await page.evaluateHandle(observeSound);
  const getFrequencyHz = () => observer.evaluate((measure) => measure());
  await page.getByRole("button", { name: "Sound" }).click();
  assert.equal(await page.getByLabel("home/music").isChecked(), false, "a track of the own site starts muted");
  await page.getByLabel("home/music").check();
  await waitUntil("the tone plays", async () => (await getFrequencyHz()) === TONE_HZ);
  await page.getByText("playing", { exact: true }).waitFor();
  await page.getByLabel("home/music").uncheck();
  await waitUntil("the page is silent", async () => (await getFrequencyHz()) === 0);
  await page.getByLabel("home/music").check();
  sender.kill("SIGTERM");
  await page.getByText("not sending").waitFor();
  site.startAudioSender(new Int16Array(120 * 48_000));
  await page.getByText("silent", { exact: true }).waitFor();
  assert.deepEqual(errors, []);
});

void test("the own site's music is not muted, and plays at its time", async (context) => {
  const site = new LocalSite(context);
  const url = await site.startGateway();
  writePiece(`${site.directory}/duet.wav`);
  await site.startMusic("duet.wav");
  const browser = await launchBrowser(await startAudioServer(context, site.directory));
  context.after(() => browser.close());
  const page = await openPage(browser);
  await installMusicObserver(page);
  await page.goto(url);
  await page.getByRole("button", { name: "Sound" }).click();
  await waitUntil("the music is in time", async () => Math.abs(await measureMusicDelayMs(page)) < 30);
});

void test("a guest's link plays the sound, does not open the dashboard, and ends when it is revoked", async (context) => {
  const site = new LocalSite(context);
  const url = await site.startGateway();
  site.startAudioSender(new Int16Array(120 * 48_000));
  site.runCommand("credential issue space viewer home/critic --sites home --expires 1h");
  const browser = await launchBrowser(await startAudioServer(context, site.directory));
  context.after(() => browser.close());
  const page = await openPage(browser);
  await page.goto(site.runCommand(`credential link space/credentials/home/viewer-critic.pem ${url}`).trim());
  await page.goto(`${url}/dashboard`);
  await page.getByText("No access").waitFor();
  await page.goto(url);
  await page.getByRole("button", { name: "Sound" }).click();
  await page.getByText("silent", { exact: true }).waitFor();
  await waitUntil("the studio sees its guest", () =>
    Promise.resolve(/Watching home\n.*\n +home +critic .*music/.test(site.runCommand(`status ${url}`))),
  );
  site.runCommand("credential revoke space viewer home/critic");
  await page.getByText(/No access|This screen is not connected/).waitFor();
});
