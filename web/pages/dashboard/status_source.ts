// Reads documents from the gateway that served the page, or from its siblings while it does not answer. An `air off`
// takes the same way.
import { isProxyFailure } from "../proxy_response.js";
import { makeAuthorizationHeaders } from "../token.js";

const REQUEST_TIMEOUT_MS = 3000;
const COMMAND_TIMEOUT_MS = 10_000;
/** Above the 2 s for which a gateway waits for confirmations. After it, an `off` goes to the next gateway too. */
const FAILOVER_TIMEOUT_MS = 3000;
const SOCKET_POLL_INTERVAL_MS = 50;
/** An `off` that reaches the gateway this soon after the click on an `on` is concurrent with it. */
const CONCURRENCY_WINDOW_MS = 100;

/** Only a gateway's answer has such a tag. A compressing proxy makes it weak. */
const AIR_ENTITY_TAG_PATTERN = /^(?:W\/)?("air-.*")$/;

export class TokenError extends Error {}

class NoAnswerError extends Error {}

/** Whether `stateLine`, such as "the site is on the air; camera 3 is off the air", shows the command at `path` in force. */
function statesCommand(stateLine: string, path: string): boolean {
  const [setting, cameraIndex] = path.split("/").slice(2);
  const [siteClause, ...cameraClauses] = stateLine.split("; ");
  const hasSiteSetting = siteClause === `the site is ${setting} the air`;
  if (cameraIndex === undefined) return hasSiteSetting && cameraClauses.length === 0;
  const cameraClause = cameraClauses.find((clause) => clause.startsWith(`camera ${cameraIndex} `));
  return cameraClause ? cameraClause.endsWith(` is ${setting} the air`) : hasSiteSetting;
}

interface AirResponse {
  response: Response;
  entityTag: string;
}

/** Rejects unless `response` of `url` is a gateway's, and reports success. */
async function checkAirResponse(url: string, response: Response): Promise<AirResponse> {
  if (response.type === "opaqueredirect") throw new Error("a proxy redirected the request. Reload the page to sign in");
  if (!response.ok) throw new Error((await response.text()).trim().split("\n")[0]);
  const entityTag = AIR_ENTITY_TAG_PATTERN.exec(response.headers.get("ETag") ?? "")?.[1];
  if (!entityTag) throw new Error(`the answer of ${url} is not that of a gateway`);
  return { response, entityTag };
}

export class StatusSource {
  siteUrls: string[] = [];
  #workingUrl = location.origin;

  constructor(private readonly token: string | undefined) {}

  async readDocument<T>(path: string): Promise<T> {
    let firstError: unknown;
    for (const url of new Set([this.#workingUrl, location.origin, ...this.siteUrls])) {
      try {
        const text = await (url === location.origin ? this.#fetchText(path) : this.#receiveText(url, path));
        this.#workingUrl = url;
        return JSON.parse(text) as T;
      } catch (error) {
        if (error instanceof TokenError) throw error;
        firstError ??= error;
      }
    }
    this.#workingUrl = location.origin;
    throw firstError;
  }

  /** Rejects unless the command is confirmed. Only the gateway that served the page takes an `on`. */
  async sendCommand(path: string): Promise<void> {
    const { response } = path.startsWith("api/air/on")
      ? await this.#sendAirRequest("PUT", path, { "If-Match": await this.#fetchEntityTag() })
      : await this.#sendOffCommand(path);
    const [stateLine = ""] = (await response.text()).split("\n");
    if (!statesCommand(stateLine, path)) throw new Error(`the gateway reports "${stateLine}"`);
  }

  /** However late an `on` with the returned tag arrives, it cannot end an `off` that was given after this call began. */
  async #fetchEntityTag(): Promise<string> {
    const startTimeMs = performance.now();
    const { response, entityTag } = await this.#sendAirRequest("GET", "api/air", {});
    const elapsedMs = performance.now() - startTimeMs;
    if (elapsedMs > Math.max(CONCURRENCY_WINDOW_MS, Number(response.headers.get("Last-Off-Age-Ms") ?? Infinity))) {
      throw new Error("not applied: an `air off` came while this command waited for the gateway");
    }
    return entityTag;
  }

  async #sendOffCommand(path: string): Promise<AirResponse> {
    const urls = [...new Set([this.#workingUrl, location.origin, ...this.siteUrls])];
    let firstError: unknown;
    for (const url of urls) {
      const timeoutMs = url === urls.at(-1) ? COMMAND_TIMEOUT_MS : FAILOVER_TIMEOUT_MS;
      try {
        return await (url === location.origin
          ? this.#sendAirRequest("PUT", path, {}, timeoutMs)
          : this.#sendOffCommandToSibling(url, path, timeoutMs));
      } catch (error) {
        if (!(error instanceof NoAnswerError)) throw error;
        firstError ??= error;
      }
    }
    throw firstError;
  }

  async #sendOffCommandToSibling(url: string, path: string, timeoutMs: number): Promise<AirResponse> {
    const text = await this.#receiveText(url, path, timeoutMs).catch(() => {
      throw new NoAnswerError(`${url} does not answer, and the command may still act later`);
    });
    const { status, entity_tag, body } = JSON.parse(text) as { status: number; entity_tag: string; body: string };
    return checkAirResponse(url, new Response(body, { status, headers: { ETag: entity_tag } }));
  }

  async #sendAirRequest(
    method: string,
    path: string,
    headers: Record<string, string>,
    timeoutMs = COMMAND_TIMEOUT_MS,
  ): Promise<AirResponse> {
    const response = await fetch(path, {
      method,
      headers: { ...makeAuthorizationHeaders(this.token), ...headers },
      cache: "no-store",
      redirect: "manual",
      signal: AbortSignal.timeout(timeoutMs),
    }).catch(() => undefined);
    if (!response || isProxyFailure(response)) {
      const warning = path.startsWith("api/air/off") ? ", and the command may still act later" : "";
      const advice = this.#workingUrl === location.origin ? "" : `. Use ${this.#workingUrl}/dashboard`;
      throw new NoAnswerError(`${location.origin} does not answer${warning}${advice}`);
    }
    return checkAirResponse(location.origin, response);
  }

  async #fetchText(path: string): Promise<string> {
    const rejection = new TokenError(this.token ? "The gateway rejected the token" : "The gateway needs a token");
    if (!/^[\w.-]*$/.test(this.token ?? "")) throw rejection;
    const response = await fetch(path, {
      headers: makeAuthorizationHeaders(this.token),
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.status === 401) throw rejection;
    if (response.status === 403) throw new TokenError(`No access: ${(await response.text()).trim()}`);
    if (!response.ok) throw new Error((await response.text()).trim());
    return response.text();
  }

  #receiveText(url: string, path: string, timeoutMs = REQUEST_TIMEOUT_MS): Promise<string> {
    const protocols = ["viewcast", ...(this.token ? [`bearer.${this.token}`] : [])];
    const socket = new WebSocket(`${url.replace(/^http/, "ws")}/${path}`, protocols);
    // A gateway looks for the result of a command at each message.
    const pollTimer = setInterval(
      () => socket.readyState === WebSocket.OPEN && socket.send(new Uint8Array(1)),
      SOCKET_POLL_INTERVAL_MS,
    );
    return new Promise<string>((resolve, reject) => {
      const rejectRequest = () => reject(new Error(`no response from ${url}`));
      socket.onmessage = (event: MessageEvent<Blob>) => resolve(event.data.text());
      socket.onclose = rejectRequest;
      setTimeout(rejectRequest, timeoutMs);
    }).finally(() => {
      clearInterval(pollTimer);
      socket.close();
    });
  }
}
