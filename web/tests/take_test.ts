// Takes of three studios with real delays, across crashes, and their review in the page and as exported files.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { McapStreamReader } from "@mcap/core";
import type { Page } from "playwright-core";
import { readMiddleRow } from "./canvas_pixels.js";
import { launchBrowser, openPage, waitUntil } from "./harness.js";
import { observeSound, startAudioServer } from "./sound_observer.js";
import { SITE_NAMES, TakeSpace } from "./take_space.js";

const TONE_HZ = 750;
const STREAMS = SITE_NAMES.flatMap((site) => [`${site}/0`, `${site}/1`]);

function makeTone(frequencyHz: number): Int16Array {
  return new Int16Array(180 * 48_000).map((_, index) => 8000 * Math.sin((2 * Math.PI * frequencyHz * index) / 48_000));
}

/** By topic. Times are in seconds since 1970. */
function readMessages(path: string): Map<string, { sequence: number; seconds: number }[]> {
  const reader = new McapStreamReader();
  reader.append(readFileSync(path));
  const [topics, messages] = [new Map<number, string>(), new Map<string, { sequence: number; seconds: number }[]>()];
  for (let record; (record = reader.nextRecord());) {
    if (record.type === "Channel") topics.set(record.id, record.topic);
    if (record.type !== "Message") continue;
    const topic = topics.get(record.channelId) ?? "";
    if (!messages.has(topic)) messages.set(topic, []);
    messages.get(topic)?.push({ sequence: record.sequence, seconds: Number(record.logTime) / 1e9 });
  }
  return messages;
}

function countMissingFrames(path: string, stream: string): number {
  const frames = readMessages(path).get(stream) ?? [];
  return (frames.at(-1)?.sequence ?? NaN) - (frames[0]?.sequence ?? NaN) + 1 - frames.length;
}

function getTakeName({ exitCode, output }: { exitCode: number; output: string }): string {
  assert.equal(exitCode, 0, output);
  return /recording (\S+):/.exec(output)?.[1] ?? "";
}

async function readShownSeconds(page: Page): Promise<number> {
  return Number(/at ([\d.]+) s/.exec((await page.locator("#scene").getAttribute("aria-label")) ?? "")?.[1]);
}

async function seekPage(page: Page, seconds: number): Promise<void> {
  await page.getByLabel("Position").fill(String(seconds));
  await waitUntil(`the picture is at ${seconds} s`, async () => (await readShownSeconds(page)) === seconds);
}

void test("three studios record takes, which merge, play and export", async (context) => {
  const space = new TakeSpace(context);
  const url = await space.run.waitForUrl();
  const getPath = (name: string) => `${space.directory}/${name}`;
  for (const site of ["away", "home"]) space.startRecorder(site);
  await waitUntil("the status names the site without a recorder", async () => {
    const { exitCode, output } = await space.runTakeCommand("away", "status");
    return exitCode === 1 && output.includes("far: no recorder answers");
  });
  const farRecorder = space.startRecorder("far");
  writeFileSync(getPath("tone"), makeTone(TONE_HZ));
  space.startCommand("audio", "send", "--input=tone", "--channels=1", ...space.listOptions("far", "voice"));
  await space.waitForStatus("idle");
  await waitUntil("every camera publishes", async () => {
    const options = space.listOptions("home", "take").slice(0, 2);
    const { output } = await space.runCommand(
      "record",
      `probe-${Date.now()}.mcap`,
      "--stream=*/*",
      "--duration-s=1",
      ...options,
      "--credential=space/credentials/home/viewer-recorder.pem",
    );
    return STREAMS.every((stream) => new RegExp(`${stream}: [1-9]`).test(output));
  });

  await context.test("a take is complete across a gateway's crash", async () => {
    const name = getTakeName(await space.runTakeCommand("home", "start", "first run"));
    assert.match(name, /^\d{8}-\d{6}-first-run$/);
    await sleep(2000);
    space.run.signalGateway(await space.findActiveGateway("far"), "SIGKILL");
    await sleep(4000);
    const stopSeconds = Date.now() / 1000;
    const stop = await space.runTakeCommand("away", "stop");
    assert.equal(stop.exitCode, 0, stop.output);
    assert.match(stop.output, /far: finished .*: 2 cameras and \d tracks?\n/);
    const merge = await space.runCommand("take", "merge", `takes/on-air/${name}`, "--output=first.mcap");
    assert.equal(merge.exitCode, 0, merge.output);
    const messages = readMessages(getPath("first.mcap"));
    const instantTimes = new Set(messages.get("home/0")?.map(({ seconds }) => seconds));
    for (const stream of STREAMS) {
      const frames = messages.get(stream) ?? [];
      assert.equal(countMissingFrames(getPath("first.mcap"), stream), 0, stream);
      assert.ok((frames.at(-1)?.seconds ?? 0) > stopSeconds - 1, stream);
      assert.ok(frames.filter(({ seconds }) => instantTimes.has(seconds)).length > frames.length / 2, stream);
    }
  });

  await context.test("a take states a recorder's crash, and leaves out what was off the air", async () => {
    const name = getTakeName(await space.runTakeCommand("away", "start"));
    await sleep(2000);
    farRecorder.kill("SIGKILL");
    assert.equal((await space.runCommand("air", "off", url)).exitCode, 0);
    const offSeconds = Date.now() / 1000;
    await sleep(1500);
    const onSeconds = Date.now() / 1000;
    assert.equal((await space.runCommand("air", "on", url)).exitCode, 0);
    space.startRecorder("far");
    await waitUntil("far records again", () =>
      Promise.resolve(readdirSync(getPath(`takes/on-air/${name}`)).includes("far-2.mcap")),
    );
    await space.waitForStatus("recording");
    await space.runTakeCommand("away", "stop");
    const directories = [`takes/on-air/${name}`, `takes/off-air/${name}`] as const;
    const merge = await space.runCommand("take", "merge", directories[0], "--output=second.mcap");
    assert.equal(merge.exitCode, 1, merge.output);
    assert.match(merge.output, /far\/1: unverified from [\d.]+ to [\d.]+ s \(the file ends early/);
    assert.match(
      merge.output,
      new RegExp(`home/0: withheld .*, ${countMissingFrames(getPath("second.mcap"), "home/0")} frames`),
    );
    assert.doesNotMatch(merge.output, /away\//);
    // The margin covers the sites' clock errors and a frame's distance from its tick.
    const isOffAir = ({ seconds }: { seconds: number }) => seconds > offSeconds + 0.1 && seconds < onSeconds - 0.1;
    const partMessages = readMessages(getPath(`${directories[0]}/home-1.mcap`));
    for (const source of ["home/0", "home/1", "home/dancers"])
      assert.deepEqual(partMessages.get(source)?.filter(isOffAir), []);

    const refused = await space.runCommand("take", "merge", ...directories, "--output=third.mcap");
    assert.equal(refused.exitCode, 2, refused.output);
    const whole = await space.runCommand("take", "merge", ...directories, "--output=third.mcap", "--with-off-air");
    assert.doesNotMatch(whole.output, /home\//);
    assert.equal(countMissingFrames(getPath("third.mcap"), "home/0"), 0);
  });

  await context.test("export writes a video with sound", async () => {
    const result = await space.runCommand(
      "export",
      "first.mcap",
      "out.mp4",
      "--stage=far",
      "--start-s=0:05",
      "--duration-s=2",
      "--size=320x180",
    );
    assert.equal(result.exitCode, 0, result.output);
    const decode = (...options: string[]) =>
      execFileSync("ffmpeg", ["-v", "error", "-i", getPath("out.mp4"), ...options, "-"]);
    const rows = decode("-vf", "crop=320:2:0:90", "-f", "rawvideo", "-pix_fmt", "gray");
    assert.equal(rows.length, 30 * 320 * 2);
    assert.ok(
      rows.filter((value) => Math.abs(value - 0x7c) > 30).length > 30 * 2 * 4,
      "a dancer crosses the middle row",
    );
    const samples = new Int16Array(Uint8Array.from(decode("-f", "s16le", "-ac", "1", "-ss", "0.5", "-t", "1")).buffer);
    const periodCount = samples.filter((sample, index) => sample < 0 && (samples[index + 1] ?? -1) >= 0).length;
    assert.ok(Math.abs(periodCount - TONE_HZ) <= 2, String(periodCount));
  });

  await context.test("the page seeks, plays, slows down and loops without a connection", async (pageContext) => {
    const browser = await launchBrowser(await startAudioServer(pageContext, space.directory));
    pageContext.after(() => browser.close());
    const errors: string[] = [];
    const page = await openPage(browser, errors);
    page.on("websocket", (socket) => errors.push(socket.url()));
    await page.goto(`${url}/take?stage=far`);
    const observer = await page.evaluateHandle(observeSound);
    const waitForTone = (frequencyHz: number) =>
      waitUntil(
        `${frequencyHz} Hz plays`,
        async () => (await observer.evaluate((measure) => measure())) === frequencyHz,
      );
    const openFile = (name: string) => page.locator("#file").setInputFiles(getPath(name));

    await openFile("tone");
    await page.getByText("tone cannot be opened. It is not a recording").waitFor();
    writeFileSync(getPath("cut.mcap"), readFileSync(getPath("first.mcap")).subarray(0, 100_000));
    // Further files open without the gateway.
    await page.route("**/take_worker.js", (route) => route.abort());
    await openFile("cut.mcap");
    await page.getByText("has no index").waitFor();
    await openFile("second.mcap");
    await page.getByText(/^far\/1: unverified/).waitFor();

    await openFile("first.mcap");
    await page.getByText("This take is complete.").waitFor({ state: "attached" });
    // The take begins a deadline before its cue, with the frames that the gateways still had.
    await seekPage(page, 4);
    const row = await page.evaluate(readMiddleRow);
    await seekPage(page, 6);
    assert.notDeepEqual(await page.evaluate(readMiddleRow), row, "the dancer has moved");
    assert.doesNotMatch((await page.locator("#scene").getAttribute("aria-label")) ?? "", /empty/);
    await page.getByRole("button", { name: "Loop to here" }).click();
    await seekPage(page, 5);
    await page.getByRole("button", { name: "Loop from here" }).click();
    await page.getByRole("button", { name: "Play" }).click();
    await waitForTone(TONE_HZ);
    await page.getByLabel("Speed").selectOption("0.5");
    await waitForTone(TONE_HZ / 2);
    let previousSeconds = 0;
    await waitUntil("the loop restarts", async () => {
      const seconds = await readShownSeconds(page);
      assert.ok(seconds >= 5 && seconds <= 6, String(seconds));
      const hasRestarted = seconds < previousSeconds;
      previousSeconds = seconds;
      return hasRestarted;
    });
    await page.getByRole("button", { name: "Pause" }).click();
    await waitForTone(0);
    assert.match(
      (await page.locator("#export-command").textContent()) ?? "",
      /--stage=far --start-s 5.00 --duration-s 1.00$/,
    );
    assert.deepEqual(errors, []);
  });

  await context.test("a take is complete if a director's page closes, opens and closes again", async (pageContext) => {
    const browser = await launchBrowser();
    pageContext.after(() => browser.close());
    const name = getTakeName(await space.runTakeCommand("home", "start"));
    const listOptions = space.listOptions("home", "take").slice(0, 2);
    listOptions.push("--credential=space/credentials/home/viewer-recorder.pem");
    const waitForTrack = (isListed: boolean) =>
      waitUntil(`page-view is ${isListed ? "listed" : "unlisted"}`, async () => {
        const { exitCode, output } = await space.runCommand("tracks", ...listOptions);
        return exitCode === 0 && output.includes("home/page-view") === isListed;
      });
    for (let count = 0; count < 2; ++count) {
      const page = await openPage(browser);
      await page.goto(`${url}/?streams=1&panels=details`);
      await page.getByRole("button", { name: "Point" }).click();
      await waitForTrack(true);
      // The track is listed before its first message.
      await waitUntil("the part has a message of page-view", () =>
        Promise.resolve(readMessages(getPath(`takes/on-air/${name}/home-1.mcap`)).has("home/page-view")),
      );
      await page.close();
      await waitForTrack(false);
    }
    await space.runTakeCommand("home", "stop");
    const merge = await space.runCommand("take", "merge", `takes/on-air/${name}`, "--output=director.mcap");
    assert.equal(merge.exitCode, 0, merge.output);
    assert.ok(readMessages(getPath("director.mcap")).has("home/page-view"));
  });

  await context.test(
    "off the air, a page in the studio controls a private take, and a remote one is refused",
    async (pageContext) => {
      const browser = await launchBrowser();
      pageContext.after(() => browser.close());
      await space.runCommand("credential", "issue", "space", "viewer", "home/anna", "--director");
      const link = await space.runCommand("credential", "link", "space/credentials/home/viewer-anna.pem", url);
      const [local, remote] = [await openPage(browser), await openPage(browser)];
      await local.goto(`${url}/?streams=1`);
      await remote.goto(`${url}/?streams=1${/#token=\S+/.exec(link.output)?.[0]}`);
      assert.equal((await space.runCommand("air", "off", url)).exitCode, 0);
      await remote.getByText("home: off the air.").waitFor();
      await remote.getByRole("button", { name: "Record" }).click();
      await remote.getByText("The take was not started: home was off the air").waitFor();
      await local.getByRole("button", { name: "Record" }).click();
      const text = await local.getByText(/home: recording/).textContent();
      const name = /home: recording ([\w-]+)/.exec(text ?? "")?.[1] ?? "";
      await local.getByRole("button", { name: "Stop recording" }).click();
      await local.getByText(`home: finished ${name}`).waitFor();
      assert.equal((await space.runCommand("air", "on", url)).exitCode, 0);
      await space.waitForStatus("finished");
      assert.ok(!readdirSync(getPath("takes/on-air")).includes(name));
    },
  );

  await context.test(
    "the viewer page's button starts a take, and stops it after its gateway has crashed",
    async (pageContext) => {
      const browser = await launchBrowser();
      pageContext.after(() => browser.close());
      const page = await openPage(browser);
      await page.goto(`${url}/?streams=1`);
      const buttonBox = await page.getByRole("button", { name: "Record" }).boundingBox();
      await page.getByRole("button", { name: "Record" }).click();
      const text = await page.getByText(/^away, far, home: recording \S+\.$/).textContent();
      assert.deepEqual(await page.getByRole("button", { name: "Stop recording" }).boundingBox(), buttonBox);
      const name = /recording (\S+)\.$/.exec(text ?? "")?.[1] ?? "";
      space.run.signalGateway(await space.findActiveGateway("home"), "SIGKILL");
      await page.getByRole("button", { name: "Stop recording" }).click();
      await page.getByText(`away, far, home: finished ${name}.`).waitFor();
      const merge = await space.runCommand("take", "merge", `takes/on-air/${name}`, "--output=fourth.mcap");
      assert.equal(merge.exitCode, 0, merge.output);
    },
  );
});
