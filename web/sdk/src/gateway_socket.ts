// Keeps a WebSocket to one gateway, and opens a new one whenever it closes or stays silent.

// A connected gateway sends a heartbeat every 50 ms; a machine that lost power closes nothing.
const SILENCE_TIMEOUT_MS = 3000;
// After repeated failures, Chromium delays a new WebSocket by up to 5 s.
const FIRST_MESSAGE_TIMEOUT_MS = 8000;
// Firefox opens one WebSocket to a host at a time. The attempt that waits behind a frozen gateway's must outlast it.
const TIMEOUT_STAGGER_MS = 1000;
// So the first attempt is shorter if another gateway has the same host.
const SHARED_HOST_TIMEOUT_MS = 1500;
const MIN_RETRY_DELAY_MS = 200;
const MAX_RETRY_DELAY_MS = 2000;

export interface SocketListener {
  onOpen(socket: GatewaySocket): void;
  /** Returns an error message if the connection must be closed. */
  onMessage(socket: GatewaySocket, message: Uint8Array): string | undefined;
  onClose(socket: GatewaySocket): void;
}

let lastSocketId = 0;

export class GatewaySocket {
  /** Identifies the current connection. */
  id = 0;
  /** Known from the gateway's hello until the connection closes. */
  gatewayIndex: number | undefined;
  lastError = "no response";
  #webSocket: WebSocket | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #hasReceived = false;
  #retryDelayMs = MIN_RETRY_DELAY_MS;

  constructor(
    readonly url: string,
    private readonly token: string | undefined,
    private readonly listener: SocketListener,
    private readonly socketIndex: number,
    hasSharedHost: boolean,
  ) {
    this.#openConnection(hasSharedHost ? SHARED_HOST_TIMEOUT_MS : FIRST_MESSAGE_TIMEOUT_MS);
  }

  sendMessage(message: Uint8Array<ArrayBuffer>): void {
    if (this.#webSocket?.readyState === WebSocket.OPEN) this.#webSocket.send(message);
  }

  /** Drops the connection with the messages that wait in it, and opens a new one. */
  reconnect(cause: string): void {
    this.#retryConnection(cause);
  }

  close(): void {
    clearTimeout(this.#timer);
    this.gatewayIndex = undefined;
    if (this.#webSocket === undefined) return;
    this.#webSocket.onopen = this.#webSocket.onmessage = this.#webSocket.onclose = null;
    this.#webSocket.close();
    this.#webSocket = undefined;
  }

  #openConnection(timeoutMs = FIRST_MESSAGE_TIMEOUT_MS): void {
    const protocols = this.token ? ["viewcast", `bearer.${this.token}`] : ["viewcast"];
    const webSocket = new WebSocket(`${this.url.replace(/^http/, "ws")}/api/viewer`, protocols);
    this.#webSocket = webSocket;
    this.id = ++lastSocketId;
    webSocket.binaryType = "arraybuffer";
    webSocket.onopen = () => this.listener.onOpen(this);
    webSocket.onclose = () => this.#retryConnection("the connection was refused or closed");
    webSocket.onmessage = (event: MessageEvent<ArrayBuffer>) => {
      this.#hasReceived = true;
      const error = this.listener.onMessage(this, new Uint8Array(event.data));
      if (error === undefined) this.#retryDelayMs = MIN_RETRY_DELAY_MS;
      else this.#retryConnection(error);
    };
    this.#checkSilenceLater(timeoutMs + this.socketIndex * TIMEOUT_STAGGER_MS);
  }

  #checkSilenceLater(timeoutMs = SILENCE_TIMEOUT_MS): void {
    this.#hasReceived = false;
    this.#timer = setTimeout(() => {
      if (this.#hasReceived) this.#checkSilenceLater();
      else this.#retryConnection(`no message for ${timeoutMs} ms`);
    }, timeoutMs);
  }

  #retryConnection(error: string): void {
    this.lastError = error;
    this.close();
    this.#timer = setTimeout(() => this.#openConnection(), this.#retryDelayMs);
    this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, MAX_RETRY_DELAY_MS);
    this.listener.onClose(this);
  }
}
