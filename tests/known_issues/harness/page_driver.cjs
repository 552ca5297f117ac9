// Usage: page_driver.cjs CHROMIUM. Each input line is [METHOD, ARGUMENTS] of one page; each output line is a result.
const { createInterface } = require("node:readline");
const { chromium } = require("playwright-core");

async function main() {
  const browser = await chromium.launch({ executablePath: process.argv[2], args: ["--enable-unsafe-swiftshader"] });
  const page = await browser.newPage({ viewport: { width: 320, height: 240 } });
  for await (const line of createInterface(process.stdin)) {
    const [method, methodArguments] = JSON.parse(line);
    console.log(JSON.stringify((await page[method](...methodArguments)) ?? null));
  }
  await browser.close();
}

main();
