// A tone from `viewcast audio send` reaches the page's audio output, through one real gateway.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { existsSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { launchBrowser, openPage, waitUntil } from "./harness.js";
import { LocalSite } from "./local_site.js";

const TONE_HZ = 750;

// Runs in the page. The result returns the strongest frequency of what the page plays, or 0 for silence.
function observeSound(): () => number {
  let analyser: AnalyserNode | undefined;
  globalThis.AudioBufferSourceNode = class extends AudioBufferSourceNode {
    constructor(context: BaseAudioContext, options?: AudioBufferSourceOptions) {
      super(context, options);
      this.connect((analyser ??= new AnalyserNode(context, { smoothingTimeConstant: 0 })));
    }
  };
  return () => {
    if (!analyser) return 0;
    const levels = new Float32Array(analyser.frequencyBinCount);
    analyser.getFloatFrequencyData(levels);
    return (levels.indexOf(Math.max(...levels)) * analyser.context.sampleRate) / analyser.fftSize;
  };
}

/** Firefox runs an AudioContext only with an output device. Returns the environment that selects a dummy one. */
async function startAudioServer(context: TestContext, directory: string): Promise<NodeJS.ProcessEnv> {
  const socket = `${directory}/audio`;
  const modules = ["module-null-sink", `module-native-protocol-unix auth-anonymous=1 socket=${socket}`];
  const server = spawn("pulseaudio", ["-n", "--exit-idle-time=-1", ...modules.map((name) => `--load=${name}`)], {
    env: { PATH: process.env.PATH, HOME: directory, XDG_RUNTIME_DIR: directory },
    stdio: "ignore",
  });
  context.after(() => server.kill("SIGKILL"));
  await waitUntil("the audio server listens", () => Promise.resolve(existsSync(socket)));
  return { PULSE_SERVER: `unix:${socket}` };
}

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
