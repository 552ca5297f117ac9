// The buttons that take the own site or one camera off the air, and the list of who watches the site.
import { createElement } from "../dom.js";
import { formatViewerName, type Gateway, type Watcher, type SpaceStatus } from "./status.js";

// Each command has its own button. A toggle could turn from "off" into "on" under the pointer, as on a double click.
function createAirButtons(label: string, pathSuffix = ""): HTMLElement[] {
  return [
    createElement("button", { "data-key": `api/air/off${pathSuffix}` }, `Take ${label} off the air`),
    createElement("button", { "data-key": `api/air/on${pathSuffix}` }, `Put ${label} on the air`),
  ];
}

function createCameraItem({ index, is_off_air, is_sent }: Gateway["cameras"][number]): HTMLElement {
  const state = is_off_air ? "off the air" : is_sent ? "on the air, and sent out" : "on the air";
  return createElement(
    "li",
    { "data-key": index },
    ...createAirButtons(`camera ${index}`, `/${index}`),
    createElement("small", { class: is_off_air ? "notice" : "" }, state),
  );
}

export function createAirControls({ site, is_off_air, cameras }: Gateway): HTMLElement[] {
  const offAirCount = cameras.filter((camera) => camera.is_off_air).length;
  const isAllOff = is_off_air && offAirCount === cameras.length;
  const isAnyOff = is_off_air || offAirCount > 0;
  const partialState = `has ${offAirCount} of ${cameras.length} cameras${is_off_air ? " and its sound" : ""} off the air`;
  const state = isAllOff ? "is off the air" : isAnyOff ? partialState : "is on the air";
  return [
    ...createAirButtons(site),
    createElement("p", { class: isAnyOff ? "notice" : "" }, createElement("b", {}, `${site} ${state}`)),
    createElement("small", {}, `"Put ${site} on the air" includes the cameras that were taken off singly.`),
    createElement(
      "details",
      {},
      createElement("summary", {}, "Single cameras"),
      createElement("ul", {}, ...cameras.map(createCameraItem)),
    ),
  ];
}

/**
 * Returns a predicate for the polls after a command's result. It is false if the air state differs from that of the
 * first poll, or contradicts the command of `confirmedPath`. A hidden tab's first poll may come long after the result.
 */
export function createAirResultCheck(confirmedPath: string | undefined): (gateway: Gateway) => boolean {
  const [command, cameraIndex] = confirmedPath?.split("/").slice(2) ?? [];
  let firstState: string | undefined;
  return ({ is_off_air, cameras }) => {
    const exceptions = cameras.filter((camera) => camera.is_off_air !== is_off_air);
    const state = JSON.stringify([is_off_air, exceptions.map((camera) => camera.index)]);
    firstState ??= state;
    const sources = cameraIndex
      ? cameras.filter(({ index }) => index === Number(cameraIndex))
      : [{ is_off_air }, ...cameras];
    return state === firstState && (!command || sources.every((source) => source.is_off_air === (command === "off")));
  };
}

function createWatcherItem(
  { site, viewer, address, is_outside, camera_indexes, tracks }: Watcher,
  watchers: Watcher[],
): HTMLElement {
  const names = watchers.filter((watcher) => watcher.site === site).map((watcher) => watcher.viewer);
  const cameras = `camera${camera_indexes.length > 1 ? "s" : ""} ${camera_indexes.join(", ")}`;
  return createElement(
    "li",
    { "data-key": `${site} ${viewer} ${address}` },
    createElement("b", {}, formatViewerName(viewer, address, names)),
    ` ${is_outside ? "from outside, through" : "at"} ${site}: `,
    [...(camera_indexes.length > 0 ? [cameras] : []), ...tracks].join("; "),
  );
}

export function createWatcherList({ watchers, unreported_sites, gateways }: SpaceStatus): HTMLElement[] {
  const hasReport = (site: string): boolean => gateways.some((gateway) => gateway.site === site);
  const silentSites = unreported_sites.filter((site) => !hasReport(site)).join(", ");
  const partialSites = unreported_sites.filter(hasReport).join(", ");
  const caveats = [
    silentSites && `No report from ${silentSites}, whose viewers are not listed`,
    partialSites && `A gateway at ${partialSites} is unreachable, and may have more viewers`,
  ];
  return [
    ...caveats.filter(Boolean).map((caveat) => createElement("p", { class: "warning" }, caveat)),
    watchers.length > 0
      ? createElement("ul", {}, ...watchers.map((watcher) => createWatcherItem(watcher, watchers)))
      : createElement("small", {}, "No viewer is known to watch"),
  ];
}
