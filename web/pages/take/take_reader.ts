// The page's end of take_worker.ts. One reader serves one file.
import type { TakeCalls } from "./take_worker.js";

export class TakeReader {
  readonly #worker = new Worker("take_worker.js", { type: "module" });

  call<Name extends keyof TakeCalls>(
    name: Name,
    argument: Parameters<TakeCalls[Name]>[0],
  ): Promise<Awaited<ReturnType<TakeCalls[Name]>>> {
    const { port1, port2 } = new MessageChannel();
    this.#worker.postMessage([name, argument], [port2]);
    return new Promise((resolve, reject) => {
      this.#worker.onerror = () => reject(new Error("The page's worker cannot be loaded. Reload the page."));
      port1.onmessage = ({
        data,
      }: MessageEvent<{ result: Awaited<ReturnType<TakeCalls[Name]>> } | { error: string }>) => {
        port1.close();
        if ("error" in data) reject(new Error(data.error));
        else resolve(data.result);
      };
    });
  }

  /** Pending calls never settle. */
  close(): void {
    this.#worker.terminate();
  }
}
