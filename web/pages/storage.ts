// Web storage for pages that must also work without it. A browser that blocks site data throws on every access, and a
// full storage throws on a write.

type StorageName = "localStorage" | "sessionStorage";

export function readStoredText(storageName: StorageName, key: string): string | undefined {
  try {
    return globalThis[storageName].getItem(key) ?? undefined;
  } catch {
    return undefined;
  }
}

/** Returns whether the browser has stored `text`. */
export function storeText(storageName: StorageName, key: string, text: string): boolean {
  try {
    globalThis[storageName].setItem(key, text);
    return true;
  } catch {
    return false;
  }
}
