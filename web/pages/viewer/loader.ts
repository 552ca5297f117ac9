// Loads the viewer's script, and says why if that fails. It is a classic script, because a gateway that does not accept
// the page's origin refuses every module.
import { showNotice } from "../dom.js";

const MIN_RETRY_DELAY_MS = 3000;

async function describeFailure(): Promise<string> {
  const response = await fetch("viewer.js", { method: "HEAD" }).catch(() => undefined);
  if (!response) return "The download was interrupted.";
  if (!response.ok) return `The server answers with status ${response.status}.`;
  return `The download was interrupted, or the gateway's http.allowed_origins lacks ${location.origin}.`;
}

async function retryLater(): Promise<void> {
  showNotice(`The viewer cannot be loaded. ${await describeFailure()} Trying again.`);
  // The random part spreads out an audience that failed together.
  setTimeout(() => location.reload(), MIN_RETRY_DELAY_MS * (1 + Math.random()));
}

document.head.append(
  Object.assign(document.createElement("script"), { type: "module", src: "viewer.js", onerror: retryLater }),
);
