import { parseLinkToken } from "./link_token.js";
import { readStoredText, storeText } from "./storage.js";

let pageToken: { value: string | undefined } | undefined;

// Without storage, the token stays in the address, so that a reload finds it.
function readToken(): string | undefined {
  const token = parseLinkToken(location.hash.slice(1));
  if (token !== undefined && storeText("sessionStorage", "token", token))
    history.replaceState(null, "", location.pathname + location.search);
  return token ?? readStoredText("sessionStorage", "token");
}

/**
 * Takes "#token=TOKEN" out of the address bar, and keeps it for the pages of this tab. A later token needs a reload,
 * because the servers that this page knows may have been removed since it got its own.
 */
export function loadToken(): string | undefined {
  return (pageToken ??= { value: readToken() }).value;
}

/** Lets a wall display's saved address work in a new tab, and after a restart. Other pages never read this copy. */
export function keepTokenOnDevice(): void {
  const key = `wall-token ${location.pathname}`;
  const token = loadToken() ?? readStoredText("localStorage", key);
  if (token === undefined) return;
  pageToken = { value: token };
  storeText("localStorage", key, token);
  storeText("sessionStorage", "token", token);
}

export function isGuestToken(token: string | undefined): boolean {
  return token?.startsWith("guest.") ?? false;
}

function decodeBase64Url(text: string): string {
  return atob(text.replaceAll("-", "+").replaceAll("_", "/"));
}

// A guest's token is a private key of 32 bytes and a DER certificate.
function readCertificate(token: string | undefined): string {
  return decodeBase64Url(/^guest\.((?:[\w-]{4})+)$/.exec(token ?? "")?.[1] ?? "").slice(32);
}

/** Unverified, and undefined unless `token` is a spectator's ticket. */
export function readTicketClaims(token: string | undefined): { exp?: unknown; sites?: unknown } | undefined {
  try {
    return JSON.parse(decodeBase64Url(/^[\w-]+\.([\w-]+)\./.exec(token ?? "")?.[1] ?? "")) as object;
  } catch {
    return undefined;
  }
}

/** It selects only which controls the page shows. The gateway verifies the token. */
export function isDirectorToken(token: string | undefined): boolean {
  return readCertificate(token).includes("+director");
}

/** Of a ticket or a guest's token, whose certificate has it as its second time. */
export function readTokenExpiry(token: string | undefined): Date | undefined {
  const expirySeconds = readTicketClaims(token)?.exp;
  if (typeof expirySeconds === "number") return new Date(1000 * expirySeconds);
  const certificate = readCertificate(token);
  const digits = /\d{12}Z..(\d{12}|\d{14})Z/s.exec(certificate)?.[1]?.padStart(14, "20");
  return digits ? new Date(digits.replace(/(....)(..)(..)(..)(..)(..)/, "$1-$2-$3T$4:$5:$6Z")) : undefined;
}

export function makeAuthorizationHeaders(token: string | undefined): Record<string, string> {
  return token ? { Authorization: `Bearer ${token}` } : {};
}
