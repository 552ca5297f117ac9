// Finds out why the page is not connected. A failed WebSocket does not give the status of its handshake, so this makes
// the same request without the upgrade.
import { isProxyFailure } from "../proxy_response.js";
import { loadToken, makeAuthorizationHeaders, readTokenExpiry } from "../token.js";

export const ACCESS_CHECK_INTERVAL_MS = 2000;
const EXPIRY_WARNING_MS = 10 * 60_000;
// These refuse a valid token for the time being.
const TEMPORARY_STATUSES = [429, 503];
const UTC_TIME_PATTERN = /\d{4}-\d\d-\d\dT[\d:]{8}Z/g;

export type Access = { state: "accepted" | "unreachable" } | { state: "rejected"; text: string };

// In this device's time zone.
function describeExpiredLink(expiry: Date): string {
  return `No access: this link expired at ${expiry.toLocaleString()}. Ask the studio for a new one.`;
}

/** This device's clock decides only while no gateway serves the page. */
export function describeExpiry(isConnected: boolean): string | undefined {
  const expiry = readTokenExpiry(loadToken());
  if (!expiry || !(expiry.getTime() - Date.now() <= EXPIRY_WARNING_MS)) return undefined;
  if (!isConnected) return expiry.getTime() <= Date.now() ? describeExpiredLink(expiry) : undefined;
  return `This link expires at ${expiry.toLocaleTimeString()}. Ask the studio for a new one.`;
}

async function describeRejection(response: Response): Promise<string> {
  const [token, text] = [loadToken(), (await response.text()).trim()];
  const expiry = readTokenExpiry(token);
  const isProxy = response.headers.get("Content-Type")?.includes("html");
  const cause = isProxy ? `a proxy answers with status ${response.status}` : text;
  // A full server spaces the attempts, so the answer may be half a minute old.
  if (TEMPORARY_STATUSES.includes(response.status))
    return `Waiting to enter. The last answer was: ${cause}. This page keeps trying.`;
  if (isProxy) return `No access: ${cause}. Reload the page.`;
  if (response.status === 401 && !token)
    return 'No access: open the whole link, which ends in "#token=" and the token.';
  if (expiry && text.includes("expired")) return describeExpiredLink(expiry);
  return `No access: ${text.replace(UTC_TIME_PATTERN, (time) => new Date(time).toLocaleString())}`;
}

export async function checkAccess(): Promise<Access> {
  try {
    const response = await fetch("api/viewer", {
      headers: makeAuthorizationHeaders(loadToken()),
      redirect: "manual",
      signal: AbortSignal.timeout(ACCESS_CHECK_INTERVAL_MS),
    });
    if (response.type === "opaqueredirect")
      return { state: "rejected", text: "No access: a proxy asks you to sign in. Reload the page." };
    if ([401, 403, ...TEMPORARY_STATUSES].includes(response.status))
      return { state: "rejected", text: await describeRejection(response) };
    return { state: isProxyFailure(response) ? "unreachable" : "accepted" };
  } catch {
    return { state: "unreachable" };
  }
}
