// Updates the page in place. An element that stays keeps its focus, its scroll position and a click in progress.
import { getElement } from "../dom.js";

function getKey(node: Node): string {
  return `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") : ""}`;
}

// The text of a problem or an event holds a running duration, and its item is removed once it is obsolete.
function isSelectedProblem(node: Node): boolean {
  if (!node.parentElement?.closest("#problems li, #events li")) return false;
  const selection = getSelection();
  return selection !== null && !selection.isCollapsed && selection.containsNode(node, true);
}

function patchNode(node: Node, template: Node): void {
  if (node.isEqualNode(template)) return;
  if (node instanceof Element && template instanceof Element) {
    for (const { name, value } of template.attributes) {
      if (node.getAttribute(name) !== value) node.setAttribute(name, value);
    }
    patchChildren(node, [...template.childNodes]);
  } else if (!isSelectedProblem(node)) {
    node.nodeValue = template.nodeValue;
  }
}

function patchChildren(parent: Element, templates: Node[]): void {
  const nodesByKey = new Map<string, ChildNode[]>();
  for (const node of parent.childNodes) {
    const key = getKey(node);
    if (!nodesByKey.has(key)) nodesByKey.set(key, []);
    nodesByKey.get(key)?.push(node);
  }
  const matches = templates.map((template) => nodesByKey.get(getKey(template))?.shift());
  for (const node of [...nodesByKey.values()].flat()) node.remove();
  let nextNode = parent.firstChild;
  templates.forEach((template, index) => {
    const node = matches[index];
    if (node) patchNode(node, template);
    if (node === nextNode) nextNode = node.nextSibling;
    else parent.insertBefore(node ?? template, nextNode);
  });
}

/**
 * Makes the children of the element `id` equal to `templates`. Nodes are matched by tag and `data-key`, in order.
 * A selected problem keeps its text, and no attribute is removed, so an opened `details` stays open.
 */
export function patchElement(id: string, ...templates: (Node | string)[]): void {
  patchChildren(
    getElement(id),
    templates.map((template) => (typeof template === "string" ? new Text(template) : template)),
  );
}
