// A tone from `viewcast audio send` reaches the page's audio output, through one real gateway.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { existsSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { test, type TestContext } from "node:test";
import { EXECUTABLE, launchBrowser, openPage, waitUntil } from "./harness.js";

const TONE_HZ = 750;
const GATEWAY_FILE = `
gateway = { listen = "127.0.0.1:0", credential = "space/credentials/home/gateway-0.pem" }
site = { name = "home", uplink_mbps = 100, downlink_mbps = 100 }
space = { deadline_ms = 2000 }
time = { source = "none" }
http = { listen = "127.0.0.1:0", viewer_credential = "space/credentials/home/viewer-page.pem" }
`;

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
  const cwd = mkdtempSync(`${tmpdir()}/viewcast-web-`);
  context.after(() => rmSync(cwd, { recursive: true }));
  let log = "";
  const startCommand = (command: string) => {
    const child = spawn(resolve(EXECUTABLE), command.split(" "), { cwd });
    child.stderr.on("data", (text: Buffer) => (log += text.toString()));
    context.after(() => child.kill("SIGKILL"));
    return child;
  };
  const members = ["site home", "viewer home/page", "track home/music"];
  for (const command of ["init space", ...members.map((member) => `credential issue space ${member}`)]) {
    execFileSync(resolve(EXECUTABLE), command.split(" "), { cwd });
  }
  writeFileSync(`${cwd}/gateway.toml`, GATEWAY_FILE);
  const getSample = (_: number, index: number) => 8000 * Math.sin((2 * Math.PI * TONE_HZ * index) / 48_000);
  writeFileSync(`${cwd}/tone`, new Int16Array(120 * 48_000).map(getSample));
  writeFileSync(`${cwd}/silence`, new Int16Array(120 * 48_000));
  startCommand("gateway gateway.toml");
  const findUrl = () => /http:\/\/[\d.:]+/.exec(log)?.[0];
  const findAddress = () => /listens on ([\d.:]+)/.exec(log)?.[1];
  await waitUntil("the gateway listens", () => Promise.resolve(Boolean(findUrl() && findAddress())));
  const credential = "space/credentials/home/track-music.pem";
  const startSender = (input: string) =>
    startCommand(`audio send --gateway ${findAddress()} --credential ${credential} --input ${input} --channels 1`);
  const sender = startSender("tone");

  const browser = await launchBrowser(await startAudioServer(context, cwd));
  context.after(() => browser.close());
  const errors: string[] = [];
  const page = await openPage(browser, errors);
  await page.goto(findUrl() ?? "");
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
  startSender("silence");
  await page.getByText("silent", { exact: true }).waitFor();
  assert.deepEqual(errors, []);
});
