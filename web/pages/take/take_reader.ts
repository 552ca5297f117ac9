// The page's end of take_worker.ts. One reader serves one file.
import type { TakeCalls } from "./take_worker.js";

// All readers share it, so that a file also opens after the gateway that served the page has gone down.
const worker = new Worker("take_worker.js", { type: "module" });
const workerError = new Promise<Error>((resolve) => {
  worker.onerror = () => resolve(new Error("The page's worker cannot be loaded. Reload the page."));
});

export class TakeReader {
  readonly #port: MessagePort;
  #isClosed = false;

  constructor() {
    const { port1, port2 } = new MessageChannel();
    worker.postMessage(null, [port2]);
    this.#port = port1;
  }

  call<Name extends keyof TakeCalls>(
    name: Name,
    argument: Parameters<TakeCalls[Name]>[0],
  ): Promise<Awaited<ReturnType<TakeCalls[Name]>>> {
    const { port1, port2 } = new MessageChannel();
    this.#port.postMessage([name, argument], [port2]);
    return new Promise((resolve, reject) => {
      if (name === "openFile") void workerError.then(reject);
      port1.onmessage = ({
        data,
      }: MessageEvent<{ result: Awaited<ReturnType<TakeCalls[Name]>> } | { error: string }>) => {
        port1.close();
        if (this.#isClosed) return;
        if ("error" in data) reject(new Error(data.error));
        else resolve(data.result);
      };
    });
  }

  /** Pending calls never settle. */
  close(): void {
    this.#isClosed = true;
    this.#port.close();
  }
}
