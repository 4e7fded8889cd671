// The list of accounts, which the server filters and pages.

import { openAccount } from "./account.js";
import { call } from "./api.js";
import { fullerUsage, isHeldByCredit } from "./credit.js";
import { age, percent, plural, whole } from "./format.js";
import { isAimedAt, markSorted, sortedBy, table } from "./table.js";
import { byId, element, fill, meter, pills, signed } from "./widgets.js";

const view = { sort: "usage", order: "desc", offset: 0, count: 50 };
let latestRequest = 0;
let shownQuery = "";
let shownIds = [];

const figure = (show) => (each) => (each.flags.includes("opening") ? "–" : show(each));
const leftOf = (each) =>
  isHeldByCredit(each) ? element("span", {}, signed(each.credit_left), " of credit") : signed(each.room);

const showAccounts = table(
  "accounts",
  [
    ["Account", "name", (each) => each.name, "name"],
    ["Desk", "name quiet spare", (each) => each.desk],
    ["Equity", "number spare", (each) => whole(each.equity), "equity"],
    ["Cap", "number spare", (each) => (each.cap === null ? "" : whole(each.cap))],
    ["Margin", "number spare", (each) => whole(each.margin), "margin"],
    ["Limit", "number spare", figure((each) => whole(each.limit)), "limit"],
    ["Exposure", "number spare", figure((each) => whole(each.exposure)), "exposure"],
    ["Lost to prices", "number spare", figure((each) => whole(each.price_cost))],
    ["Left", "number", figure(leftOf), "room"],
    ["Used", "number", figure((each) => meter(fullerUsage(each))), "usage"],
    ["Move", "number spare", figure((each) => percent(each.move)), "move"],
    ["Run age", "number spare", figure((each) => age(each.run_age_s)), "run_age_s"],
    ["State", "state", (each) => pills(each.flags)],
  ],
  {
    onPick: (account) => openAccount(account.name),
    onSort: (sort) => change(sortedBy(view, sort)),
  },
);

export async function refreshAccounts() {
  const request = ++latestRequest;
  const filters = Object.fromEntries(["search", "desk", "flag"].map((id) => [id, byId(id).value]));
  const query = new URLSearchParams({ ...view, ...filters }).toString();
  const page = await call(`accounts?${query}`);
  // The rows under the pointer may have left this page of the list, and need new figures too.
  const aims = query === shownQuery && isAimedAt(byId("accounts").tBodies[0]);
  const held = aims ? (await call(`accounts?ids=${shownIds}`)).accounts : [];
  if (request !== latestRequest) return;
  if (page.accounts.length === 0 && view.offset > 0) return change({});
  const last = view.offset + page.accounts.length;
  const holds = aims && held.length === shownIds.length && isAimedAt(byId("accounts").tBodies[0]);
  const rows = holds ? held : page.accounts;
  const unknown = page.unknown > 0 && `${plural(page.unknown, "account")} on a silent shard`;
  const isHeld = showAccounts(rows, {
    reorder: !holds,
    ifEmpty: unknown ? `Unknown: ${unknown} may match` : "No account matches",
  });
  const notes = [isHeld && "Rows keep their places under the pointer", unknown && `Not listed: ${unknown}`];
  fill(byId("accounts-note"), notes.filter(Boolean).join(". "));
  shownIds = rows.map((each) => each.id);
  shownQuery = query;
  fill(
    byId("range"),
    `${whole(Math.min(view.offset + 1, last))}–${whole(last)} of ${whole(page.matching)}`,
  );
  byId("previous").disabled = view.offset === 0;
  byId("next").disabled = last >= page.matching;
  markSorted("accounts", view);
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

export function showFlag(flag) {
  byId("flag").value = flag;
  byId("search").value = byId("desk").value = "";
  const panel = byId("accounts").closest("section");
  panel.style.scrollMarginTop = `${document.querySelector("header").offsetHeight}px`;
  panel.scrollIntoView();
  change({});
}

byId("search").oninput = byId("desk").onchange = byId("flag").onchange = () => change({});
byId("previous").onclick = () => change({ offset: Math.max(0, view.offset - view.count) });
byId("next").onclick = () => change({ offset: view.offset + view.count });
