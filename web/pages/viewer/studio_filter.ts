// The studios that the viewer has hidden: a checkbox for each in the details, and "hide=" in the address.
import { createElement, getElement } from "../dom.js";
import { listParameter, setParameters } from "./address.js";

const SITE_NAME_PATTERN = /^[\w.-]{1,63}$/;

/** In lower case, because site names ignore it. */
export function listHiddenSites(): string[] {
  return listParameter("hide").flatMap((name) => (SITE_NAME_PATTERN.test(name) ? name.toLowerCase() : []));
}

export function isSiteHidden(siteName: string): boolean {
  return listHiddenSites().includes(siteName.toLowerCase());
}

function createCheckbox(siteName: string, onChange: () => void): HTMLElement {
  const checkbox = createElement("input", { type: "checkbox" }) as HTMLInputElement;
  checkbox.checked = !isSiteHidden(siteName);
  checkbox.onchange = () => {
    const others = listHiddenSites().filter((name) => name !== siteName.toLowerCase());
    setParameters({ hide: [...others, ...(checkbox.checked ? [] : [siteName])].join() || undefined });
    onChange();
  };
  return createElement("label", {}, checkbox, siteName);
}

/** Leaves the checkboxes as they are unless `siteNames` has changed, so that they keep the focus. */
export function renderStudioFilter(siteNames: string[], onChange: () => void): void {
  const list = getElement("studios");
  if ([...list.children].map(({ textContent }) => textContent).join() === siteNames.join()) return;
  list.replaceChildren(...siteNames.map((name) => createCheckbox(name, onChange)));
}
