// How a page lines its picture up with the music. The parameter `hold` selects it:
//
// - "off", the default in a studio: the music plays at its time, and frames appear as they arrive.
// - "beat" and "bar": other studios' frames appear a whole number of beats or bars after their capture.
// - "all", the default of guests and spectators: while the music is heard, every frame and sound is delayed by the same time.
//
// Each delay covers the deadline, which no delivered frame exceeds, so it stays constant whatever the network does.
import type { ViewerStatus } from "viewcast";
import type { Hold } from "./frame_hold.js";
import type { MusicStatus } from "./music_message.js";

export const HOLD_MODES = ["off", "beat", "bar", "all"] as const;
export type HoldMode = (typeof HOLD_MODES)[number];

// For a voice that arrives at its deadline, and then passes the audio output's buffer.
const OUTPUT_MARGIN_MS = 100;
// One bar of the slowest tempo that the player accepts. It bounds the memory of the held frames.
const MAX_PERIOD_MS = 24_000;

/** `music` is undefined while the page gets none. */
export function computeHold(
  mode: HoldMode,
  isMusicHeard: boolean,
  music: MusicStatus | undefined,
  { deadlineMs, siteName }: Pick<ViewerStatus, "deadlineMs" | "siteName">,
): Hold {
  if (mode === "all") return { delayMs: isMusicHeard ? deadlineMs + OUTPUT_MARGIN_MS : 0 };
  if (!music || mode === "off") return { delayMs: 0 };
  const periodMs = (60_000 / (music.beats_per_minute ?? NaN)) * (mode === "bar" ? (music.beats_per_bar ?? NaN) : 1);
  if (music.state === "paused" || !(periodMs > 0 && periodMs <= MAX_PERIOD_MS)) return { delayMs: 0 };
  return { delayMs: Math.ceil(deadlineMs / periodMs) * periodMs, exemptSiteName: siteName };
}
