// The package's decoder against the native one, on the samples in fuzz/samples/rgbd.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { dirname } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type * as Package from "viewcast";
import { EXECUTABLE, launchBrowser, readPackageUrl } from "./harness.js";

const SOURCE_DIRECTORY = process.env.VIEWCAST_SOURCE_DIRECTORY ?? ".";
const COLOR_SIZE_OFFSET = 16;
const NATIVE_DECODER = `
import json, sys, viewcast
from viewcast import rgbd
site = viewcast.SiteLayout("studio", stage=(4, 0, -2), cameras=[], stage_yaw_radians=0.7)
cloud = rgbd.Decoder().decode_layers([sys.stdin.buffer.read()], site)
json.dump({"positions": [*cloud.positions, cloud.point_spacing_meters], "colors": list(cloud.colors)}, sys.stdout)`;
// Writes the three layers of a textured, distorted ball, with colour at twice its resolution.
const NATIVE_ENCODER = `
import array, sys, viewcast
from viewcast import rgbd
pose = viewcast.Pose(position=(1, 2, 3), orientation=(0.5, 0.5, 0.1, 0.7))
camera = rgbd.Camera(50, 40, pose, (160, 150), (20, 22), (0.5, -0.1, 0.01, 0.02))
radii = [(x - 27) ** 2 + (y - 21) ** 2 for y in range(40) for x in range(50)]
depths = array.array("H", [2000 + radius if radius < 300 else 0 for radius in radii])
colors = bytes(index * index // 50 % 251 for index in range(3 * 100 * 80))
sys.stdout.buffer.write(b"".join(rgbd.Encoder().encode_studio_image(camera, depths, colors, color_scale=2)))`;
const NATIVE_IMAGE_DECODER = `
import json, sys
from viewcast import rgbd
image = rgbd.Decoder().decode_image([sys.stdin.buffer.read()])
json.dump({"depths": list(image.depths.cast("B").cast("H")), "colors": list(image.colors.tobytes())}, sys.stdout)`;
// Writes a wall of version 2, which the library no longer encodes.
const VERSION_2_ENCODER = `
import struct, sys, zlib
width, height = map(int, input().split())
sample = open("${SOURCE_DIRECTORY}/fuzz/samples/rgbd/three_layers.bin", "rb").read().partition(b"VCDL")[0]
jpeg = sample[100 + struct.unpack_from("<I", sample, 12)[0] :]
depths = zlib.compress(bytes([255, 0, 8]) * width * height)
sizes = struct.pack("<HHII", width, height, len(depths), len(jpeg))
sys.stdout.buffer.write(sample[:8] + sizes + sample[20:96] + struct.pack("<I", 1) + depths + jpeg)`;

interface Values {
  /** The point spacing follows them. */
  positions: number[];
  colors: number[];
}

function runPython(program: string, input: Buffer): Buffer {
  const env = { PYTHONPATH: `${SOURCE_DIRECTORY}/bindings/python`, LD_LIBRARY_PATH: dirname(EXECUTABLE) };
  return execFileSync("/usr/bin/python3", ["-B", "-c", program], { input, env, stdio: "pipe" });
}

function decodeNatively(input: Buffer): Values {
  return JSON.parse(runPython(NATIVE_DECODER, input).toString()) as Values;
}

function listPrefixes(layers: Buffer): Buffer[] {
  return [layers.subarray(0, layers.indexOf("VCDL")), layers.subarray(0, layers.lastIndexOf("VCDL")), layers];
}

function decodeInBrowser(page: Page, payload: Buffer): Promise<Values> {
  return page.evaluate(
    async ({ packageUrl, bytes }) => {
      const { decodePointCloud } = (await import(packageUrl)) as typeof Package;
      const { positions, colors, pointSpacing } = await decodePointCloud(new Uint8Array(bytes), {
        stage: [4, 0, -2],
        stageYawRadians: 0.7,
      });
      return { positions: [...positions, pointSpacing], colors: [...colors] };
    },
    { packageUrl: readPackageUrl(), bytes: [...payload] },
  );
}

void test("both decoders give the same points for each version, and for each prefix of a distorted image", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  for (const payload of [
    readFileSync(`${SOURCE_DIRECTORY}/tests/compatibility/0.1.0/payload.bin`),
    ...listPrefixes(readFileSync(`${SOURCE_DIRECTORY}/fuzz/samples/rgbd/three_layers.bin`)),
    ...listPrefixes(runPython(NATIVE_ENCODER, Buffer.of())),
  ]) {
    const actual = await decodeInBrowser(page, payload);
    const expected = decodeNatively(payload);
    const getErrors = (field: keyof Values) =>
      expected[field].map((value, index) => Math.abs(value - (actual[field][index] ?? NaN)));
    assert.ok(expected.colors.length > 100);
    assert.equal(actual.colors.length, expected.colors.length);
    assert.ok(Math.max(...getErrors("positions")) < 1e-4);
    assert.ok(getErrors("colors").reduce((sum, error) => sum + error) / expected.colors.length < 3);
  }
});

void test("both decoders give the same images for version 3, and the same errors", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  const decodeImage = (payload: Buffer) =>
    page.evaluate(
      async ({ packageUrl, bytes }) => {
        const { decodeDepthImage } = (await import(packageUrl)) as typeof Package;
        const { depths, colors, isStudioRelative } = await decodeDepthImage(new Uint8Array(bytes));
        return { depths: [...depths], colors: [...colors], isStudioRelative };
      },
      { packageUrl: readPackageUrl(), bytes: [...payload] },
    );
  const layers = runPython(NATIVE_ENCODER, Buffer.of());
  for (const [payload, expectedError] of [
    [layers.subarray(0, 100), /truncated/],
    [Buffer.from(layers).fill(0, 110, 120), /layer 0 is corrupt/],
  ] as const) {
    assert.throws(() => decodeNatively(payload), expectedError);
    await assert.rejects(decodeImage(payload), expectedError);
  }
  for (const payload of listPrefixes(layers)) {
    const expected = JSON.parse(runPython(NATIVE_IMAGE_DECODER, payload).toString()) as object;
    assert.deepEqual(await decodeImage(payload), { ...expected, isStudioRelative: true });
  }
});

void test("both decoders reject an invalid header", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  const changes: [(payload: Buffer) => unknown, RegExp][] = [
    [(payload) => payload.writeUInt16LE(0, 6), /depth unit of 0/],
    [(payload) => payload.fill(255, 8, 12), /limits are/],
    [(payload) => payload.writeUInt16LE(1, 8), /inflates to over/],
    [(payload) => payload.writeFloatLE(1e7, 20), /calibration holds/],
    [(payload) => payload.fill(0, 32, 48), /unit quaternion/],
    [(payload) => payload.writeFloatLE(-60, 48), /focalLength/],
  ];
  for (const [changePayload, expectedError] of changes) {
    const payload = readFileSync(`${SOURCE_DIRECTORY}/fuzz/samples/rgbd/three_layers.bin`);
    changePayload(payload);
    assert.throws(() => decodeNatively(payload), /InvalidArgumentError/);
    await assert.rejects(decodeInBrowser(page, payload), expectedError);
  }
});

void test("both decoders accept each kind of JPEG, and reject it if it is truncated or corrupt", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  for (const name of ["version_1", "three_layers", "refinement_scans", "default_huffman_tables"]) {
    const layers = readFileSync(`${SOURCE_DIRECTORY}/fuzz/samples/rgbd/${name}.bin`);
    const colorOffset = layers.indexOf(Buffer.of(0xff, 0xd8, 0xff));
    const jpeg = layers.subarray(colorOffset, colorOffset + layers.readUInt32LE(COLOR_SIZE_OFFSET));
    assert.equal((await decodeInBrowser(page, layers)).colors.length, decodeNatively(layers).colors.length);
    for (const invalidJpeg of [
      jpeg.subarray(0, -3),
      jpeg.subarray(0, Math.floor(0.9 * jpeg.length)),
      Buffer.concat([jpeg.subarray(0, -3), Buffer.alloc(1000)]),
    ]) {
      const payload = Buffer.concat([layers.subarray(0, colorOffset), invalidJpeg]);
      payload.writeUInt32LE(invalidJpeg.length, COLOR_SIZE_OFFSET);
      assert.throws(() => decodeNatively(payload), /the colour image/);
      await assert.rejects(decodeInBrowser(page, payload), /the colour image/);
    }
  }
});

void test("a wide image and a tall one do not change the colours of later images", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  const payload = readFileSync(`${SOURCE_DIRECTORY}/fuzz/samples/rgbd/three_layers.bin`);
  const expected = await decodeInBrowser(page, payload);
  for (const size of ["20000 2", "2 20000"])
    await decodeInBrowser(page, runPython(VERSION_2_ENCODER, Buffer.from(size)));
  assert.deepEqual(await decodeInBrowser(page, payload), expected);
});
