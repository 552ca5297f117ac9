// Element construction for both pages. A string child always becomes a text node, never markup.

export type Child = Node | string;
type Attributes = Record<string, string | number>;

function fillElement<T extends Element>(element: T, attributes: Attributes, children: Child[]): T {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

export function createElement(tag: string, attributes: Attributes = {}, ...children: Child[]): HTMLElement {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag: string, attributes: Attributes = {}, ...children: Child[]): SVGElement {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function getElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`the page has no element with id "${id}"`);
  return element;
}

export function createStatistic(label: string, value: string, className = ""): HTMLElement {
  return createElement(
    "div",
    { class: `statistic ${className}` },
    createElement("b", {}, value),
    createElement("span", {}, label),
  );
}

/** Shows `message` in the page's banner, or hides the banner. */
export function setNotice(message: string | undefined): void {
  getElement("notice").hidden = message === undefined;
  getElement("notice").textContent = message ?? "";
}

export function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Takes "#token=TOKEN" out of the address bar, and keeps it for the pages of this tab. */
export function loadToken(): string | undefined {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname + location.search);
  }
  return sessionStorage.getItem("token") ?? undefined;
}
