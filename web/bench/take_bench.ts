// Usage: take_bench.cjs TAKE.mcap OUTPUT.mcap [DURATION_S]. Unless OUTPUT exists, it repeats TAKE into it, for an hour
// by default. It then opens OUTPUT in the take page, and times seeks from the input event to the rendered picture.
// The file's pages are dropped from the kernel's cache before each step.
import { execFileSync } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { open } from "node:fs/promises";
import { dirname } from "node:path";
import { McapStreamReader, McapWriter, type McapTypes } from "@mcap/core";
import { EXECUTABLE, launchBrowser, openPage } from "../tests/harness.js";

const SEEK_COUNT = 30;

async function repeatTake(inputPath: string, outputPath: string, durationSeconds: number): Promise<void> {
  const file = await open(outputPath, "wx");
  let position = 0n;
  const write = async (bytes: Uint8Array) => {
    position += BigInt(bytes.length);
    await file.appendFile(bytes);
  };
  const writer = new McapWriter({ writable: { write, position: () => position }, chunkSize: 4 << 20 });
  await writer.start({ profile: "", library: "take_bench" });
  const reader = new McapStreamReader();
  reader.append(readFileSync(inputPath));
  const channels = new Map<number, { id: number; isDocument: boolean }>();
  const messages: McapTypes.Message[] = [];
  for (let record; (record = reader.nextRecord());) {
    if (record.type === "Channel" && !channels.has(record.id))
      channels.set(record.id, {
        id: await writer.registerChannel(record),
        isDocument: record.messageEncoding === "json",
      });
    if (record.type === "Message") messages.push(record);
  }
  const lengthNs = (messages.at(-1)?.logTime ?? 0n) - (messages[0]?.logTime ?? 0n) + 1n;
  for (let offsetNs = 0n; offsetNs < durationSeconds * 1e9; offsetNs += lengthNs) {
    for (const message of messages) {
      const channel = channels.get(message.channelId);
      if (!channel || (channel.isDocument && offsetNs > 0n)) continue;
      const [logTime, publishTime] = [message.logTime + offsetNs, message.publishTime + offsetNs];
      await writer.addMessage({ ...message, channelId: channel.id, logTime, publishTime });
    }
  }
  await writer.end();
  await file.sync();
  await file.close();
}

// Runs in the page. Returns the milliseconds until the GPU has drawn the picture of that time.
function measureSeek(fraction: number): Promise<number> {
  const canvas = document.getElementById("scene") as HTMLCanvasElement;
  const input = document.getElementById("position") as HTMLInputElement;
  const seconds = Math.floor(fraction * Number(input.max) * 100) / 100;
  const startMs = performance.now();
  input.valueAsNumber = seconds;
  input.dispatchEvent(new Event("input"));
  return new Promise((resolve, reject) =>
    new MutationObserver((_records, observer) => {
      if (!canvas.ariaLabel?.endsWith(`at ${seconds.toFixed(2)} s`)) return;
      observer.disconnect();
      const context = canvas.getContext("webgl2") as WebGL2RenderingContext;
      context.readPixels(0, 0, 1, 1, context.RGBA, context.UNSIGNED_BYTE, new Uint8Array(4));
      if (canvas.ariaLabel.includes("empty")) reject(new Error(canvas.ariaLabel));
      resolve(performance.now() - startMs);
    }).observe(canvas, { attributeFilter: ["aria-label"] }),
  );
}

async function runBenchmark(inputPath = "", outputPath = "", durationText = "3600"): Promise<void> {
  if (!existsSync(outputPath)) await repeatTake(inputPath, outputPath, Number(durationText));
  const dropCache = () => execFileSync("dd", [`if=${outputPath}`, "iflag=nocache", "count=0", "status=none"]);
  const browser = await launchBrowser();
  const page = await openPage(browser);
  await page.setViewportSize({ width: 1280, height: 720 });
  await page
    .context()
    .route("**/*", (route) =>
      route.fulfill({ path: `${dirname(EXECUTABLE)}/web/assets${new URL(route.request().url()).pathname}` }),
    );
  await page.goto("http://localhost/take.html");
  dropCache();
  const startMs = performance.now();
  await page.locator("#file").setInputFiles(outputPath);
  await page.locator("#scene[aria-label^='Stages in view']").waitFor();
  console.log(`first picture after ${(performance.now() - startMs).toFixed(0)} ms`);
  const timesMs = [];
  for (let index = 0; index < SEEK_COUNT; ++index) {
    dropCache();
    timesMs.push(await page.evaluate(measureSeek, Math.random()));
  }
  timesMs.sort((first, second) => first - second);
  console.log(
    `${SEEK_COUNT} seeks: median ${timesMs[SEEK_COUNT / 2]?.toFixed(0)} ms, worst ${timesMs.at(-1)?.toFixed(0)} ms`,
  );
  await browser.close();
}

void runBenchmark(...process.argv.slice(2));
