// A director's page reaches a wall display and a loudspeaker at two other sites, also after her gateway has crashed.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { ENCODER_CONFIG } from "../pages/viewer/microphone.js";
import { readMiddleRow } from "./canvas_pixels.js";
import { DelayedSpace, FAKE_MICROPHONE_ARGUMENTS, SITE_TOKEN } from "./delayed_space.js";
import { IS_FIREFOX, launchBrowser, openPage, waitUntil } from "./harness.js";

const WALL_POSITION = [0, 1.5, 6];

declare const observed: { eye?: number[]; microphone?: MediaStreamTrack; subscriptions?: string[] };

// Runs in the page. Records the position by which the page ranks its streams, and its microphone.
function observePage(): void {
  Object.assign(globalThis, { observed: {} });
  globalThis.Worker = class extends Worker {
    override postMessage(
      request: { viewpoint?: { position: number[] }; subscriptions?: string[] },
      options?: object,
    ): void {
      if (request.viewpoint) observed.eye = request.viewpoint.position;
      if (request.subscriptions) observed.subscriptions = request.subscriptions;
      super.postMessage(request, options);
    }
  };
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (constraints) => {
    const stream = await getUserMedia(constraints);
    observed.microphone = stream.getAudioTracks()[0];
    return stream;
  };
}

// Runs in the page. Returns whether the gateway accepts a socket for publishing.
function openPublisherSocket(token: string): Promise<boolean> {
  const socket = new WebSocket(`ws://${location.host}/api/publisher`, ["viewcast", `bearer.${token}`]);
  return new Promise((resolve) => {
    socket.onopen = () => resolve(true);
    socket.onerror = () => resolve(false);
  });
}

async function waitForEye(page: Page, expected: number[]): Promise<void> {
  await waitUntil(`the eye is at ${expected.join()}`, async () => {
    const eye = await page.evaluate(() => observed.eye);
    return eye?.every((value, index) => Math.abs(value - (expected[index] ?? NaN)) < 0.05) ?? false;
  });
}

/** Waits until the pointer's beam crosses the middle row between the two fractions of the width, or is absent. */
async function waitForPointer(page: Page, range: [number, number] | undefined): Promise<void> {
  await waitUntil(`the pointer is at ${String(range)}`, async () => {
    const row = await page.evaluate(readMiddleRow);
    const index = row.findIndex(([red = 0, green = 0, blue = 0]) => red > 200 && green < 100 && blue > 160);
    return range ? index > range[0] * row.length && index < range[1] * row.length : index < 0;
  });
}

void test(
  "a director talks, points and leads, and a guest can neither do that nor hear her",
  { skip: IS_FIREFOX },
  async (context) => {
    const space = new DelayedSpace(context);
    await space.startSites(context);
    const [home, away] = [await space.findActiveGateway("home"), await space.findActiveGateway("away")];
    const [directorToken, guestToken] = [
      space.issueToken("anna", "--director"),
      space.issueToken("critic", "--expires 1h"),
    ];
    const runAirCommand = (setting: string) =>
      space.runCommand(`air ${setting} http://${home.host}:7480 --token-file token`);

    const browser = await launchBrowser({}, FAKE_MICROPHONE_ARGUMENTS);
    context.after(() => browser.close());
    const errors: string[] = [];
    const openUrl = async (url: string) => {
      const page = await openPage(browser);
      page.on("pageerror", (error) => errors.push(error.message));
      await page.addInitScript(observePage);
      await page.goto(url);
      return page;
    };

    const guest = await openUrl(`${home.url}/?panels=details&sound=on#token=${guestToken}`);
    await guest.locator("#ranking li", { hasText: "granted" }).waitFor();
    assert.equal(await guest.getByRole("button", { name: "Talk" }).count(), 0);
    assert.equal(await guest.evaluate(openPublisherSocket, guestToken), false);
    assert.equal(await guest.evaluate(openPublisherSocket, directorToken), true);

    const wall = await openUrl(
      `${away.url}/?panels=none&sound=on&view=${WALL_POSITION.join()},0,1,0#token=${SITE_TOKEN}`,
    );
    const director = await openUrl(`${home.url}/?panels=details&sound=on&view=0,2,4,0,1,0#token=${directorToken}`);
    const pressButton = (name: string) => director.getByRole("button", { name }).click();
    let peakSample = 0;
    space
      .startViewcast(
        `audio receive ${space.formatGatewayOptions("far")} --credential space/credentials/far/viewer-page.pem --track */page-voice --output -`,
      )
      .stdout?.on("data", (bytes: Buffer) => {
        for (let offset = 0; offset + 1 < bytes.length; offset += 2)
          peakSample = Math.max(peakSample, bytes.readInt16LE(offset));
      });
    const waitForVoice = () => {
      peakSample = 0;
      return waitUntil("the far site hears the director", () => Promise.resolve(peakSample > 1000));
    };

    const colleague = await openUrl(`${home.url}/?panels=details#token=${SITE_TOKEN}`);
    await colleague.getByRole("button", { name: "Talk" }).click();
    const ownVoice = director.locator("#tracks label", { hasText: "home/page-voice" });
    await director.locator("#picture").click();
    await ownVoice.filter({ hasText: "playing" }).waitFor({ state: "attached" });
    await colleague.close();
    await ownVoice.filter({ hasText: "no signal" }).waitFor({ state: "attached" });

    await waitForEye(wall, WALL_POSITION);
    await pressButton("Lead walls");
    await waitForEye(wall, [0, 2, 4]);
    await pressButton("Point");
    await waitForPointer(wall, [0.48, 0.52]);
    await director.locator("#picture").click({ position: { x: 120, y: 330 } });
    await waitForPointer(wall, [0.1, 0.45]);
    await pressButton("Talk");
    await waitForVoice();
    await wall.locator("#tracks label", { hasText: /page-voice.*playing/ }).waitFor({ state: "attached" });
    assert.equal(await director.evaluate(() => observed.microphone?.getSettings().echoCancellation), true);
    await ownVoice.filter({ hasText: "your voice" }).waitFor({ state: "attached" });
    assert.equal(
      await director.evaluate(() => observed.subscriptions?.includes("home/page-voice")),
      false,
      "she does not hear herself",
    );
    assert.equal(await guest.locator("#tracks label").count(), 0, "a guest does not hear her");
    await guest.close();

    await director.locator("#ranking li", { hasText: "granted" }).waitFor();
    runAirCommand("off");
    await director.locator("#ranking li", { hasText: "off the air" }).waitFor();
    await director.getByText("so only home gets what you send").waitFor();
    await waitForEye(wall, WALL_POSITION);
    runAirCommand("on");
    await waitForEye(wall, [0, 2, 4]);

    (await space.findActiveGateway("home")).process?.kill("SIGKILL");
    for (let count = 0; count < 4; ++count) await director.keyboard.press("d");
    await waitForEye(wall, [1, 2, 4]);
    await waitForVoice();
    await pressButton("Talk");
    await ownVoice.filter({ hasText: "no signal" }).waitFor({ state: "attached" });
    await pressButton("Talk");
    await waitForVoice();
    await pressButton("Point");
    await waitForPointer(wall, undefined);

    space.runCommand("credential revoke space viewer home/anna");
    await waitForEye(wall, WALL_POSITION);
    await director.getByText("Not sent: no gateway takes this page's messages").waitFor();

    await director.close();
    const studio = await openUrl(`${away.url}/?panels=details&view=2,2,4,0,1,0#token=${SITE_TOKEN}`);
    await studio.getByRole("button", { name: "Lead walls" }).click();
    await waitForEye(wall, [2, 2, 4]);
    assert.deepEqual(errors, []);
  },
);

// Runs in the page. Returns the encoded size of one second of a pure tone.
async function encodeTone(config: AudioEncoderConfig): Promise<number> {
  let size = 0;
  const encoder = new AudioEncoder({ output: (chunk) => (size += chunk.byteLength), error: console.error });
  encoder.configure(config);
  const data = Float32Array.from({ length: 48_000 }, (_, index) => Math.sin((2 * Math.PI * index) / 48) / 2);
  const format = { format: "f32", sampleRate: 48_000, numberOfChannels: 1 } as const;
  encoder.encode(new AudioData({ ...format, numberOfFrames: data.length, timestamp: 0, data }));
  await encoder.flush();
  return size;
}

void test("a pure tone stays within the rate of the voice track", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await openPage(browser);
  // AudioEncoder needs a secure context, which a page of the loopback address is.
  const server = createServer((_, response) => response.setHeader("Content-Type", "text/html").end()).listen(
    0,
    "127.0.0.1",
  );
  context.after(() => server.close());
  await once(server, "listening");
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  const bitCount = 8 * (await page.evaluate(encodeTone, ENCODER_CONFIG));
  assert.ok(bitCount > 16_000 && bitCount < 40_000, `${bitCount} bits`);
});
