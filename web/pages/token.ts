let pageToken: { value: string | undefined } | undefined;

function readToken(): string | undefined {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname + location.search);
  }
  return sessionStorage.getItem("token") ?? undefined;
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
  const token = loadToken() ?? localStorage.getItem(key);
  if (token === null) return;
  pageToken = { value: token };
  localStorage.setItem(key, token);
  sessionStorage.setItem("token", token);
}

export function isGuestToken(token: string | undefined): boolean {
  return token?.startsWith("guest.") ?? false;
}

// A guest's token is a private key of 32 bytes and a DER certificate.
function readCertificate(token: string | undefined): string {
  const text = /^guest\.((?:[\w-]{4})+)$/.exec(token ?? "")?.[1] ?? "";
  return atob(text.replaceAll("-", "+").replaceAll("_", "/")).slice(32);
}

/** It selects only which controls the page shows. The gateway verifies the token. */
export function isDirectorToken(token: string | undefined): boolean {
  return readCertificate(token).includes("+director");
}

/** The certificate's second time is the expiry. */
export function readGuestExpiry(token: string | undefined): Date | undefined {
  const certificate = readCertificate(token);
  const digits = /\d{12}Z..(\d{12}|\d{14})Z/s.exec(certificate)?.[1]?.padStart(14, "20");
  return digits ? new Date(digits.replace(/(....)(..)(..)(..)(..)(..)/, "$1-$2-$3T$4:$5:$6Z")) : undefined;
}

export function makeAuthorizationHeaders(token: string | undefined): Record<string, string> {
  return token ? { Authorization: `Bearer ${token}` } : {};
}
