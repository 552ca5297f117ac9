// Remembers the site's gateways or the show's edges, so that a page loaded from the cache reaches another one when its
// own is down. The list counts only for the token with which it was learned, because a removed machine must not be sent
// the token that replaced its own.
import { readStoredText, storeText } from "../storage.js";
import { loadToken } from "../token.js";

// A proxy may serve several studios under path prefixes of one origin.
const PAGE_URL = new URL(".", location.href);
const STORAGE_KEY = `viewer-gateways${PAGE_URL.pathname.slice(0, -1)}`;

let savedText = "";

// FNV-1a. Its 32 bits tell tokens apart and reveal none. SubtleCrypto is absent on pages without TLS.
function hashToken(): number {
  const bytes = new TextEncoder().encode(loadToken());
  return bytes.reduce((hash, byte) => Math.imul(hash ^ byte, 0x01000193), 0x811c9dc5);
}

/** The page's own server is first. */
export function listServerUrls(): string[] {
  const stored = JSON.parse(readStoredText("localStorage", STORAGE_KEY) ?? "{}") as {
    tokenHash?: number;
    urls: string[];
  };
  return [PAGE_URL.href, ...(stored.tokenHash === hashToken() ? stored.urls : [])];
}

export function saveServerUrls(urls: string[]): void {
  const text = JSON.stringify({ tokenHash: hashToken(), urls });
  if (text !== savedText) storeText("localStorage", STORAGE_KEY, (savedText = text));
}
