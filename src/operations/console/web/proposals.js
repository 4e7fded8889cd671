// What waits for a second operator.

import { call } from "./api.js";
import { announceChange } from "./sending.js";
import { button, byId, element, fill, notice } from "./widgets.js";

// When a proposal goes, the next takes its place under the pointer. The second click of a double
// click, or one that was aimed before another operator acted, must not settle that one.
const pauseMs = 1500;
const list = byId("proposals");
let shownIds = [];
let shownKey = "";
let resuming = 0;

function pause() {
  list.disabled = true;
  clearTimeout(resuming);
  resuming = setTimeout(() => (list.disabled = false), pauseMs);
}

async function settle(proposal, verb) {
  pause();
  fill(byId("settled"), `${proposal.what}: waiting…`);
  const reply = await call(`proposals/${proposal.id}/${verb}`, {}).catch((error) => error);
  const isLost = reply instanceof Error && !reply.status;
  const lost = `no answer came, so it may or may not be ${verb === "approve" ? "saved" : "rejected"}`;
  fill(byId("settled"), `${proposal.what}: ${isLost ? lost : reply.message}`);
  announceChange();
}

async function showChanges(proposal) {
  const reply = await call(`proposals/${proposal.id}`).catch(({ message }) => ({ lines: [message] }));
  fill(byId("changes-name"), proposal.what);
  fill(byId("changes"), reply.lines.join("\n"));
  byId("changes-dialog").showModal();
}

const noticeOf = (login) => (each) =>
  notice(
    "warn",
    element("span", {}, `${each.who} proposes to ${each.what} (${each.why})`),
    each.has_lines ? button("See what it changes", () => showChanges(each)) : "",
    login && login !== each.who ? button("Approve", () => settle(each, "approve")) : "",
    login ? button("Reject", () => settle(each, "reject")) : "",
  );

export function showProposals({ proposals, login }) {
  const ids = proposals.map((each) => each.id);
  const key = [login, ...ids].join();
  if (key === shownKey) return;
  if (shownIds.some((id, place) => ids[place] !== id)) pause();
  [shownIds, shownKey] = [ids, key];
  list.replaceChildren(...proposals.map(noticeOf(login)));
}
