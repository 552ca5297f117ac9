// Usage: profile_driver.cjs CHROMIUM PROFILE_DIRECTORY URL TIMEOUT_MS. Prints the page's state as JSON.
const { chromium } = require("playwright-core");

async function main() {
  const [executablePath, profileDirectory, url, timeoutMs] = process.argv.slice(2);
  const context = await chromium.launchPersistentContext(profileDirectory, {
    executablePath,
    args: ["--enable-unsafe-swiftshader", "--ignore-certificate-errors"],
    viewport: { width: 320, height: 240 },
  });
  const page = await context.newPage();
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  await page.goto(url);
  // A connected page says this, because the test's studio has no camera with a pose.
  const isConnected = await page
    .locator("#notice", { hasText: "No studio has camera" })
    .waitFor({ state: "attached", timeout: Number(timeoutMs) })
    .then(() => true, () => false);
  console.log(JSON.stringify({ isConnected, notice: await page.textContent("#notice"), errors }));
  await context.close();
}

main();
