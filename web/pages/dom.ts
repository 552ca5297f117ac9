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

/** Assigns only a different text, because a screen reader announces every assignment. */
export function setText(element: HTMLElement, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}

export function showNotice(message: string): void {
  getElement("notice").hidden = false;
  setText(getElement("notice"), message);
}

export function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
