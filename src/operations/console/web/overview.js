// Draws /api/v1/overview: the firm, its alerts, desks, gateways and nodes.

import { holderName, listDesks, showDesk } from "./accounts.js";
import { age, compact, latency, percent, plural, spaced, whole } from "./format.js";
import { openKillDialog, scopeName } from "./kill.js";
import { byId, chart, element, fill, meter, pill, table, tile, toned } from "./widgets.js";

const killsListedMax = 8;

const ordersOf = (rates) => rates.approved_per_s + rates.blocked_per_s + rates.refused_per_s;
const usageOf = (totals) => (totals.limit > 0 ? totals.exposure / totals.limit : 0);
const flagged = (count, tone) => toned(count > 0 ? tone : "quiet", whole(Math.ceil(count)));
const few = (names) =>
  names.slice(0, 4).join(", ") + (names.length > 4 ? ` and ${names.length - 4} more` : "");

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
    ["Desk", "name", (each) => each.name],
    ["Accounts", "number", (each) => whole(each.accounts)],
    ["Exposure", "number", (each) => compact(each.exposure)],
    ["Limit used", "number", (each) => meter(usageOf(each))],
    ["Deficits", "number", (each) => flagged(each.deficits, "bad")],
  ],
  { onPick: (desk) => showDesk(desk.name) },
);

const showGateways = table("gateways", [
  ["Gateway", "", (each) => `gateway:${each.gateway}`],
  [
    "State",
    "",
    (each) => pill({ ready: "good", not_ready: "warn", down: "bad" }[each.state], each.state),
  ],
  ["Orders/s", "number", (each) => whole(ordersOf(each))],
  ["Blocked/s", "number", (each) => flagged(each.blocked_per_s, "")],
  ["Refused/s", "number", (each) => flagged(each.refused_per_s, "warn")],
  ["Check p99", "number", (each) => latency(each.check_p99_ns)],
  ["Saved p99", "number", (each) => latency(each.saved_p99_ns)],
  ["Open orders", "number", (each) => whole(each.open_orders)],
  ["Budget", "number", (each) => compact(each.held)],
  ["Spent", "number", (each) => meter(each.held > 0 ? 1 - each.free / each.held : 0)],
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
  { empty: "Live gateways hold all the budget" },
);

function killNotices({ rules, role }) {
  const kills = rules?.kills ?? [];
  const notices = kills.slice(0, killsListedMax).map((kill) => {
    const text = `Kill switch on for ${scopeName(kill)}${kill.cancel ? ", cancelling its orders" : ""}`;
    const undo = element("button", { onclick: () => openKillDialog("revive", kill) }, "Revive");
    return element("div", { className: "notice bad" }, text, role === "operator" ? undo : "");
  });
  if (kills.length > notices.length)
    notices.push(toned("notice bad", `and ${kills.length - notices.length} more`));
  return notices;
}

function faults({ shards, nodes, gateways }) {
  const down = nodes.filter((node) => !node.up).map((node) => node.name);
  const unready = gateways.filter((each) => each.state === "not_ready").map(holderName);
  return [
    ...shards.map((shard, index) => {
      if (!shard.leader) return `Shard ${index} has no leader: its accounts are left out below`;
      if (!shard.opened) return `Shard ${index} is doing its opening runs`;
      if (shard.risk_workers === 0) return `Shard ${index} has no risk worker`;
      return (
        shard.commands_lacking > 0 &&
        `Shard ${index} lacks ${plural(shard.commands_lacking, "command")}`
      );
    }),
    down.length > 0 && `Down: ${few(down)}`,
    unready.length > 0 && `Not ready: ${few(unready)}`,
  ].filter(Boolean);
}

function showTiles({ firm, recent, held }) {
  const orders = ordersOf(recent);
  const refused = orders > 0 ? (recent.refused_per_s / orders) * 1e6 : 0;
  const stuck = held
    .filter((each) => each.state !== "adopted")
    .reduce((sum, each) => sum + each.held, 0);
  fill(
    byId("tiles"),
    tile("Orders per second", compact(orders), `${compact(recent.fills_per_s)} fills per second`),
    tile(
      "Refused per million",
      whole(refused),
      "neither yes nor no",
      refused >= 1000 ? "warn" : "",
    ),
    tile(
      "Check, 99th percentile",
      latency(recent.check_p99_ns),
      `median ${latency(recent.check_p50_ns)}`,
    ),
    tile(
      "Saved, 99th percentile",
      latency(recent.saved_p99_ns),
      `median ${latency(recent.saved_p50_ns)}`,
    ),
    tile(
      "Exposure",
      compact(firm.exposure),
      `${percent(usageOf(firm))} of ${compact(firm.limit)} in limits`,
    ),
    tile(
      "Accounts in deficit",
      whole(firm.deficits),
      firm.deficits > 0
        ? `${compact(firm.deficit)} over their limits`
        : `of ${whole(firm.accounts)}`,
      firm.deficits > 0 ? "bad" : "",
    ),
    tile(
      "Risk runs per second",
      recent.runs_per_s.toFixed(1),
      `oldest result ${age(firm.oldest_run_s)}`,
    ),
    tile("Budget held back", compact(stuck), "of lost gateways", stuck > 0 ? "warn" : ""),
  );
}

function stormText({ storm, recent }) {
  if (storm.shocked === 0) return "none awaits a run";
  const left = recent.runs_per_s > 0 ? `, about ${age(storm.shocked / recent.runs_per_s)}` : "";
  return toned("warn", `${whole(storm.shocked)} of ${whole(storm.peak)} await a run${left}`);
}

function rulesText({ controls, restricted }) {
  const each = Object.entries(controls).map(
    ([name, value]) => `${spaced(name)} ${value === 0 ? "off" : value.toLocaleString("en")}`,
  );
  return `Controls: ${each.join(" · ")} · restricted symbols: ${few(restricted) || "none"}`;
}

export function showOverview(overview) {
  const { rules, shards, nodes, desks, trend } = overview;
  const problems = faults(overview);
  const stopped = rules?.day_closed || rules?.kills.some((kill) => kill.scope === "firm");
  const day = rules?.day_closed ? "closed" : stopped ? "stopped" : "open";
  fill(
    byId("state"),
    rules ? pill(stopped ? "bad" : "good", `Day ${rules.day}: ${day}`) : "",
    problems.length > 0 ? pill("warn", "Degraded") : pill("good", `All ${nodes.length} nodes up`),
  );
  fill(byId("clock"), `${overview.time.slice(11, 19)} UTC · ${overview.role}`);
  byId("kill").hidden = false;
  byId("kill").disabled = byId("kill-account").hidden = overview.role !== "operator";
  byId("kill").title = byId("kill").disabled
    ? "Needs the link from: headroom console --operator"
    : "";
  fill(
    byId("notices"),
    ...killNotices(overview),
    ...problems.map((text) => toned("notice warn", text)),
  );
  showTiles(overview);
  chart("orders-chart", trend, {
    blocked: "blocked_per_s",
    refused: "refused_per_s",
    approved: "approved_per_s",
  });
  chart("storm-chart", trend, { shocked: "shocked" });
  fill(byId("storm"), stormText(overview));
  showDenials(overview.recent.denials.sort((a, b) => b.per_s - a.per_s));
  listDesks(desks.map((desk) => desk.name));
  showDesks(desks.sort((a, b) => b.exposure - a.exposure));
  showGateways(overview.gateways);
  const roles = {};
  for (const node of nodes) (roles[node.name.split(":")[0]] ??= []).push(node);
  showNodes(Object.entries(roles));
  fill(byId("leaders"), `shards led by ${few(shards.map((shard) => shard.leader ?? "nobody"))}`);
  showHeld(overview.held);
  fill(byId("controls"), rules ? rulesText(rules) : "");
}
