// A guest opens her link through the reverse proxies of docs/proxies.md, with TLS. Every address is loopback.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect, createServer, type AddressInfo } from "node:net";
import { test } from "node:test";
import { launchBrowser, SOURCE_DIRECTORY, waitUntil } from "./harness.js";
import { LocalSite } from "./local_site.js";

const CAMERA_TABLE = `cameras = [{ index = 0, relative_to = "stage", position = [0, 1, 3], orientation = [0, 0, 0, 1] }]`;
const CADDY_OPTIONS = "{\nadmin off\nauto_https off\ndefault_bind 127.0.0.1\nservers {\nprotocols h1 h2\n}\n}\n";
const NGINX_PATHS = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((name) => `${name}_temp_path ${name};`);

async function findFreePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

function isListening(port: number): Promise<boolean> {
  const socket = connect(port, "127.0.0.1");
  return once(socket, "connect")
    .then(
      () => true,
      () => false,
    )
    .finally(() => socket.destroy());
}

/** Starts the manual's configuration of `language`, after `editExample`. Returns the proxy's port. */
async function startProxy(
  site: LocalSite,
  gatewayUrl: string,
  language: "nginx" | "caddyfile",
  editExample = (text: string) => text,
): Promise<number> {
  const port = await findFreePort();
  const manual = readFileSync(`${SOURCE_DIRECTORY}/docs/proxies.md`, "utf8");
  const text = editExample(manual.split(`\`\`\`${language}\n`)[1]?.split("```")[0] ?? "")
    .replace("listen 8443", "listen 127.0.0.1:8443")
    .replace(/8443|7480/g, (text) => (text === "8443" ? String(port) : new URL(gatewayUrl).port))
    .replaceAll("studio.example.org", "localhost")
    .replaceAll("/etc/ssl", site.directory);
  if (language === "nginx") {
    const options = "daemon off; master_process off; pid pid; events {}";
    writeFileSync(
      `${site.directory}/nginx.conf`,
      `${options} http { access_log off; ${NGINX_PATHS.join(" ")} ${text} }`,
    );
    site.startProgram("/usr/sbin/nginx", `-e stderr -p ${site.directory} -c nginx.conf`);
  } else {
    writeFileSync(`${site.directory}/Caddyfile`, CADDY_OPTIONS + text);
    site.startProgram("caddy", "run");
  }
  await waitUntil("the proxy listens", () => isListening(port));
  return port;
}

void test("a guest sees the dancer behind Caddy, and behind nginx with a path prefix and a sign-in page", async (context) => {
  const site = new LocalSite(context);
  const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -out studio.crt -keyout studio.key";
  execFileSync("openssl", request.split(" "), { cwd: site.directory, stdio: "ignore" });
  const gatewayUrl = await site.startGateway((text) => text + CAMERA_TABLE);
  site.startFigureCamera();
  site.runCommand("credential issue space viewer home/critic --sites home --expires 1h");
  const link = site.runCommand(`credential link space/credentials/home/viewer-critic.pem ${gatewayUrl}`).trim();
  const signInCondition = "if (-f /etc/ssl/session-expired) { return 302 https://127.0.0.1:8443/sign-in; }";
  const caddyPort = await startProxy(site, gatewayUrl, "caddyfile");
  const nginxPort = await startProxy(site, gatewayUrl, "nginx", (text) =>
    text
      .replace("location / {", `location /sign-in { return 200 "Sign in"; } location /studio/ { ${signInCondition}`)
      .replace("7480;", "7480/;"),
  );

  const browser = await launchBrowser({}, ["--ignore-certificate-errors"]);
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 480, height: 320 }, ignoreHTTPSErrors: true });
  for (const url of [`https://localhost:${caddyPort}/`, `https://localhost:${nginxPort}/studio/`]) {
    await page.goto(`${url}?stage=home${new URL(link).hash}`);
    await page.getByLabel("Stages in view: home", { exact: true }).waitFor();
  }
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
  writeFileSync(`${site.directory}/session-expired`, "");
  await page.reload();
  await page.getByText("Sign in", { exact: true }).waitFor();
});
