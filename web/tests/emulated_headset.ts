// Gives a page a WebXR runtime, which its global `headset` controls.
import { readFileSync } from "node:fs";
import type { Page } from "playwright-core";
import { SOURCE_DIRECTORY } from "./harness.js";

declare const IWER: typeof import("iwer");

export async function emulateHeadset(page: Page): Promise<void> {
  const library = readFileSync(`${SOURCE_DIRECTORY}/web/node_modules/iwer/build/iwer.min.js`, "utf8");
  const installHeadset = () => {
    const headset = new IWER.XRDevice(IWER.metaQuest3, { stereoEnabled: true });
    Object.assign(globalThis, { headset });
    headset.installRuntime({ forceInstall: true });
  };
  await page.addInitScript(`${library}\n;(${installHeadset.toString()})()`);
}
