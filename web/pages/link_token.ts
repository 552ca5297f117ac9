// Extracts the token from a link as mail and chat programs deliver it.

// Line breaks with their quotation marks or quoted-printable's "=", invisible characters, and Markdown's escapes.
const INSERTED_TEXT = /=?[\r\n][\s>]*|[\s\p{Cf}\\]/gu;
// A ticket ends with an ES256 signature of 86 characters, and a guest's token has one full stop. The manual's site
// tokens are hexadecimal; any other may end with a full stop of its own.
const TOKEN_PATTERN = /eyJ[\w-]+\.[\w-]+\.[\w-]{86}|guest\.[\w-]+|^[\da-f]{32,}(?=\.+(?![\w.-]))|[\w.-]+/;

/**
 * `fragment` is the part of the address after "#". The result has only characters that a header and a WebSocket's
 * protocol may have. The server rejects a token that has lost characters.
 */
export function parseLinkToken(fragment: string): string | undefined {
  // A second round of percent-encoding comes from a program that wraps links.
  const parameters = new URLSearchParams(fragment.replace(/%25(?=[\da-f]{2})/gi, "%").replace(/%3D/i, "="));
  const text = parameters.get("token")?.replace(INSERTED_TEXT, "");
  return text === undefined ? undefined : (TOKEN_PATTERN.exec(text)?.[0] ?? "");
}
