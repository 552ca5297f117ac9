// Where each studio's dancers are. A studio stops publishing their positions when it goes off the air, and the page
// must then still explain the empty floor in a view of them.
import type { Position, SiteLayout } from "viewcast";

export class DancerPositions {
  /** By site, from the centre of its stage. */
  readonly #entries = new Map<string, { offsets: Position[]; isLive: boolean }>();

  updateLayout(layout: SiteLayout[]): void {
    for (const entry of this.#entries.values()) entry.isLive = false;
    for (const { name, stage, dancerPositions } of layout) {
      const offsets = dancerPositions.map(([x, y, z]): Position => [x - stage[0], y - stage[1], z - stage[2]]);
      if (offsets.length > 0) this.#entries.set(name, { offsets, isLive: true });
    }
  }

  /** The last positions that `site` has published. */
  listLastPositions({ name, stage }: SiteLayout): Position[] {
    return this.#entries.get(name)?.offsets.map(([x, y, z]) => [x + stage[0], y + stage[1], z + stage[2]]) ?? [];
  }

  /** The positions for which the ranker selects cameras. */
  listRankedPositions(site: SiteLayout): Position[] {
    return this.#entries.get(site.name)?.isLive ? this.listLastPositions(site) : [site.stage];
  }

  /** The last positions, if `site` no longer publishes any. */
  listLostPositions(site: SiteLayout): Position[] {
    return this.#entries.get(site.name)?.isLive ? [] : this.listLastPositions(site);
  }
}
