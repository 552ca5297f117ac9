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
import json, sys
from viewcast import rgbd
cloud = rgbd.Decoder().decode_layers([sys.stdin.buffer.read()])
json.dump({"positions": [*cloud.positions, cloud.point_spacing_meters], "colors": list(cloud.colors)}, sys.stdout)`;
const NATIVE_ENCODER = `
import sys, viewcast
from viewcast import rgbd
width, height = map(int, input().split())
camera = rgbd.Camera(width, height, viewcast.Pose(position=(0, 0, 0), orientation=(0, 0, 0, 1)), (60, 60), (1, 1))
depths = (2000).to_bytes(2, "little") * width * height
layers = rgbd.Encoder(layer_count=1).encode_image(camera, depths, bytes(3 * width * height))
sys.stdout.buffer.write(layers[0])`;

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

function decodeInBrowser(page: Page, payload: Buffer): Promise<Values> {
  return page.evaluate(
    async ({ packageUrl, bytes }) => {
      const { decodePointCloud } = (await import(packageUrl)) as typeof Package;
      const { positions, colors, pointSpacing } = await decodePointCloud(new Uint8Array(bytes));
      return { positions: [...positions, pointSpacing], colors: [...colors] };
    },
    { packageUrl: readPackageUrl(), bytes: [...payload] },
  );
}

void test("both decoders give the same points for version 1, and for each prefix of a distorted image", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  const layers = readFileSync(`${SOURCE_DIRECTORY}/fuzz/samples/rgbd/three_layers.bin`);
  for (const payload of [
    readFileSync(`${SOURCE_DIRECTORY}/tests/compatibility/0.1.0/payload.bin`),
    layers.subarray(0, layers.indexOf("VCDL")),
    layers.subarray(0, layers.lastIndexOf("VCDL")),
    layers,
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

void test("both decoders reject an invalid calibration", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  const changes: [(payload: Buffer) => unknown, RegExp][] = [
    [(payload) => payload.writeUInt16LE(0, 6), /depth unit of 0/],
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
  for (const size of ["20000 2", "2 20000"]) await decodeInBrowser(page, runPython(NATIVE_ENCODER, Buffer.from(size)));
  assert.deepEqual(await decodeInBrowser(page, payload), expected);
});
