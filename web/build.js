// Usage: node build.js OUTPUT_DIRECTORY. Expects OUTPUT_DIRECTORY/package/viewcast_core.wasm, completes that npm package,
// and writes the pages to OUTPUT_DIRECTORY/assets. The pages load the package's own bundle.
// The tests and the benchmark go to OUTPUT_DIRECTORY/tests and OUTPUT_DIRECTORY/bench.
import { execFileSync } from "node:child_process";
import { copyFileSync, rmSync } from "node:fs";
import { resolve } from "node:path";
import { build } from "esbuild";

const outputDirectory = process.argv[2];
const packageDirectory = `${outputDirectory}/package`;
const assetDirectory = `${outputDirectory}/assets`;
const common = { bundle: true, format: "esm", target: "es2022", logLevel: "warning" };

await build({
  ...common,
  entryPoints: ["sdk/src/index.ts"],
  outfile: `${packageDirectory}/viewcast.js`,
  alias: {
    "viewcast_core.wasm": resolve(packageDirectory, "viewcast_core.wasm"),
    "viewcast_payload.wasm": resolve(outputDirectory, "viewcast_payload.wasm"),
  },
  loader: { ".wasm": "binary" },
});
execFileSync("node_modules/.bin/tsc", ["--project", "sdk", "--outDir", packageDirectory], { stdio: "inherit" });

rmSync(assetDirectory, { recursive: true, force: true });
await build({
  ...common,
  entryPoints: [
    "pages/viewer/viewer.ts",
    "pages/viewer/loader.ts",
    "pages/viewer/*_worker.ts",
    "pages/dashboard/dashboard.ts",
    "pages/take/take.ts",
    "pages/take/take_worker.ts",
    "pages/*.html",
    "pages/*.css",
    "examples/*",
  ],
  entryNames: "[name]",
  outdir: assetDirectory,
  loader: { ".html": "copy" },
  minify: true,
  plugins: [
    {
      name: "external-package",
      setup: (bundler) =>
        bundler.onResolve({ filter: /^viewcast$/ }, () => ({ path: "./viewcast.js", external: true })),
    },
  ],
});
await build({
  ...common,
  entryPoints: ["tests/*_test.ts", "bench/*_bench.ts"],
  outdir: outputDirectory,
  outExtension: { ".js": ".cjs" },
  format: "cjs",
  platform: "node",
  packages: "external",
});
copyFileSync("node_modules/three/LICENSE", `${assetDirectory}/three-license.txt`);
copyFileSync("node_modules/@mcap/core/LICENSE", `${assetDirectory}/mcap-license.txt`);
copyFileSync("node_modules/@foxglove/crc/LICENSE.md", `${assetDirectory}/crc-license.txt`);
copyFileSync("node_modules/heap-js/LICENSE", `${assetDirectory}/heap-js-license.txt`);
// opus-decoder ships no licence file. It has the author and the MIT licence of its dependency simple-yenc, and embeds libopus.
copyFileSync("node_modules/simple-yenc/LICENSE", `${assetDirectory}/opus-decoder-license.txt`);
copyFileSync("/usr/share/doc/libopus0/copyright", `${assetDirectory}/libopus-license.txt`);
for (const name of ["viewcast.js", "viewcast_core.wasm"]) {
  copyFileSync(`${packageDirectory}/${name}`, `${assetDirectory}/${name}`);
}
