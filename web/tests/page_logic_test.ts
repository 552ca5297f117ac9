// The pages' conclusions that need no browser.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { TrackMessage } from "viewcast";
import { parseLinkToken } from "../pages/link_token.js";
import { TakeVerdict } from "../pages/take/take_verdict.js";
import { CommandFeedback } from "../pages/viewer/command_feedback.js";
import { DirectorView } from "../pages/viewer/director_view.js";

const TICKET = `eyJhbGciOiJFUzI1NiJ9.eyJqdGkiOiJhIn0.${"s_-".repeat(28)}sA`;
const GUEST_TOKEN = "guest.abc_-DEFabc_-DEF";
const SITE_TOKEN = "0123456789abcdef.0123456789abcdef";

void test("a token survives what mail and chat programs add to its link", () => {
  for (const token of [TICKET, GUEST_TOKEN, SITE_TOKEN, "0123456789abcdef".repeat(4)]) {
    const suffixes = [
      "",
      " ",
      "\u200b",
      "”",
      "…",
      ")",
      ">",
      "\r\n",
      "?utm_source=mail",
      ...(token === SITE_TOKEN ? [] : [".", "..."]),
    ];
    const insertions = ["\n", "\r\n> ", "=\r\n", "\u00ad", "\u200b", " ", "\\"];
    const texts = [
      ...suffixes.map((suffix) => token + suffix),
      ...insertions.map((insertion) => token.slice(0, 12) + insertion + token.slice(12)),
    ];
    for (const text of texts.map(encodeURIComponent)) assert.equal(parseLinkToken(`token=${text}`), token, text);
    for (const fragment of [`token%3D${token}`, `token=${token}%2520`, `token=${token}&utm_source=mail`])
      assert.equal(parseLinkToken(fragment), token, fragment);
  }
  assert.equal(parseLinkToken(`token=${TICKET}%20Enjoy`), TICKET);
});

void test("a token that is cut short keeps only characters that its server can read", () => {
  assert.equal(parseLinkToken(`token=${TICKET.slice(0, 50)}%E2%80%A6`), TICKET.slice(0, 50));
  assert.equal(parseLinkToken("token=%E2%80%A6"), "");
  assert.equal(parseLinkToken("other=1"), undefined);
});

void test("walls follow the director who has led longest, whichever message arrives first", () => {
  const pose = { eye: [0, 1, 2], target: [0, 0, 0] };
  for (const firstFields of [{ pointer: [0, 0, 0] }, { ...pose, lead_ms: 0 }]) {
    const view = new DirectorView();
    const receiveFields = (site: string, fields: object) => {
      const payload = new TextEncoder().encode(JSON.stringify(fields));
      view.receiveMessage({ track: `${site}/page-view`, payload, captureTimeMs: 9000 } as TrackMessage);
    };
    receiveFields("b", firstFields);
    receiveFields("a", { ...pose, lead_ms: 5000 });
    receiveFields("b", { ...pose, lead_ms: 80 });
    assert.equal(view.getLeaderSiteName(), "a");
  }
});

const PAUSED = { revision: 1, state: "paused", error: "", error_count: 0 } as const;
const REFUSAL = { ...PAUSED, revision: 2, error: '/viewcast/music/seek: the position is "x"', error_count: 1 };

void test("a music command's error shows only on the page that has sent it, and expires", () => {
  const [sender, other] = [new CommandFeedback(), new CommandFeedback()];
  for (const feedback of [sender, other]) feedback.updateStatus(PAUSED, 0);
  sender.recordCommand("seek", 0);
  assert.equal(sender.updateStatus(REFUSAL, 500), 'Refused: the position is "x".');
  assert.equal(other.updateStatus(REFUSAL, 500), "");
  assert.equal(sender.updateStatus(REFUSAL, 11_000), "");
  sender.recordError("The command was not sent.", 12_000);
  assert.equal(sender.updateStatus(REFUSAL, 13_000), "The command was not sent.");
  assert.equal(sender.updateStatus(REFUSAL, 23_000), "");
});

void test("a music command without an answer is reported until the player answers", () => {
  const feedback = new CommandFeedback();
  feedback.updateStatus(PAUSED, 0);
  feedback.recordCommand("load", 0);
  assert.match(feedback.updateStatus(PAUSED, 6000), /has not answered/);
  assert.match(feedback.updateStatus(REFUSAL, 20_000), /^Refused/);
});

void test("a count-in says that it has no effect while the music plays, but not after a pause", () => {
  for (const states of [["playing"], ["paused", "counting_in", "playing"]] as const) {
    const feedback = new CommandFeedback();
    feedback.updateStatus({ ...PAUSED, state: "playing" }, 0);
    feedback.recordCommand("count_in", 0);
    const texts = states.map((state, index) => feedback.updateStatus({ ...PAUSED, state, revision: 2 + index }, 500));
    assert.equal(texts.join(""), states.length === 1 ? "The music is playing. Pause it before a count-in." : "");
  }
});

void test("a take is called complete only after its whole file has been read", () => {
  const summary = { durationSeconds: 3.5, report: { takeName: "run", isComplete: true, gaps: [], notes: [] } };
  const [intact, damaged] = [new TakeVerdict(summary), new TakeVerdict(summary)];
  for (let second = 0; second < 4; ++second) {
    assert.doesNotMatch(intact.describeTake() + damaged.describeTake(), /is complete/);
    assert.equal(intact.getUncheckedSecond(), second);
    intact.recordSecond(second, true);
    damaged.recordSecond(second, second < 2);
  }
  assert.equal(intact.describeTake(), "This take is complete.");
  assert.deepEqual(
    damaged.listGaps().map(({ text }) => text),
    ["this file: unreadable from 2 to 4 s"],
  );
});
