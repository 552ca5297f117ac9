// The page's settings are in the query of its address, so that a reload or a link shows the same view.

export function getParameter(name: string): string | undefined {
  return new URLSearchParams(location.search).get(name) ?? undefined;
}

export function listParameter(name: string): string[] {
  return getParameter(name)?.split(",") ?? [];
}

/** An undefined value removes its parameter. */
export function formatAddress(changes: Record<string, string | undefined>): string {
  const url = new URL(location.href);
  for (const [name, value] of Object.entries(changes)) {
    if (value === undefined) url.searchParams.delete(name);
    else url.searchParams.set(name, value);
  }
  return url.href.replaceAll("%2C", ",");
}

export function setParameters(changes: Record<string, string | undefined>): void {
  const address = formatAddress(changes);
  if (address !== location.href) history.replaceState(null, "", address);
}
