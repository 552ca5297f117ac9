// Usage: node render_bench.cjs VIEW_DIRECTORY
//
// Renders the view of each camera that bench/renderer/prepare_views.py wrote from the other cameras, with the viewer
// page's decoder and renderer in headless Chromium. It prints PSNRs in dB, and writes each comparison to INDEX.png.
import { readFileSync, writeFileSync } from "node:fs";
import { buildSync } from "esbuild";
import { launchBrowser, readPackageUrl, SOURCE_DIRECTORY } from "../tests/harness.js";
import type * as RenderPage from "./render_page.js";

function bundleRenderPage(): string {
  const entryPoints = [`${SOURCE_DIRECTORY}/web/bench/render_page.ts`];
  const { outputFiles } = buildSync({ entryPoints, bundle: true, format: "esm", external: ["viewcast"], write: false });
  const source = outputFiles[0]?.text.replaceAll('from "viewcast"', `from "${readPackageUrl()}"`) ?? "";
  return `data:text/javascript;base64,${Buffer.from(source).toString("base64")}`;
}

function printScores(scores: RenderPage.ViewScore[]): void {
  const rows = scores.map((score) => [score.bestSinglePsnr, ...score.psnrs, ...score.coveredPsnrs, score.renderTimeMs]);
  const means = rows[0]?.map((_, column) => rows.reduce((sum, row) => sum + (row[column] ?? 0), 0) / rows.length) ?? [];
  const counts = scores[0]?.psnrs.map((_, index) => `near ${index + 1}`) ?? [];
  const printRow = (...cells: string[]) => console.log(cells.map((cell) => cell.padStart(9)).join(""));
  printRow("view", "best one", ...counts, "cov. one", "cov. all", "ms");
  for (const [index, row] of [...rows, means].entries())
    printRow(row === means ? "mean" : String(index), ...row.map((value) => value.toFixed(2)));
}

void (async () => {
  const directory = process.argv[2] ?? ".";
  const views = (JSON.parse(readFileSync(`${directory}/views.json`, "utf8")) as RenderPage.View[]).map(
    (view, index) => ({
      ...view,
      payload: readFileSync(`${directory}/${index}.payload`, "base64"),
      reference: readFileSync(`${directory}/${index}.rgba`, "base64"),
    }),
  );
  const browser = await launchBrowser();
  const page = await browser.newPage();
  page.on("console", (message) => message.type() === "error" && console.error(message.text()));
  const scores = await page.evaluate(
    async (input) => ((await import(input.moduleUrl)) as typeof RenderPage).scoreViews(input.views),
    { moduleUrl: bundleRenderPage(), views },
  );
  await browser.close();
  for (const [index, { pictureUrl }] of scores.entries())
    writeFileSync(`${directory}/${index}.png`, pictureUrl.split(",")[1] ?? "", "base64");
  printScores(scores);
})();
