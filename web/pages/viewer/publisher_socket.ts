// One WebSocket on which the page publishes at one gateway, and the page's estimate of that gateway's clock.
// publisher_socket.h of the gateway describes the messages.

export interface PublisherResponse {
  id: number;
  time_us: number;
  outcome: "accepted" | "not_serving" | "refused";
  error: string;
  is_off_air: boolean;
}

// Of two quartz clocks.
const MAX_CLOCK_SKEW = 200e-6;
// Some browsers round performance.now() to this.
const CLOCK_RESOLUTION_MS = 1;

function encodeVarint(value: number): number[] {
  return value < 128 ? [value] : [128 + (value % 128), ...encodeVarint(Math.floor(value / 128))];
}

function encodeMicroseconds(timeMs: number): number[] {
  const timeUs = Math.round(timeMs * 1000);
  return encodeVarint(timeUs < 0 ? -2 * timeUs - 1 : 2 * timeUs);
}

function encodeBytes(bytes: Uint8Array): number[] {
  return [...encodeVarint(bytes.length), ...bytes];
}

export class PublisherSocket {
  readonly #socket: WebSocket;
  readonly #requests = new Map<number, { sendTimeMs: number; resolve: (response?: PublisherResponse) => void }>();
  #lastRequestId = 0;
  /** The gateway's clock less the page's was within these bounds at `timeMs`. */
  #offset: { minimumMs: number; maximumMs: number; timeMs: number } | undefined;

  constructor(gatewayUrl: string, token: string | undefined, onOpen: () => void) {
    const protocols = token ? ["viewcast", `bearer.${token}`] : ["viewcast"];
    this.#socket = new WebSocket(`${gatewayUrl.replace(/^http/, "ws")}/api/publisher`, protocols);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = onOpen;
    this.#socket.onclose = () => this.close();
    this.#socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) =>
      this.#receiveResponse(JSON.parse(new TextDecoder().decode(data)) as PublisherResponse);
  }

  isClosed(): boolean {
    return this.#socket.readyState >= WebSocket.CLOSING;
  }

  /** Without a message, it opens the track. Returns undefined if the socket is not ready, or closes first. */
  sendRequest(
    trackName: string,
    message?: { payload: Uint8Array; captureTimeMs: number },
  ): Promise<PublisherResponse | undefined> {
    const sendTimeMs = performance.now();
    const offset = this.#getOffset(sendTimeMs);
    if (this.#socket.readyState !== WebSocket.OPEN || (message && !offset)) return Promise.resolve(undefined);
    const id = ++this.#lastRequestId;
    const messageFields =
      message && offset
        ? [
            ...encodeMicroseconds(message.captureTimeMs + (offset.minimumMs + offset.maximumMs) / 2),
            ...encodeMicroseconds((offset.maximumMs - offset.minimumMs) / 2),
            1,
            ...encodeBytes(message.payload),
          ]
        : [];
    this.#socket.send(
      new Uint8Array([...encodeVarint(id), ...encodeBytes(new TextEncoder().encode(trackName)), ...messageFields]),
    );
    return new Promise((resolve) => this.#requests.set(id, { sendTimeMs, resolve }));
  }

  close(): void {
    this.#socket.close();
    for (const { resolve } of this.#requests.values()) resolve();
    this.#requests.clear();
  }

  #getOffset(timeMs: number): { minimumMs: number; maximumMs: number } | undefined {
    if (!this.#offset) return undefined;
    const driftMs = (timeMs - this.#offset.timeMs) * MAX_CLOCK_SKEW;
    return { minimumMs: this.#offset.minimumMs - driftMs, maximumMs: this.#offset.maximumMs + driftMs };
  }

  // The gateway read its clock between the request and the response.
  #receiveResponse(response: PublisherResponse): void {
    const request = this.#requests.get(response.id);
    if (!request) return;
    this.#requests.delete(response.id);
    const timeMs = performance.now();
    let minimumMs = response.time_us / 1000 - timeMs - CLOCK_RESOLUTION_MS;
    let maximumMs = response.time_us / 1000 - request.sendTimeMs + CLOCK_RESOLUTION_MS;
    // The intervals are disjoint after a suspension of either machine.
    const previous = this.#getOffset(timeMs);
    if (previous && previous.minimumMs <= maximumMs && minimumMs <= previous.maximumMs) {
      minimumMs = Math.max(minimumMs, previous.minimumMs);
      maximumMs = Math.min(maximumMs, previous.maximumMs);
    }
    this.#offset = { minimumMs, maximumMs, timeMs };
    request.resolve(response);
  }
}
