/** Takes "#token=TOKEN" out of the address bar, and keeps it for the pages of this tab. */
export function loadToken(): string | undefined {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname + location.search);
  }
  return sessionStorage.getItem("token") ?? undefined;
}

export function isGuestToken(token: string | undefined): boolean {
  return token?.startsWith("guest.") ?? false;
}

export function makeAuthorizationHeaders(token: string | undefined): Record<string, string> {
  return token ? { Authorization: `Bearer ${token}` } : {};
}
