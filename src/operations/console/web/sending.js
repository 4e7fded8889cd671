// Sees commands through. One whose dialog has closed or moved on is listed until it is dismissed.
//
// Only a kill is then still repeated by itself: anything else might overtake a later command.

import { call } from "./api.js";
import { button, byId, element, notice } from "./widgets.js";

const repeatAfterMs = 500;
const unwatched = new Set();
const proposed = new Map(); // By id.
let shownKey = "";

export const announceChange = () => document.dispatchEvent(new Event("commanded"));

// A repeat must send the same bytes, and a browser can't read a file that changed once chosen.
async function withFilesRead(body) {
  const read = async ([field, value]) => {
    if (!(value instanceof File)) return [field, value];
    const bytes = await value.arrayBuffer().catch(() => {
      const cause = `Nothing was sent, as ${value.name} has changed or gone. Choose it again.`;
      throw Object.assign(new Error(cause), { unreadField: field });
    });
    return [field, new File([bytes], value.name)];
  };
  return Object.fromEntries(await Promise.all(Object.entries(body).map(read)));
}

async function give(action, body) {
  try {
    const { id, state, message, has_warning, lines } = await call(`commands/${action}`, await body);
    const tone = state === "in_force" && !has_warning ? "good" : "warn";
    const isSentence = /^nothing/i.test(message);
    const text = isSentence ? `N${message.slice(1)}.` : `It is ${message}.`;
    const proposal = state === "proposed" ? id : null;
    return { tone, text, lines, proposal, isFinal: state !== "saved", isDone: state !== "unchanged" };
  } catch (error) {
    const { unreadField } = error;
    if (unreadField) return { tone: "bad", text: error.message, unreadField, isFinal: true };
    const text = error.status ? error.message : "No answer came, so it may or may not be saved.";
    return { tone: "bad", text, lines: error.lines, isFinal: error.status < 500 };
  }
}

function noticeOf(command) {
  const giveUp = button("Stop trying", () => command.giveUp());
  const tryAgain = button("Try again", () => command.run());
  const dismiss = button("Dismiss", () => {
    unwatched.delete(command);
    showUnwatched();
  });
  const idle = command.news.isFinal ? [dismiss] : [tryAgain, dismiss];
  const text = element("span", {}, `${command.label}: ${command.text}`);
  return notice(command.news.tone, text, ...(command.repeats ? [giveUp] : idle));
}

function showUnwatched() {
  const key = JSON.stringify([...unwatched].map((each) => [each.id, each.text]));
  if (key !== shownKey) byId("unsettled").replaceChildren(...[...unwatched].map(noticeOf));
  shownKey = key;
}

export class Command {
  news = { tone: "warn", text: "Waiting for every gateway…" };
  repeats = false;
  #isRunning = false;
  #isWatched = true;
  #sent = null;

  // `body` has the id, so a repeat takes effect once.
  constructor({ id, action, body, label, onNews }) {
    Object.assign(this, { id, action, body, label, onNews });
  }

  get text() {
    return this.repeats && this.news.isFinal === false
      ? `${this.news.text} Still trying…`
      : this.news.text;
  }

  get mayHaveActed() {
    return this.body.apply !== false && Boolean(this.news.isDone || !this.news.isFinal);
  }

  async run() {
    this.repeats = true;
    this.#tell();
    if (this.#isRunning) return;
    this.#isRunning = true;
    while (this.repeats) {
      this.news = await give(this.action, (this.#sent ??= withFilesRead(this.body)));
      this.repeats &&= !this.news.isFinal && (this.action === "kill" || !unwatched.has(this));
      if (this.news.proposal) proposed.set(this.news.proposal, this);
      announceChange();
      this.#tell();
      if (this.repeats) await new Promise((resume) => setTimeout(resume, repeatAfterMs));
    }
    this.#isRunning = false;
  }

  onSettled({ approved, how }) {
    this.news = { tone: approved ? "good" : "bad", text: `It was ${how}.`, isFinal: true, isDone: approved };
    if (this.#isWatched) return this.#tell();
    if (approved) return;
    unwatched.add(this);
    showUnwatched();
  }

  giveUp() {
    this.repeats = false;
    this.#tell();
  }

  watch() {
    this.#isWatched = true;
    unwatched.delete(this);
    showUnwatched();
    this.#tell();
  }

  unwatch() {
    this.#isWatched = false;
    if (this.news.isFinal) return;
    unwatched.add(this);
    this.repeats &&= this.action === "kill";
    this.#tell();
  }

  #tell() {
    if (unwatched.has(this)) showUnwatched();
    else this.onNews(this);
  }
}

export function learnSettled({ settled }) {
  for (const each of settled) {
    proposed.get(each.id)?.onSettled(each);
    proposed.delete(each.id);
  }
}

// The operator has thought better of them, and a late one would undo the revive.
export function giveUpKills({ scope, target }) {
  for (const each of unwatched) {
    if (each.action === "kill" && each.body.scope === scope && each.body.target === target) {
      each.giveUp();
    }
  }
}

export const isAnyRepeated = () => [...unwatched].some((each) => each.repeats);
