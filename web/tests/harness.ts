// Starts `viewcast testbed --web` and a headless browser. VIEWCAST_EXECUTABLE names the program under test, and
// VIEWCAST_BROWSER=firefox replaces Chromium. Firefox has WebGL only with an X server, so run it under `xvfb-run`.
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium, firefox, type Browser, type Page } from "playwright-core";

export const EXECUTABLE = process.env.VIEWCAST_EXECUTABLE ?? "build/viewcast";
export const SOURCE_DIRECTORY = process.env.VIEWCAST_SOURCE_DIRECTORY ?? process.cwd();
export const IS_FIREFOX = process.env.VIEWCAST_BROWSER === "firefox";
const WAIT_TIMEOUT_MS = 60_000;

export interface Scenario {
  duration_s: number;
  viewers: object[];
  [field: string]: unknown;
}

/** The browser is at "home". Both sites have 4 cameras of 3 layers, and the link between them has 20 ms of delay. */
export function makeScenario(fields: Partial<Scenario>): Scenario {
  const makeSite = (name: string, stage: number[]) => ({
    name,
    stage,
    camera_count: 4,
    uplink_mbps: 1000,
    downlink_mbps: 1000,
  });
  return {
    name: "browser",
    duration_s: 600,
    warmup_s: 1,
    stream: {
      fps: 15,
      mbps: 1,
      layers: [
        { mbps: 0.2, utility: 0.25 },
        { mbps: 0.2, utility: 0.5 },
        { mbps: 0.6, utility: 1 },
      ],
    },
    sites: [makeSite("home", [6, 0, 0]), makeSite("away", [0, 0, -4])],
    links: [{ sites: ["home", "away"], mbps: 1000, delay_ms: 20 }],
    viewers: [{ name: "native", site: "away", rankings: [{ time_s: 0, streams: ["home/0"] }] }],
    ...fields,
  };
}

export function runViewcast(...commandArguments: string[]): Promise<string> {
  return new Promise((resolve) =>
    execFile(EXECUTABLE, commandArguments, (_error, stdout, stderr) => resolve(stdout || stderr)),
  );
}

export async function waitUntil(description: string, isDone: () => Promise<boolean>): Promise<void> {
  const startMs = performance.now();
  while (!(await isDone())) {
    if (performance.now() - startMs > WAIT_TIMEOUT_MS) throw new Error(`timeout while waiting until ${description}`);
    await sleep(50);
  }
}

export class TestbedRun {
  readonly directory = mkdtempSync(`${tmpdir()}/viewcast-web-`);
  readonly #process;
  readonly #exit;

  constructor(scenario: Scenario, ...testbedArguments: string[]) {
    const scenarioPath = `${this.directory}/input.json`;
    writeFileSync(scenarioPath, JSON.stringify(scenario));
    this.#process = spawn(
      EXECUTABLE,
      ["testbed", scenarioPath, "--web", "home", "--output-directory", this.directory, ...testbedArguments],
      {
        stdio: ["ignore", "pipe", "inherit"],
      },
    );
    this.#exit = once(this.#process, "exit");
  }

  /** Returns the URL of the first gateway, once it answers. Call it once. */
  async waitForUrl(): Promise<string> {
    for await (const line of createInterface(this.#process.stdout)) {
      const url = /^Viewer: +(\S+)\/$/.exec(line)?.[1];
      if (url === undefined) continue;
      await waitUntil(`${url} is healthy`, () =>
        fetch(`${url}/healthz`).then(
          (response) => response.ok,
          () => false,
        ),
      );
      return url;
    }
    throw new Error("the testbed printed no address");
  }

  /** `name` is "SITE-INDEX", of a gateway that this run's launcher has started. */
  signalGateway(name: string, signal: NodeJS.Signals): void {
    const { pid } = this.#process;
    const childIds = readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8").trim().split(" ");
    const gatewayId = childIds.find((id) => {
      try {
        return readFileSync(`/proc/${id}/cmdline`, "utf8").includes(`${name}.toml`);
      } catch {
        return false; // The child has exited since it was listed.
      }
    });
    if (!gatewayId) throw new Error(`gateway ${name} is not running`);
    process.kill(Number(gatewayId), signal);
  }

  /** Returns time 0 of the run, in microseconds of CLOCK_MONOTONIC. */
  async waitForEnd(): Promise<number> {
    await this.#exit;
    return (JSON.parse(readFileSync(`${this.directory}/testbed.json`, "utf8")) as { start_time_us: number })
      .start_time_us;
  }

  async close(): Promise<void> {
    this.#process.kill("SIGTERM");
    await this.#exit;
    rmSync(this.directory, { recursive: true });
  }
}

/** The package as a data URL, for a page without a gateway. */
export function readPackageUrl(): string {
  return `data:text/javascript;base64,${readFileSync(`${dirname(EXECUTABLE)}/web/package/viewcast.js`, "base64")}`;
}

function findProgram(name: string): string {
  return execFileSync("sh", ["-c", `command -v ${name}`], { encoding: "utf8" }).trim();
}

export function launchBrowser(environment: NodeJS.ProcessEnv = {}, chromiumArguments: string[] = []): Promise<Browser> {
  const env = { ...process.env, ...environment };
  return IS_FIREFOX
    ? firefox.launch({ channel: "moz-firefox", executablePath: findProgram("firefox-esr"), env })
    : chromium.launch({
        executablePath: findProgram("chromium"),
        args: ["--enable-unsafe-swiftshader", ...chromiumArguments],
        env,
      });
}

/** `errors` collects uncaught exceptions and console errors, such as violations of the content security policy. */
export async function openPage(browser: Browser, errors: string[] = []): Promise<Page> {
  const page = await browser.newPage({ viewport: { width: 800, height: 500 } });
  page.setDefaultTimeout(WAIT_TIMEOUT_MS);
  // Firefox deadlocks in only a few of these calls, so the tests reject them all.
  if (IS_FIREFOX)
    await page.addInitScript(() => {
      const throwError = () => {
        throw new Error("Firefox can deadlock while it reads the output's latency");
      };
      Object.defineProperties(AudioContext.prototype, {
        outputLatency: { get: throwError },
        getOutputTimestamp: { value: throwError },
      });
    });
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => {
    if (message.type() === "error") errors.push(message.text());
  });
  return page;
}

/**
 * Returns the microseconds to add to the page's `performance.now()` to get CLOCK_MONOTONIC. The result is a lower bound,
 * by about 1 ms, so it never makes an event look later than it was.
 */
export async function measureClockOffsetUs(page: Page): Promise<number> {
  let offsetUs = -Infinity;
  for (let sample = 0; sample < 100; ++sample) {
    const beforeUs = Number(process.hrtime.bigint() / 1000n);
    offsetUs = Math.max(offsetUs, beforeUs - 1000 * (await page.evaluate(() => performance.now())));
  }
  return offsetUs;
}
