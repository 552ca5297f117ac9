// A space directory with the site "home" and one real gateway. Both end with the test.
import { execFileSync, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import type { TestContext } from "node:test";
import { EXECUTABLE, waitUntil } from "./harness.js";

const GATEWAY_FILE = `
gateway = { listen = "127.0.0.1:0", credential = "space/credentials/home/gateway-0.pem", revocations = "space/revocations.crl" }
site = { name = "home", uplink_mbps = 100, downlink_mbps = 100, starts_off_air = false }
space = { deadline_ms = 2000 }
time = { source = "none" }
http = { listen = "127.0.0.1:0", viewer_credential = "space/credentials/home/viewer-page.pem" }
`;

export class LocalSite {
  readonly directory = mkdtempSync(`${tmpdir()}/viewcast-web-`);
  readonly #exits = new Map<ChildProcess, Promise<unknown>>();
  #log = "";

  constructor(context: TestContext) {
    context.after(async () => {
      // A running process may be storing a revocation list in the directory.
      for (const child of this.#exits.keys()) child.kill("SIGKILL");
      await Promise.all(this.#exits.values());
      rmSync(this.directory, { recursive: true });
    });
    this.runCommand("init space");
    for (const member of ["site home", "viewer home/page", "track home/music"])
      this.runCommand(`credential issue space ${member}`);
  }

  runCommand(command: string): string {
    return execFileSync(resolve(EXECUTABLE), command.split(" "), { cwd: this.directory, encoding: "utf8" });
  }

  /** Returns the URL of its pages. `editFile` receives the text of the gateway file. */
  async startGateway(editFile = (text: string) => text): Promise<string> {
    writeFileSync(`${this.directory}/gateway.toml`, editFile(GATEWAY_FILE));
    this.#startCommand("gateway gateway.toml");
    const findUrl = () => /http:\/\/[\d.:]+/.exec(this.#log)?.[0];
    await waitUntil("the gateway listens", () => Promise.resolve(findUrl() !== undefined));
    return findUrl() ?? "";
  }

  /** Sends mono samples as the track home/music. */
  startAudioSender(samples: Int16Array): ChildProcess {
    writeFileSync(`${this.directory}/samples`, samples);
    const credential = "space/credentials/home/track-music.pem";
    return this.#startCommand(
      `audio send --gateway ${this.#getAddress()} --credential ${credential} --input samples --channels 1`,
    );
  }

  /** Plays the file as the track home/music. */
  async startMusic(fileName: string): Promise<void> {
    const credential = "space/credentials/home/track-music.pem";
    this.#startCommand(
      `music serve ${fileName} --gateway ${this.#getAddress()} --credential ${credential} --listen 127.0.0.1:0`,
    );
    const findAddress = () => /player listens on ([\d.:]+),/.exec(this.#log)?.[1];
    await waitUntil("the player listens", () => Promise.resolve(findAddress() !== undefined));
    this.runCommand(`music play --player ${findAddress()}`);
  }

  /** Films a figure as home/0, which the gateway file must list. */
  startFigureCamera(): void {
    this.runCommand("credential issue space camera home/0");
    const credential = "space/credentials/home/camera-0.pem";
    this.#startCommand(
      `camera --figure --layout gateway.toml --gateway ${this.#getAddress()} --credential ${credential}`,
    );
  }

  #getAddress(): string {
    return /listens on ([\d.:]+)/.exec(this.#log)?.[1] ?? "";
  }

  #startCommand(command: string): ChildProcess {
    return this.startProgram(resolve(EXECUTABLE), command);
  }

  /** It runs in the directory, which is also its home for state. */
  startProgram(program: string, argumentText: string): ChildProcess {
    const env = { ...process.env, XDG_CONFIG_HOME: this.directory, XDG_DATA_HOME: this.directory };
    const child = spawn(program, argumentText.split(" "), { cwd: this.directory, env });
    child.stderr.on("data", (text: Buffer) => (this.#log += text.toString()));
    this.#exits.set(child, once(child, "exit"));
    return child;
  }
}
