// The take page on generated files: large, cut off and damaged ones, and its command for a video.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { McapWriter, TempBuffer } from "@mcap/core";
import { launchBrowser, openPage, waitUntil } from "./harness.js";
import { LocalSite } from "./local_site.js";

// Ten seconds of an audio track, with a chunk for each. The payload of second N is "second N".
async function makeTake(largeChannelCount = 0): Promise<Buffer> {
  const buffer = new TempBuffer();
  const writer = new McapWriter({ writable: buffer, chunkSize: 1 });
  await writer.start({ profile: "", library: "test" });
  const addChannel = (topic: string, messageEncoding: string, format: string) =>
    writer.registerChannel({ schemaId: 0, topic, messageEncoding, metadata: new Map([["format", format]]) });
  const addMessage = (channelId: number, second: number, text: string) => {
    const logTime = BigInt(second) * 1_000_000_000n;
    return writer.addMessage({ channelId, sequence: 0, logTime, publishTime: logTime, data: Buffer.from(text) });
  };
  const voiceId = await addChannel("lon/voice", "viewcast.track.v1", "opus");
  for (let second = 0; second <= 10; ++second) await addMessage(voiceId, second, `${"\0".repeat(17)}second ${second}`);
  const report = { take: "run", is_complete: true, gaps: [], notes: [] };
  await addMessage(await addChannel("viewcast.take", "json", ""), 10, JSON.stringify(report));
  // Only the index has a channel without messages.
  for (let index = 0; index < largeChannelCount; ++index) await addChannel(`other${index}`, "", "x".repeat(1 << 20));
  await writer.end();
  return Buffer.from(buffer.get());
}

void test("the take page", async (context) => {
  const site = new LocalSite(context);
  const url = await site.startGateway();
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await openPage(browser);
  const openFile = async (name: string, content: Buffer) => {
    writeFileSync(`${site.directory}/${name}`, content);
    await page.goto(`${url}/take`);
    await page.locator("#file").setInputFiles(`${site.directory}/${name}`);
  };
  const waitForText = (text: string | RegExp) => page.getByText(text).waitFor({ state: "attached" });

  await context.test("opens a file whose index exceeds the limit of a record", async () => {
    await openFile("large.mcap", await makeTake(66));
    await waitForText("This take is complete.");
  });

  await context.test("advises a merge only if the file has a whole chunk", async () => {
    const content = await makeTake();
    await openFile("short.mcap", content.subarray(0, content.indexOf("second 0")));
    await waitForText("nothing can be recovered");
    await openFile("long.mcap", content.subarray(0, content.indexOf("second 5")));
    await waitForText("viewcast take merge");
  });

  await context.test("lists and marks damage without being played there, with a remedy", async () => {
    const content = await makeTake();
    content.write("x", content.indexOf("second 6"));
    await openFile("damaged.mcap", content);
    await waitForText("Parts of this file cannot be read:");
    await page.getByLabel("Position").fill("6.5");
    await waitForText(/it is damaged\. "viewcast take merge/);
    assert.equal(await page.locator("#marks .bad").getAttribute("title"), "this file: unreadable from 6 to 7 s");
  });

  await context.test("loops at the take's end, and Space presses a focused button", async () => {
    await openFile("take.mcap", await makeTake());
    await page.getByLabel("Position").fill("10");
    await page.getByRole("button", { name: "Loop from here" }).click();
    await waitForText("--start-s 9.80 --duration-s 0.20");
    await page.getByRole("button", { name: "Loop", exact: true }).focus();
    await page.keyboard.press("Space");
    await page.getByRole("button", { name: "Loop", exact: true, pressed: false }).waitFor();
    await page.getByRole("button", { name: "Loop", exact: true }).click();
    await page.keyboard.press("Space");
    await page.getByRole("button", { name: "Pause" }).waitFor();
  });

  await context.test("has the tour's pose, the speed and the muted tracks in its command", async () => {
    await openFile("take.mcap", await makeTake());
    await waitForText(/^viewcast export take\.mcap take-\w+\.mp4 --view=(-?[\d.]+,){5}-?[\d.]+$/);
    await page.getByRole("button", { name: "Details" }).click();
    const command = page.locator("#export-command");
    await command.dispatchEvent("pointerdown");
    const readWords = async () => ((await command.textContent()) ?? "").split(" ");
    await waitUntil("the tour has ended at the command's pose", async () =>
      (await readWords()).includes(`--view=${new URL(page.url()).searchParams.get("view")}`),
    );
    const firstName = (await readWords())[3];
    await page.getByLabel("Speed").selectOption("0.5");
    await page.getByLabel("lon/voice").uncheck();
    await waitForText("--mute='lon/voice' --speed=0.5 --view=");
    assert.notEqual((await readWords())[3], firstName);
  });
});
