// Keeps a copy of the viewer page, so that it reloads while the gateway that served it is down. The gateway is asked
// first, so an upgraded page takes effect at the next load.

// The DOM library lacks the types of a service worker.
interface ServiceWorkerEvent extends Event {
  request: Request;
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

const CACHE_NAME = "viewer";
// Relative to this script, because a proxy may serve the page under a path prefix.
const PAGE_PATHS = [
  ".",
  "style.css",
  "viewer.css",
  "loader.js",
  "viewer.js",
  "viewer_worker.js",
  "decode_worker.js",
  "voice_worker.js",
  "viewcast.js",
].map((path) => new URL(path, location.href).pathname);
const FETCH_TIMEOUT_MS = 2000;
// After a failure the page's other files come from the cache too, instead of each waiting for its own timeout.
const FAILURE_BACKOFF_MS = 5000;

let failureTimeMs = -Infinity;

async function fetchPageFile(request: Request, path: string): Promise<Response> {
  const cache = await caches.open(CACHE_NAME);
  const cached = await cache.match(path);
  if (cached && performance.now() < failureTimeMs + FAILURE_BACKOFF_MS) return cached;
  const download = fetch(request).then(async (response) => {
    if (response.status >= 500 || response.status === 429) return cached ?? response;
    // A redirect or a refusal may be a proxy's sign-in page, which the user must see.
    if (response.ok && !response.redirected) await cache.put(path, response.clone());
    return response;
  });
  if (!cached) return download;
  const timeout = new Promise<never>((_, reject) => setTimeout(reject, FETCH_TIMEOUT_MS));
  return Promise.race([download, timeout]).catch(() => {
    failureTimeMs = performance.now();
    return cached;
  });
}

addEventListener("install", (event) =>
  (event as ServiceWorkerEvent).waitUntil(caches.open(CACHE_NAME).then((cache) => cache.addAll(PAGE_PATHS))),
);

addEventListener("fetch", (event) => {
  const { request } = event as ServiceWorkerEvent;
  const { pathname } = new URL(request.url);
  if (request.method === "GET" && PAGE_PATHS.includes(pathname))
    (event as ServiceWorkerEvent).respondWith(fetchPageFile(request, pathname));
});

export {};
