// The pixels that the viewer page draws, with mock workers.
import assert from "node:assert/strict";
import { beforeEach, describe, test } from "node:test";
import type { Position, Viewpoint } from "viewcast";
import { readMiddleRow } from "./canvas_pixels.js";
import { emulateHeadset } from "./emulated_headset.js";
import { waitUntil } from "./harness.js";
import {
  finishDecode,
  getRequest,
  loadPage,
  makeSite,
  page,
  sendEvent,
  setStatus,
  showFrame,
  useMockPage,
  WHITE_SQUARE,
  type MockImage,
  type Mocks,
} from "./mock_viewer_page.js";

declare const mocks: Mocks;
declare const headset: import("iwer").XRDevice;

const STUDIO = makeSite("lon", [0, 0, 0]);
const FRONT_VIEW = "?view=0,1,3,0,1,0";
const RED_SQUARE: MockImage = { ...WHITE_SQUARE, color: [255, 0, 0] };
// Further from the middle grey of the background than any scenery is.
const SATURATED_LEVEL = 200;

/** Returns the runs of the picture's middle row from left to right, such as ".R." for red between scenery. */
async function renderImages(images: Record<string, MockImage>): Promise<{ runs: string; row: string }> {
  await finishDecode(images);
  const pixels = await page.evaluate(readMiddleRow);
  const row = pixels
    .map(([red = 0, green = 0, blue = 0]) => {
      if (Math.max(red, green, blue) < 255 - SATURATED_LEVEL) return "K";
      if (green > 255 - SATURATED_LEVEL) return ".";
      return red > SATURATED_LEVEL ? "R" : blue > SATURATED_LEVEL ? "B" : "";
    })
    .join("");
  return { runs: row.replace(/(.)\1+/g, "$1"), row };
}

async function showStudio(query: string, site = STUDIO): Promise<void> {
  await loadPage(query);
  await setStatus([site]);
  await showFrame();
  await page.evaluate(() => (mocks.repeatsInstant = true));
}

async function waitForViewpoint(expected: Position): Promise<Viewpoint> {
  const getViewpoint = async () => JSON.parse(await getRequest("viewpoint")) as Viewpoint;
  await waitUntil(`the viewpoint is at ${expected.join()}`, async () =>
    (await getViewpoint()).position.every((value, axis) => Math.abs(value - (expected[axis] ?? NaN)) < 0.05),
  );
  return getViewpoint();
}

void describe("the viewer page's picture", () => {
  useMockPage();
  beforeEach(() => page.setViewportSize({ width: 480, height: 320 }));

  void test("where two cameras see one surface, the one nearer to the line of sight gives its colour", async () => {
    // It is 3 cm in front of the red surface, and seen from 45 degrees to the right.
    const depths = Array.from({ length: 32 }, (_, column) => 1.96 / (1 + (column - 15.5) / 64));
    const blueSquare: MockImage = {
      position: [Math.SQRT2, 1, Math.SQRT2],
      yawRadians: Math.PI / 4,
      color: [0, 0, 255],
      depths,
    };
    for (const [query, expected] of [
      [FRONT_VIEW, "R"],
      ["?view=2,1,2,0,1,0", "B"],
    ] as const) {
      await showStudio(query);
      const { row } = await renderImages({ "lon/0": RED_SQUARE, "lon/1": blueSquare });
      assert.equal(row[row.length >> 1], expected);
    }
  });

  void test("a finger of one pixel covers the body behind it, and black shows on the background", async () => {
    await showStudio(FRONT_VIEW);
    const depths = Array.from({ length: 32 }, (_, column) => (column === 16 ? 1.7 : 0));
    const images = {
      "lon/0": { ...WHITE_SQUARE, color: [0, 0, 0] },
      "lon/1": { ...RED_SQUARE, depths },
    } satisfies Record<string, MockImage>;
    assert.equal((await renderImages(images)).runs, ".KRK.");
  });

  void test("a resized picture is drawn again before the browser shows it", async () => {
    await showStudio(FRONT_VIEW);
    const cornerColor = await page.evaluate(() => {
      const picture = document.getElementById("picture") as HTMLElement;
      picture.style.width = "300px";
      // This observer runs after the page's, and before the frame is shown.
      return new Promise<number[]>((resolve) =>
        new ResizeObserver(() => {
          const context = document.createElement("canvas").getContext("2d") as CanvasRenderingContext2D;
          context.drawImage(document.getElementById("scene") as HTMLCanvasElement, 0, 0);
          resolve([...context.getImageData(0, 0, 1, 1).data.subarray(0, 3)]);
        }).observe(picture),
      );
    });
    assert.notDeepEqual(cornerColor, [0, 0, 0]);
  });

  void test("an edge in depth is not bridged", async () => {
    await showStudio("?view=3,1,1,0,1,0");
    const depths = Array.from({ length: 32 }, (_, column) => (column < 16 ? 1.5 : 2.5));
    assert.equal((await renderImages({ "lon/0": { ...RED_SQUARE, depths } })).runs, ".R.R.");
  });

  void test("a stage places only the images that are relative to the studio, and the page names the others", async () => {
    await showStudio(FRONT_VIEW, { ...makeSite("lon", [0.5, 0, 0]), stageYawRadians: Math.PI });
    const images = {
      "lon/0": { ...RED_SQUARE, position: [-0.4, 1, 2], isStudioRelative: false },
      "lon/1": { position: [-0.4, 1, 2], color: [0, 0, 255] },
    } satisfies Record<string, MockImage>;
    assert.equal((await renderImages(images)).runs, ".R.B.");
    await page.getByText("lon may be off its stage").waitFor();
  });

  void test("the mirror view exchanges left and right, and requests the same viewpoint", async () => {
    await showStudio("?view=1,1,3,0,1,0&panels=details");
    const images = {
      "lon/0": { ...RED_SQUARE, position: [-0.6, 1, 2] },
      "lon/1": { position: [0.6, 1, 2], color: [0, 0, 255] },
    } satisfies Record<string, MockImage>;
    assert.equal((await renderImages(images)).runs, ".R.B.");
    const { orientation } = await waitForViewpoint([1, 1, 3]);
    await page.getByRole("button", { name: "Mirror" }).click();
    assert.equal((await renderImages(images)).runs, ".B.R.");
    await page.waitForURL(/view=1,1,3,0,1,0&panels=details&mirror=on/);
    await showStudio(new URL(page.url()).search);
    assert.equal((await renderImages(images)).runs, ".B.R.");
    assert.equal((await waitForViewpoint([1, 1, 3])).orientation[1].toFixed(3), orientation[1].toFixed(3));
  });

  void test("a wall display shows no camera icons", async () => {
    const camera = {
      stream: "lon/0",
      position: [0, 1, 2.5],
      orientation: [0, 0, 0, 1],
      horizontalFovRadians: 1,
      verticalFovRadians: 1,
    } as const;
    for (const [query, expected] of [
      ["", true],
      ["&panels=none", false],
    ] as const) {
      await showStudio(FRONT_VIEW + query, { ...STUDIO, cameras: [camera] });
      await sendEvent({ type: "stream_status", stream: "lon/0", state: "refused", reason: "offline" });
      const pixels = await page.evaluate(readMiddleRow);
      assert.equal(
        pixels.some(([red = 0]) => Math.abs(red - (pixels[0]?.[0] ?? 0)) > 25),
        expected,
      );
    }
  });

  void test("a lost WebGL context is named, and replaced if the browser does not restore it", async () => {
    await showStudio(`${FRONT_VIEW}&panels=none`);
    await page.evaluate(() =>
      document.querySelector("canvas")?.getContext("webgl2")?.getExtension("WEBGL_lose_context")?.loseContext(),
    );
    await page.getByText("The browser has reset the graphics card").waitFor();
    await page.getByText("The browser has reset the graphics card").waitFor({ state: "hidden" });
    assert.equal((await renderImages({ "lon/0": RED_SQUARE })).runs, ".R.");
  });

  void test("a headset draws both eyes, aligns with its room and floor, and follows its stage", async () => {
    const squeezeGrip = (height: number) =>
      page.evaluate(async (y) => {
        headset.controllers.right?.position.set(0, y, 0);
        for (const value of [0, 1, 0, 0]) {
          headset.controllers.right?.updateButtonValue("squeeze", value);
          await new Promise((resolve) => headset.activeSession?.requestAnimationFrame(resolve));
        }
      }, height);
    await emulateHeadset(page);
    await showStudio("?view=0,2,3,0,2,0", makeSite("lon", [0, 0.6, 0]));
    await page.getByRole("button", { name: "Enter VR" }).click();
    await page.evaluate(() => headset.position.set(0, 1, 0));
    await waitForViewpoint([0, 1.6, 3]);
    assert.equal((await renderImages({ "lon/0": RED_SQUARE })).runs, ".R.R.");

    await squeezeGrip(0.2);
    await waitForViewpoint([0, 1.4, 3]);
    await page.evaluate(() => {
      headset.position.set(5, 1, 7);
      headset.quaternion.set(0, Math.SQRT1_2, 0, Math.SQRT1_2);
    });
    await squeezeGrip(1);
    assert.ok(Math.abs((await waitForViewpoint([0, 1.4, 0])).orientation[3]) > 0.999, "she faces the stage's front");
    await page.evaluate(() => headset.position.set(4, 1, 7));
    await waitForViewpoint([0, 1.4, -1]);
    await setStatus([{ ...makeSite("lon", [2, 0, 0]), stageYawRadians: Math.PI }]);
    await waitForViewpoint([2, 0.8, 1]);
  });
});
