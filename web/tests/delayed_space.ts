// Three real sites behind delaying proxies. "home" has two gateways and a camera, and its pages are also behind a delay.
import { createSocket, type Socket } from "node:dgram";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { connect, createServer, type AddressInfo } from "node:net";
import { resolve } from "node:path";
import type { ChildProcess } from "node:child_process";
import type { TestContext } from "node:test";
import { EXECUTABLE, waitUntil } from "./harness.js";
import { LocalSite } from "./local_site.js";

// Chromium's fake microphone beeps twice a second.
export const FAKE_MICROPHONE_ARGUMENTS = [
  "--use-fake-device-for-media-stream",
  "--use-fake-ui-for-media-stream",
  "--autoplay-policy=no-user-gesture-required",
];
export const SITE_TOKEN = "the-token-of-every-site";
const SITE_DELAY_MS = 60;
const PAGE_DELAY_MS = 20;

interface Gateway {
  siteName: string;
  index: number;
  /** Its own loopback address, so that fixed ports are free. */
  host: string;
  url: string;
  process?: ChildProcess;
}

/** Returns the address at which it forwards to `host`. */
async function startUdpProxy(context: TestContext, host: string): Promise<string> {
  const listener = createSocket("udp4").bind(0, "127.0.0.1");
  const upstreams = new Map<string, Socket>();
  const sendLater = (socket: Socket, packet: Buffer, port: number, address: string) =>
    setTimeout(() => context.signal.aborted || socket.send(packet, port, address), SITE_DELAY_MS);
  listener.on("message", (packet, { address, port }) => {
    const upstream =
      upstreams.get(`${address}:${port}`) ??
      createSocket("udp4")
        .on("message", (reply) => sendLater(listener, reply, port, address))
        .unref();
    upstreams.set(`${address}:${port}`, upstream);
    sendLater(upstream, packet, 7400, host);
  });
  await once(listener.unref(), "listening");
  return `127.0.0.1:${listener.address().port}`;
}

/** Returns the URL at which it forwards to `host`. */
async function startTcpProxy(host: string): Promise<string> {
  const server = createServer({ noDelay: true }, (client) => {
    const upstream = connect({ host, port: 7480, noDelay: true });
    for (const [source, destination] of [
      [client, upstream],
      [upstream, client],
    ] as const) {
      source.on("data", (bytes) => setTimeout(() => destination.write(bytes), PAGE_DELAY_MS));
      source.on("close", () => setTimeout(() => destination.end(), PAGE_DELAY_MS));
      source.on("error", () => source.destroy());
    }
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export class DelayedSpace extends LocalSite {
  readonly gateways: Gateway[] = ["home", "home", "away", "far"].map((siteName, number) => {
    const host = `127.${100 + (process.pid % 100)}.${(process.pid >> 7) % 256}.${number + 1}`;
    return { siteName, index: number === 1 ? 1 : 0, host, url: `http://${host}:7480` };
  });

  async startSites(context: TestContext): Promise<void> {
    for (const member of ["site away far", "viewer away/page far/page", "camera home/0"])
      this.runCommand(`credential issue space ${member}`);
    writeFileSync(`${this.directory}/token`, SITE_TOKEN, { mode: 0o600 });
    for (const gateway of this.#listGateways("home")) gateway.url = await startTcpProxy(gateway.host);
    for (const gateway of this.gateways) {
      const { siteName, index, host } = gateway;
      const siblings = this.#listGateways(siteName);
      // The sites after "home" dial the earlier ones.
      const peers = [];
      for (const name of { away: ["home"], far: ["home", "away"] }[siteName] ?? [])
        peers.push(await Promise.all(this.#listGateways(name).map((peer) => startUdpProxy(context, peer.host))));
      writeFileSync(
        `${this.directory}/${siteName}-${index}.toml`,
        `peers = [${peers.map((addresses) => `{ addresses = ${JSON.stringify(addresses)} }`).join()}]
        cameras = [${siteName === "home" ? "{ index = 0, position = [0, 1.2, 2.5], orientation = [0, 0, 0, 1] }" : ""}]
        space = { deadline_ms = 2000, frames_per_second = 5 }
        time = { wall_clock_error_ms = 1 }
        [gateway]
        index = ${index}
        listen = "${host}:7400"
        credential = "space/credentials/${siteName}/gateway-${index}.pem"
        revocations = "space/revocations.crl"
        [site]
        name = "${siteName}"
        gateways = ${JSON.stringify(siblings.map((sibling) => `${sibling.host}:7400`))}
        uplink_mbps = 100
        downlink_mbps = 100
        starts_off_air = false
        [http]
        listen = "${host}:7480"
        site_urls = ${JSON.stringify(siblings.map(({ url }) => url))}
        token_file = "token"
        viewer_credential = "space/credentials/${siteName}/viewer-page.pem"`,
      );
      gateway.process = this.startViewcast(`gateway ${siteName}-${index}.toml`);
    }
    for (const name of ["home", "away", "far"]) await this.findActiveGateway(name);
    const credential = "space/credentials/home/camera-0.pem";
    this.startViewcast(
      `camera --figure --image-height 60 --layout home-0.toml ${this.formatGatewayOptions("home")} --credential ${credential}`,
    );
  }

  /** Returns the token of a link for a new viewer of "home". */
  issueToken(name: string, options: string): string {
    this.runCommand(`credential issue space viewer home/${name} ${options}`);
    const link = this.runCommand(`credential link space/credentials/home/viewer-${name}.pem http://localhost:7480`);
    return link.trim().split("#token=")[1] ?? "";
  }

  startViewcast(command: string): ChildProcess {
    return this.startProgram(resolve(EXECUTABLE), command);
  }

  formatGatewayOptions(siteName: string): string {
    return this.#listGateways(siteName)
      .map(({ host }) => `--gateway ${host}:7400`)
      .join(" ");
  }

  async findActiveGateway(siteName: string): Promise<Gateway> {
    let result: Gateway | undefined;
    await waitUntil(`${siteName} has an active gateway`, async () => {
      for (const gateway of this.#listGateways(siteName)) {
        const request = fetch(`${gateway.url}/healthz`, { headers: { Authorization: `Bearer ${SITE_TOKEN}` } });
        if ((await request.then((response) => response.text()).catch(() => "")) === "active\n") result = gateway;
      }
      return result !== undefined;
    });
    return result as Gateway;
  }

  #listGateways(siteName: string): Gateway[] {
    return this.gateways.filter((gateway) => gateway.siteName === siteName);
  }
}
