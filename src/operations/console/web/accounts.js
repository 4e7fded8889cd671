// The list of accounts, which the server filters and pages, and the dialog for one account.

import { call } from "./api.js";
import { age, compact, percent, whole } from "./format.js";
import { openKillDialog } from "./kill.js";
import { byId, element, fill, meter, pills, table, tile, toned } from "./widgets.js";

const view = { sort: "usage", order: "desc", offset: 0, count: 50 };
let latestRequest = 0;
let chosen = "";

const showAccounts = table(
  "accounts",
  [
    ["Account", "name", (each) => each.name, "name"],
    ["Desk", "name quiet", (each) => each.desk],
    ["Limit", "number", (each) => whole(each.limit), "limit"],
    ["Leased", "number", (each) => whole(each.held), "held"],
    ["Exposure", "number", (each) => whole(each.exposure), "exposure"],
    ["Room", "number", (each) => toned(each.room < 0 ? "bad" : "", whole(each.room)), "room"],
    ["Limit used", "number", (each) => meter(each.usage), "usage"],
    ["Run age", "number", (each) => age(each.run_age_s), "run_age_s"],
    ["State", "", (each) => pills(each.flags)],
  ],
  {
    empty: "No account matches",
    onPick: (account) => {
      chosen = account.name;
      refreshAccount().then(() => byId("account-dialog").showModal());
    },
    onSort: (sort) => {
      const ascending = view.sort === sort ? view.order === "desc" : sort === "name";
      change({ sort, order: ascending ? "asc" : "desc" });
    },
  },
);

export const holderName = (holder) =>
  holder.gateway === null ? "ledger" : `gateway:${holder.gateway}`;

const showHolders = table(
  "holders",
  [
    ["Holder", "", holderName],
    ["Budget", "number", (each) => whole(each.held)],
    ["Unspent", "number", (each) => whole(each.free)],
    ["Why", "prose quiet", (each) => each.why],
  ],
  { empty: "Nobody holds budget" },
);

const showPositions = table(
  "positions",
  [
    ["Symbol", "name", (each) => each.symbol],
    ["Position", "number", (each) => whole(each.quantity)],
  ],
  { empty: "No positions" },
);

async function refreshAccount() {
  const account = await call(`accounts/${encodeURIComponent(chosen)}`);
  fill(
    byId("account-name"),
    account.name,
    toned("quiet", ` on ${account.desk} `),
    ...pills(account.flags),
  );
  fill(
    byId("account-tiles"),
    tile("Limit", compact(account.limit), `from a run ${age(account.run_age_s)} old`),
    tile("Exposure", compact(account.exposure), `${compact(account.unabsorbed)} from fills since`),
    tile("Room", compact(account.room), "limit less exposure", account.room < 0 ? "bad" : ""),
    tile("Leased", compact(account.held), `good for a ${percent(account.cover)} move`),
    tile("Capacity", compact(account.capacity), "at present prices"),
    tile("Cash", compact(account.cash), "after fills and transfers"),
  );
  showHolders(account.holders.filter((each) => each.held !== 0).sort((a, b) => b.held - a.held));
  showPositions(account.positions);
}

export async function refreshAccounts() {
  const request = ++latestRequest;
  const filters = Object.fromEntries(["search", "desk", "flag"].map((id) => [id, byId(id).value]));
  const page = await call(`accounts?${new URLSearchParams({ ...view, ...filters })}`);
  if (request !== latestRequest) return;
  if (page.accounts.length === 0 && view.offset > 0) return change({});
  const last = view.offset + page.accounts.length;
  showAccounts(page.accounts);
  fill(
    byId("range"),
    `${whole(Math.min(view.offset + 1, last))}–${whole(last)} of ${whole(page.matching)}`,
  );
  byId("previous").disabled = view.offset === 0;
  byId("next").disabled = last >= page.matching;
  for (const head of document.querySelectorAll("#accounts th")) {
    if (head.dataset.key === view.sort) head.setAttribute("aria-sort", `${view.order}ending`);
    else head.removeAttribute("aria-sort");
  }
  if (byId("account-dialog").open) await refreshAccount();
}

function change(changes) {
  Object.assign(view, { offset: 0 }, changes);
  byId("accounts").parentElement.scrollTop = 0;
  return refreshAccounts();
}

export function listDesks(names) {
  const known = new Set([...byId("desk").options].map((option) => option.value));
  byId("desk").append(
    ...names
      .filter((name) => !known.has(name))
      .map((name) => element("option", { value: name }, name)),
  );
}

export function showDesk(name) {
  byId("desk").value = byId("desk").value === name ? "" : name;
  change({});
}

byId("search").oninput = byId("desk").onchange = byId("flag").onchange = () => change({});
byId("previous").onclick = () => change({ offset: Math.max(0, view.offset - view.count) });
byId("next").onclick = () => change({ offset: view.offset + view.count });
byId("kill-account").onclick = () => openKillDialog("kill", { scope: "account", target: chosen });
