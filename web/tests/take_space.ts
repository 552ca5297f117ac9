// Three studios behind the link emulator, each with two gateways, two cameras and a recorder. Everything ends with the test.
import { execFile, execFileSync, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import type { TestContext } from "node:test";
import { EXECUTABLE, makeScenario, TestbedRun, waitUntil } from "./harness.js";

export const SITE_NAMES = ["away", "far", "home"];

function makeThreeSiteScenario() {
  const stages = { home: [0, 0, 0], away: [-3, 0, -1], far: [3, 0, -1] };
  return makeScenario({
    // No frame is late on a busy machine.
    deadline_ms: 3000,
    sites: Object.entries(stages).map(([name, stage]) => ({
      name,
      stage,
      camera_count: 2,
      uplink_mbps: 100,
      downlink_mbps: 100,
    })),
    links: [
      { sites: ["home", "away"], mbps: 100, delay_ms: 35 },
      { sites: ["home", "far"], mbps: 100, delay_ms: 100 },
      { sites: ["away", "far"], mbps: 100, delay_ms: 140 },
    ],
  });
}

export class TakeSpace {
  readonly directory = mkdtempSync(`${tmpdir()}/viewcast-web-`);
  readonly run: TestbedRun;
  readonly #exits = new Map<ChildProcess, Promise<unknown>>();

  constructor(context: TestContext) {
    const issue = (kind: string, name: string) =>
      this.#runSetup("credential", "issue", "space", kind, ...SITE_NAMES.map((site) => `${site}/${name}`));
    this.#runSetup("init", "space");
    issue("viewer", "recorder");
    for (const name of ["recorder", "take", "voice", "music"]) issue("track", name);
    this.run = new TestbedRun(makeThreeSiteScenario(), "--authority", `${this.directory}/space/authority.pem`);
    context.after(async () => {
      for (const child of this.#exits.keys()) child.kill("SIGKILL");
      await Promise.all([...this.#exits.values(), this.run.close()]);
      rmSync(this.directory, { recursive: true });
    });
  }

  /** The options of a command that publishes on that track of the site. */
  listOptions(site: string, trackName: string): string[] {
    const readAddress = (index: number) =>
      /listen = ["'](.+)["']/.exec(
        readFileSync(`${this.run.directory}/deployment/gateway-${site}-${index}.toml`, "utf8"),
      )?.[1];
    return [
      ...[0, 1].map((index) => `--gateway=${readAddress(index)}`),
      `--credential=space/credentials/${site}/track-${trackName}.pem`,
    ];
  }

  startCommand(...commandArguments: string[]): ChildProcess {
    const child = spawn(resolve(EXECUTABLE), commandArguments, {
      cwd: this.directory,
      stdio: ["ignore", "ignore", "inherit"],
    });
    this.#exits.set(child, once(child, "exit"));
    return child;
  }

  runCommand(...commandArguments: string[]): Promise<{ exitCode: number; output: string }> {
    return new Promise((resolveResult) =>
      execFile(resolve(EXECUTABLE), commandArguments, { cwd: this.directory }, (error, stdout, stderr) =>
        resolveResult({ exitCode: error ? Number(error.code ?? -1) : 0, output: stdout + stderr }),
      ),
    );
  }

  /** All recorders write to the directory "takes". */
  startRecorder(site: string): ChildProcess {
    return this.startCommand("take", "recorder", "takes", ...this.#listTakeOptions(site, "recorder"));
  }

  runTakeCommand(site: string, ...commandArguments: string[]): Promise<{ exitCode: number; output: string }> {
    return this.runCommand("take", ...commandArguments, ...this.#listTakeOptions(site, "take"));
  }

  async waitForStatus(phase: string): Promise<void> {
    await waitUntil(`every recorder is ${phase}`, async () => {
      const { output } = await this.runTakeCommand("away", "status");
      return SITE_NAMES.every((site) => output.includes(`${site}: ${phase}`));
    });
  }

  /** Waits until the site has an active gateway and a standby, and returns the former's "SITE-INDEX". */
  async findActiveGateway(site: string): Promise<string> {
    const readRoles = () =>
      [0, 1].map((index) =>
        readFileSync(`${this.run.directory}/logs/gateway-${site}-${index}.log`, "utf8")
          .match(/role: \w+/g)
          ?.at(-1),
      );
    await waitUntil(`${site} has a standby`, () =>
      Promise.resolve(readRoles().sort().join() === "role: active,role: standby"),
    );
    return `${site}-${readRoles().indexOf("role: active")}`;
  }

  #listTakeOptions(site: string, trackName: string): string[] {
    return [...this.listOptions(site, trackName), `--viewer-credential=space/credentials/${site}/viewer-recorder.pem`];
  }

  #runSetup(...commandArguments: string[]): void {
    execFileSync(resolve(EXECUTABLE), commandArguments, { cwd: this.directory });
  }
}
