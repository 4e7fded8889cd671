// The dialog for one account.

import { call } from "./api.js";
import { openCommandDialog, scopeName } from "./commands.js";
import { creditText } from "./credit.js";
import { age, clock, limitPrice, percent, price, signedPercent, spaced, used, whole } from "./format.js";
import { table } from "./table.js";
import { byId, element, fill, pills, tile, toned } from "./widgets.js";

const dialog = byId("account-dialog");
let chosen = "";
let kills = [];
let latest = null; // The account as it was last read.
let question = null; // The what-if that is shown, with the account as it was then.

export const learnKills = (overview) => (kills = overview.kills);

export const holderName = (holder) =>
  holder.gateway === null ? "ledger" : `gateway:${holder.gateway}`;
const priceText = (each) =>
  each.price !== null ? limitPrice(each.price) : each.closes ? "a stop" : "market";
const orderText = (each) =>
  `${each.side} ${whole(each.quantity)} ${each.symbol} at ${priceText(each)}` +
  (each.price_max > each.price ? ` to ${limitPrice(each.price_max)}` : "") +
  (each.leg ? `, leg ${each.leg} of ${each.legs} of a spread` : "");

const showHolders = table(
  "holders",
  [
    ["Holder", "", holderName],
    ["Budget", "number", (each) => whole(each.held)],
    ["Unspent", "number", (each) => whole(each.free)],
    ["Why", "quiet", (each) => each.why],
  ],
  { empty: "Nobody holds budget" },
);

const showPositions = table(
  "positions",
  [
    ["Symbol", "name", (each) => each.symbol],
    ["Position", "number", (each) => whole(each.quantity)],
    ["Price", "number", (each) => price(each.price)],
    ["Underlying", "number", (each) => signedPercent(each.move)],
    ["Value", "number spare", (each) => whole(each.value)],
  ],
  { empty: "No positions" },
);

const showOrders = table(
  "orders",
  [
    ["Order", "", orderText],
    ["Holds", "number", (each) => whole(each.held ?? null)],
    ["Gateway", "number spare", (each) => String(each.gateway ?? "ended")],
  ],
);

const showDenials = table(
  "account-denials",
  [
    ["When", "quiet", (each) => element("span", { title: each.order }, clock(each.time))],
    ["Order", "", orderText],
    ["Reason", "", (each) => element("span", { title: each.meaning }, spaced(each.reason))],
    ["Needed", "number", (each) => whole(each.needed)],
    ["Room left", "number", (each) => (each.left_now === null ? whole(each.room) : `${whole(each.left_now)} now`)],
    ["Free at its gateway", "number", (each) => whole(each.gateway_free)],
    ["Blocked by", "", (each) => each.limit ?? ""],
  ],
);

// Until the exchanges have listed a dead gateway's orders, nobody can.
const isBeingReclaimed = ({ state, held }) => held > 0 && !["leased", "adopted"].includes(state);
const isPartlyUnknown = (account) =>
  account.gateways_silent.length > 0 || account.holders.some(isBeingReclaimed);

const usageNote = ({ usage, equity }) =>
  usage !== null ? `${percent(usage)} is used` : equity > 0 ? "its cap is 0" : "it has no equity";

// Gateways keep them in memory, and only a few.
const denialsNote = ({ denials_from, gateways_silent }) =>
  [
    denials_from && `any before ${denials_from.slice(0, 19).replace("T", " ")} UTC may be missing`,
    gateways_silent.length > 0 && `those of gateway ${gateways_silent.join(", ")} are unknown`,
  ]
    .filter(Boolean)
    .join("; ");

function showFigures(account) {
  const { equity, cap, margin, exposure, room, adopted_use, unaccounted } = account;
  const fills = account.unabsorbed - adopted_use;
  fill(
    byId("account-tiles"),
    tile("Equity", whole(equity), cap === null ? "no cap" : `capped at ${whole(cap)}`),
    tile("Margin", whole(margin), `from a run ${age(account.run_age_s)} old`),
    tile("Limit", whole(account.limit), `${cap === null ? "equity" : "at most the cap"} less margin`),
    tile("Exposure", whole(exposure), `at most ${whole(exposure - fills)} open, ${whole(fills)} from fills`),
    ...(unaccounted > 0 ? [tile("Unknown", whole(unaccounted), "held by silent gateways", "warn")] : []),
    tile("Lost to prices", whole(account.price_cost), `largest move ${percent(account.move)}`),
    tile("Left", whole(room), usageNote(account), room < 0 ? "bad" : ""),
    tile("Cash", whole(account.cash), "after fills and transfers"),
  );
  const cover = `if the shard falls silent, a usual stock may go ${percent(account.cover)}`;
  fill(byId("cover"), account.cover < 0.0005 ? "" : cover);
  showHolders(account.holders.filter((each) => each.held !== 0).sort((a, b) => b.held - a.held));
  showPositions(account.positions.map((each, place) => ({ ...each, ...account.prices[place] })));
  showOrders([...account.open_orders, ...account.adopted_orders], {
    ifEmpty: isPartlyUnknown(account) ? "None that is known" : "No open orders",
  });
  showDenials(account.denials, { ifEmpty: "None that is known" });
  fill(byId("denials-from"), denialsNote(account));
}

const notesOn = (account) =>
  [
    ...account.terms.map((line) => `Terms: ${line}.`),
    ...account.credit.map((limit) => `${creditText(limit)}.`),
    account.stop && `Its orders are stopped, as ${account.why_stopped}.`,
    account.held_fills > 0 &&
      `Held fills: ${account.held_fills}. Import what is missing, or list the venue's held reports.`,
    !account.prices_fresh && "Its prices are stale.",
    account.more_open_orders && "Only each gateway's newest orders are listed.",
    account.adopted_orders.length > 0 && "Ended gateways' orders are summed by symbol and side.",
    account.holders.some(isBeingReclaimed) && "A lost gateway's orders are not known yet.",
    account.gateways_silent.length > 0 &&
      `The orders of gateway ${account.gateways_silent.join(", ")} are unknown.`,
  ].filter(Boolean);

// Offers to undo the narrowest kill that covers the account.
function showRevive({ name, desk }) {
  const covering = (scope, target) =>
    kills.find((kill) => kill.scope === scope && (scope === "firm" || kill.target === target));
  const kill = covering("account", name) ?? covering("desk", desk) ?? covering("firm");
  Object.assign(byId("revive"), {
    hidden: !kill,
    textContent: kill && kill.scope !== "account" ? `Revive ${scopeName(kill)}` : "Revive",
    onclick: () => openCommandDialog("revive", kill),
  });
}

async function load() {
  const name = chosen;
  const account = await call(`accounts/${encodeURIComponent(name)}`).catch((error) => ({ error }));
  if (name !== chosen) return;
  byId("account-figures").hidden = byId("what-if-result").hidden = Boolean(account.error);
  showRevive({ name, desk: account.desk });
  latest = account;
  if (question && isOutdated(question, account)) ask();
  if (account.error) {
    fill(byId("account-name"), name);
    return fill(byId("account-note"), `Its figures are unknown: ${account.error.message}`);
  }
  fill(byId("account-name"), name, toned("quiet", ` on ${account.desk} `), ...pills(account.flags));
  fill(byId("account-note"), notesOn(account).join(" "));
  showFigures(account);
}

export const refreshAccount = () => dialog.open && load();

export async function openAccount(name) {
  chosen = name;
  forgetWhatIf();
  await load();
  if (!dialog.open) dialog.showModal();
}

function orderTiles({ quantity, fits, bound_by, largest, largest_sure }) {
  const [answer, why, tone] = {
    yes: ["Yes", `${whole(quantity)} lots, before controls`, ""],
    maybe: ["Maybe", "a gateway may refuse it", "warn"],
    no: ["No", `${bound_by ? `${bound_by} leaves` : "there is"} no room for it`, "bad"],
  }[fits];
  const sure = largest === largest_sure ? "lots, now" : `at most; ${whole(largest_sure)} are sure to pass`;
  return [
    tile("Fits", answer, why, tone),
    tile("Largest order", whole(largest ?? largest_sure), largest === null ? "or more with cover" : sure),
  ];
}

async function workOut(form, asking) {
  const asked = Object.fromEntries([...new FormData(form)].filter(([, value]) => value.trim() !== ""));
  if (!asked.symbol && !asked.quantity) delete asked.side;
  if (asked.move) asked.move = (asked.move / 100).toFixed(6);
  const query = new URLSearchParams({ ...asked, account: chosen });
  const { now, then, order, notes } = await call(`what-if?${query}`);
  asking.leeway = Math.min(Math.abs(then.room), Math.abs(now.equity) / 100);
  return [
    tile("Equity", whole(then.equity), `from ${whole(now.equity)}`),
    tile("Margin", whole(then.margin), `from ${whole(now.margin)}`),
    tile("Left", whole(then.room), `from ${whole(now.room)}`, then.room < 0 ? "bad" : ""),
    tile("Used", used(then.usage), `from ${used(now.usage)}`),
    ...(order ? orderTiles(order) : []),
    ...notes.map((note) => toned("warn", note)),
  ];
}

const booksOf = ({ flags, stop, cash, cap, terms, positions, open_orders }) =>
  JSON.stringify([flags, stop, cash, cap, terms, positions, open_orders]);

// An answer costs risk runs, so it stands while prices move too little to matter. One that is still
// being worked out has no leeway yet.
const isOutdated = ({ account, leeway }, now) =>
  leeway !== undefined &&
  (booksOf(account) !== booksOf(now) || Math.abs(now.room - account.room) > leeway);

function forgetWhatIf() {
  question = null;
  fill(byId("what-if-result"));
}

async function ask() {
  const asking = (question = { account: latest });
  byId("what-if-result").classList.add("stale");
  const shown = await workOut(byId("what-if"), asking).catch(({ message }) => [toned("bad", message)]);
  asking.leeway ??= Infinity;
  if (asking !== question) return;
  byId("what-if-result").classList.remove("stale");
  fill(byId("what-if-result"), ...shown);
}

byId("what-if").oninput = forgetWhatIf;
byId("what-if").onsubmit = (event) => {
  event.preventDefault();
  ask();
};
for (const button of byId("account-actions").querySelectorAll("[data-action]")) {
  button.onclick = () =>
    openCommandDialog(button.dataset.action, { scope: "account", target: chosen });
}
