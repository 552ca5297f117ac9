// What the take page says about a take: the report of its merge, and the damage that the file has suffered since.
// Damage shows only when its chunk is read, so the page checks the file second by second while it is idle.
import type { TakeGap, TakeSummary } from "./take_file.js";

export const REMEDY = `"viewcast take merge FILE --output NEW.mcap" writes a copy of what is intact.`;

export class TakeVerdict {
  readonly #unreadableSeconds = new Set<number>();
  readonly #secondCount: number;
  #checkedCount = 0;

  constructor(private readonly summary: Pick<TakeSummary, "durationSeconds" | "report">) {
    this.#secondCount = Math.floor(summary.durationSeconds) + 1;
  }

  /** Undefined once the whole file is checked. */
  getUncheckedSecond(): number | undefined {
    return this.#checkedCount < this.#secondCount ? this.#checkedCount : undefined;
  }

  recordSecond(second: number, isReadable: boolean): void {
    if (second === this.#checkedCount) ++this.#checkedCount;
    if (!isReadable) this.#unreadableSeconds.add(second);
  }

  listGaps(): TakeGap[] {
    const gaps = [...(this.summary.report?.gaps ?? [])];
    for (const startSeconds of [...this.#unreadableSeconds].sort((left, right) => left - right)) {
      if (this.#unreadableSeconds.has(startSeconds - 1)) continue;
      let endSeconds = startSeconds;
      while (this.#unreadableSeconds.has(endSeconds)) ++endSeconds;
      const text = `this file: unreadable from ${startSeconds} to ${endSeconds} s`;
      gaps.push({ kind: "lost", startSeconds, endSeconds, text });
    }
    return gaps;
  }

  describeTake(): string {
    const { report } = this.summary;
    const isChecked = this.getUncheckedSecond() === undefined;
    const percent = Math.floor((100 * this.#checkedCount) / this.#secondCount);
    const progress = isChecked ? "" : `${percent}% of the file is checked for damage. `;
    if (this.#unreadableSeconds.size > 0) return `${progress}${REMEDY} Parts of this file cannot be read:`;
    if (!report?.takeName) return `${progress}This file is not a merged take, so its losses are unknown.`;
    if (!report.isComplete) return `${progress}This take is incomplete:`;
    const text = isChecked ? "This take is complete" : `${progress}The merge found no loss`;
    return report.gaps.length > 0 ? `${text}, apart from what was off the air:` : `${text}.`;
  }
}
