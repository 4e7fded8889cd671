// The fullest limits of groups, desks and the firm. The panel is hidden while none is set.

import { call } from "./api.js";
import { spaced, whole } from "./format.js";
import { table } from "./table.js";
import { byId, element, fill, meter, toned } from "./widgets.js";

const shownMax = 100;

const note = element("span", { id: "credit-note", className: "legend" });
const panel = element(
  "section",
  { id: "credit-panel", className: "panel all", hidden: true },
  element("h2", {}, "Credit limits ", note),
  element("div", { className: "scroll" }, element("table", { id: "credit" })),
);
byId("desks").closest("section").before(panel);

const showLimits = table("credit", [
  ["Name", "name", (each) => each.name],
  ["Level", "spare", (each) => each.level],
  ["Kind", "", (each) => spaced(each.kind)],
  ["Limit", "number", (each) => whole(each.limit)],
  ["Booked", "number spare", (each) => whole(each.booked)],
  ["Open orders", "number spare", (each) => whole(each.open)],
  ["Held by silent gateways", "number spare", (each) => whole(each.held)],
  ["Used", "", (each) => meter(each.used)],
]);

// An account's or a desk's credit limit may leave less than its equity does. A null is over all.
export const isHeldByCredit = ({ room, credit_left }) => credit_left !== null && credit_left < room;
export const fullerUsage = ({ usage, credit_usage }) =>
  usage === null || credit_usage === null ? null : Math.max(usage, credit_usage);

export function creditText({ level, name, kind, limit, booked, open }) {
  const left = limit - booked - open;
  const amount = left < 0 ? `is ${whole(-left)} over` : `has ${whole(left)} left of`;
  return `The ${level} ${name} ${amount} its limit on ${spaced(kind)}`;
}

export async function refreshCredit() {
  const { whole: isWhole, total, limits } = await call(`credit?count=${shownMax}`);
  byId("credit-panel").hidden = total === 0;
  const order = total > shownMax ? `the fullest ${shownMax} of ${whole(total)}` : "fullest first";
  fill(byId("credit-note"), isWhole ? order : toned("bad", "some use is not known"));
  showLimits(limits);
}
