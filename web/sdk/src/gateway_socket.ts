// The WebSockets that the core opens to gateways and edges. Retries, timeouts and the choice of servers are the core's.
import type { CoreHost } from "./core.js";

const MAX_UINT32 = 2 ** 32 - 1;

export interface SocketListener {
  onOpen(socketId: number): void;
  onMessage(socketId: number, message: Uint8Array): void;
  onClose(socketId: number): void;
}

export class GatewaySockets implements CoreHost {
  readonly #sockets = new Map<number, WebSocket>();
  // With these, an edge gives a ticket to the viewer that was opened last. Date.now() also counts a suspension.
  readonly #viewerId = 1 + Math.floor(Math.random() * MAX_UINT32);
  readonly #openTimeMs = Date.now();

  constructor(
    private readonly token: string | undefined,
    private readonly listener: SocketListener,
  ) {}

  openSocket(socketId: number, url: string): void {
    const protocols = this.token ? ["viewcast", `bearer.${this.token}`] : ["viewcast"];
    const ageMs = Math.min(Math.max(Date.now() - this.#openTimeMs, 0), MAX_UINT32);
    let socket: WebSocket;
    try {
      socket = new WebSocket(
        `${url.replace(/^http/, "ws")}/api/viewer?viewer=${this.#viewerId}&age_ms=${ageMs}`,
        protocols,
      );
    } catch {
      // A server may list a URL that this page must not use, such as one without TLS.
      queueMicrotask(() => this.listener.onClose(socketId));
      return;
    }
    this.#sockets.set(socketId, socket);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => this.listener.onOpen(socketId);
    socket.onclose = () => this.listener.onClose(socketId);
    socket.onmessage = (event: MessageEvent<ArrayBuffer>) =>
      this.listener.onMessage(socketId, new Uint8Array(event.data));
  }

  sendMessage(socketId: number, message: Uint8Array<ArrayBuffer>): void {
    const socket = this.#sockets.get(socketId);
    if (socket?.readyState === WebSocket.OPEN) socket.send(message);
  }

  /** Drops the connection with the messages that wait in it. */
  closeSocket(socketId: number): void {
    const socket = this.#sockets.get(socketId);
    if (socket === undefined) return;
    this.#sockets.delete(socketId);
    socket.onopen = socket.onmessage = socket.onclose = null;
    socket.close();
  }

  closeAll(): void {
    for (const socketId of this.#sockets.keys()) this.closeSocket(socketId);
  }
}
