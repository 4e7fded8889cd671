// Draws /api/v1/overview: the firm, its desks, gateways and nodes.

import { holderName } from "./account.js";
import { listDesks, showDesk } from "./accounts.js";
import { fullerUsage, isHeldByCredit } from "./credit.js";
import { age, compact, exact, few, latency, percent, spaced, whole } from "./format.js";
import { markSorted, sortedBy, table } from "./table.js";
import { byId, chart, element, fill, meter, pill, tile, toned } from "./widgets.js";

const deskView = { sort: "usage", order: "desc" };
let latestDesks = [];

const ordersOf = (rates) => rates.approved_per_s + rates.blocked_per_s + rates.refused_per_s;
const flagged = (count, tone) => toned(count > 0 ? tone : "quiet", whole(Math.ceil(count)));
// A sum that lacks some accounts would pass for the whole.
const ifWhole = (show) => (totals) => (totals.unknown > 0 ? "–" : show(totals));
const leftText = (totals) => compact(isHeldByCredit(totals) ? totals.credit_left : totals.room);
const ifUp = (show) => (gateway) => (gateway.state === "down" ? "–" : show(gateway));
const ifKnown = (show) => ifUp((gateway) => (gateway.held === null ? "unknown" : show(gateway)));

const showDenials = table(
  "denials",
  [
    ["Reason", "", (each) => element("span", { title: each.meaning }, spaced(each.reason))],
    [
      "Answer",
      "",
      (each) => (each.verdict === "block" ? pill("quiet", "blocked") : pill("warn", "refused")),
    ],
    [
      "Per second",
      "number",
      (each) => (each.per_s < 10 ? each.per_s.toFixed(1) : whole(each.per_s)),
    ],
  ],
  { empty: "No order was denied" },
);

const showDesks = table(
  "desks",
  [
    ["Desk", "name", (each) => each.name, "name"],
    ["Accounts", "number spare", ifWhole((each) => whole(each.accounts)), "accounts"],
    ["Equity", "number spare", ifWhole((each) => compact(each.equity)), "equity"],
    ["Margin", "number spare", ifWhole((each) => compact(each.margin)), "margin"],
    ["Exposure", "number spare", ifWhole((each) => compact(each.exposure)), "exposure"],
    ["Left", "number", ifWhole((each) => leftText(each) + (isHeldByCredit(each) ? " of credit" : "")), "room"],
    ["Lacking", "number", ifWhole((each) => flagged(each.shortfall, "bad")), "shortfall"],
    ["Used", "number", (each) => (each.unknown > 0 ? "unknown" : meter(fullerUsage(each))), "usage"],
    ["Deficits", "number spare", ifWhole((each) => flagged(each.deficits, "bad")), "deficits"],
  ],
  {
    onPick: (desk) => showDesk(desk.name),
    onSort: (sort) => {
      Object.assign(deskView, sortedBy(deskView, sort));
      sortDesks({ reorder: true });
    },
  },
);

function sortDesks(options) {
  const { sort, order } = deskView;
  const keyOf = (desk) => {
    if (sort === "usage") return fullerUsage(desk);
    return sort === "room" && isHeldByCredit(desk) ? desk.credit_left : desk[sort];
  };
  const compare = (a, b) => {
    if (sort === "name") return a.name.localeCompare(b.name);
    return (sort === "usage" && a.deficit - b.deficit) || (keyOf(a) ?? 1e9) - (keyOf(b) ?? 1e9);
  };
  const sorted = latestDesks.toSorted((a, b) => (order === "asc" ? compare(a, b) : compare(b, a)));
  showDesks(sorted, options);
  markSorted("desks", deskView);
}

const gatewayTones = { ready: "good", not_ready: "warn", killed: "bad", down: "bad" };
const showGateways = table("gateways", [
  ["Gateway", "", holderName],
  ["State", "", (each) => pill(gatewayTones[each.state], each.state)],
  ["Orders/s", "number", ifUp((each) => whole(ordersOf(each)))],
  ["Blocked/s", "number", ifUp((each) => flagged(each.blocked_per_s, ""))],
  ["Refused/s", "number", ifUp((each) => flagged(each.refused_per_s, "warn"))],
  ["Check p99", "number", (each) => latency(each.check_p99_ns)],
  ["Saved p99", "number", (each) => latency(each.saved_p99_ns)],
  ["Open orders", "number", ifUp((each) => whole(each.open_orders))],
  ["Budget", "number", ifKnown((each) => compact(each.held))],
  ["Spent", "number", ifKnown((each) => meter(each.held > 0 ? 1 - each.free / each.held : 0))],
]);

const lamp = (node) =>
  element("span", {
    className: `lamp ${node.up ? "good" : "bad"}`,
    title: `${node.name} is ${node.up ? "up" : "down"}`,
  });
const showNodes = table("nodes", [
  ["Role", "", ([role]) => role],
  ["Up", "number", ([, nodes]) => `${nodes.filter((node) => node.up).length} of ${nodes.length}`],
  ["Each node", "prose", ([, nodes]) => nodes.map(lamp)],
]);

const showHeld = table(
  "held",
  [
    ["Holder", "", holderName],
    ["Held", "number", (each) => compact(each.held)],
    ["Why", "prose quiet", (each) => each.why],
  ],
  { empty: "None that a ledger has told of" },
);

function riskTiles({ firm, recent }) {
  const sum = (name, value, note, tone) =>
    firm.unknown > 0
      ? tile(name, "Unknown", `for ${whole(firm.unknown)} accounts`, "warn")
      : tile(name, value, note, tone);
  const usage = firm.usage === null ? "no equity" : `${percent(firm.usage)} is used`;
  const lacks = firm.shortfall > 0 ? `; some lack ${compact(firm.shortfall)}` : "";
  const exposureNote =
    firm.unaccounted > 0
      ? `silent gateways hold ${compact(firm.unaccounted)} more`
      : "at most, in open orders and new fills";
  return [
    sum("Equity", compact(firm.equity), `in ${whole(firm.accounts)} accounts`),
    sum("Margin", compact(firm.margin), `oldest run ${age(firm.oldest_run_s)}`),
    sum("Exposure", compact(firm.exposure), exposureNote),
    sum("Lost to prices", compact(firm.price_cost), `${recent.runs_per_s.toFixed(1)} runs a second`),
    sum("Left", leftText(firm), (isHeldByCredit(firm) ? "of its credit limit" : usage) + lacks),
    sum(
      "Accounts in deficit",
      whole(firm.deficits),
      `and ${whole(firm.stopped)} stopped`,
      firm.deficits + firm.stopped > 0 ? "bad" : "",
    ),
  ];
}

function trafficTiles({ recent }) {
  const orders = ordersOf(recent);
  const refused = orders > 0 ? (recent.refused_per_s / orders) * 1e6 : 0;
  const rate = (value) => (recent.seconds > 0 ? compact(value) : "–");
  return [
    tile("Orders per second", rate(orders), `${rate(recent.fills_per_s)} fills per second`),
    tile("Refused per million", rate(refused), "neither yes nor no", refused >= 1000 ? "warn" : ""),
    tile("Check p99", latency(recent.check_p99_ns), `median ${latency(recent.check_p50_ns)}`),
    tile("Saved p99", latency(recent.saved_p99_ns), `median ${latency(recent.saved_p50_ns)}`),
  ];
}

function stormText({ storm, recent, firm }) {
  if (firm.unknown > 0) return "unknown";
  if (storm.shocked === 0) return "none awaits a run";
  const left = recent.runs_per_s > 0 ? `, about ${age(storm.shocked / recent.runs_per_s)}` : "";
  return toned("warn", `${whole(storm.shocked)} of ${whole(storm.peak)} await a run${left}`);
}

const controlsText = (controls) =>
  Object.entries(controls)
    .filter(([, value]) => value !== 0)
    .map(([name, value]) => `${spaced(name)} ${exact(value)}`)
    .join(", ") || "none";

function ruleLines({ controls, own_controls, terms_by_hand, restricted, closable, traders }) {
  const symbols = restricted.map((each) => (closable.includes(each) ? `${each} (may close)` : each));
  return [
    `Controls: ${controlsText(controls)}`,
    ...own_controls.map((each) => `For ${each.scope} ${each.target}: ${controlsText(each.controls)}`),
    ...traders
      .filter((each) => each.executions_max)
      .map((each) => `Trader ${each.name}: ${each.executions} of ${each.executions_max} executions`),
    ...terms_by_hand.map((line) => `Terms ${spaced(line)}`),
    `Restricted, with their options: ${symbols.join(", ") || "none"}`,
  ].map((line) => element("div", {}, line));
}

export function showOverview(overview) {
  const { rules, shards, nodes, desks, trend } = overview;
  fill(byId("clock"), `${overview.time.slice(11, 19)} UTC · ${overview.login ?? overview.role}`);
  fill(byId("tiles"), ...riskTiles(overview), ...trafficTiles(overview));
  chart("orders-chart", trend, {
    blocked: "blocked_per_s",
    refused: "refused_per_s",
    approved: "approved_per_s",
  });
  chart("storm-chart", trend, { shocked: "shocked" });
  fill(byId("storm"), stormText(overview));
  showDenials(overview.recent.denials.sort((a, b) => b.per_s - a.per_s));
  listDesks(desks.map((desk) => desk.name));
  latestDesks = desks;
  sortDesks();
  showGateways(overview.gateways);
  const roles = {};
  for (const node of nodes) (roles[node.name.split(":")[0]] ??= []).push(node);
  showNodes(Object.entries(roles));
  fill(byId("leaders"), `shards led by ${few(shards.map((shard) => shard.leader ?? "nobody"))}`);
  showHeld(overview.held);
  fill(byId("controls"), ...(rules ? ruleLines(rules) : ["The controls are unknown"]));
}
