// The header's verdict on the firm, and the notices under it.

import { holderName } from "./account.js";
import { showFlag } from "./accounts.js";
import { openCommandDialog, scopeName } from "./commands.js";
import { creditText } from "./credit.js";
import { few, percent, plural } from "./format.js";
import { button, byId, fill, notice, pill } from "./widgets.js";

const widestFirst = ["firm", "desk", "gateway", "login", "account", "trader"];
// packaging/alerts.yml has the same threshold.
const certificateWarningDays = 30;

function killNotices({ kills, rules, role }) {
  const rank = (kill) => widestFirst.indexOf(kill.scope);
  return [...kills]
    .sort((a, b) => rank(a) - rank(b))
    .map((kill) =>
      notice(
        "bad",
        `Kill switch on for ${scopeName(kill)}${kill.cancel ? ", cancelling its orders" : ""}`,
        rules ? "" : ", when last heard",
        role === "operator" ? button("Revive", () => openCommandDialog("revive", kill)) : "",
      ),
    );
}

function latchNotices({ rules, role }) {
  return (rules?.traders ?? [])
    .filter((each) => each.latched)
    .map(({ name, executions }) => {
      const revive = () => openCommandDialog("revive", { scope: "trader", target: name });
      const label = `Trader ${name} is stopped after ${plural(executions, "execution")}`;
      return notice("bad", label, role === "operator" ? button("Revive", revive) : "");
    });
}

function riskNotices({ firm: { at_least: firm }, levels }) {
  return [
    [firm.deficits, "bad", "deficit", "in deficit"],
    [firm.stopped, "bad", "stopped", "stopped"],
    [firm.with_held_fills, "bad", "held_fills", "with held fills"],
    [firm.alarms, "bad", "alarm", `past ${percent(levels.alarm_at)} used`],
    [firm.warnings, "warn", "warning", `past ${percent(levels.warn_at)} used`],
    [firm.shocked, "warn", "shocked", `awaiting a run; prices have moved by up to ${percent(firm.move)}`],
  ]
    .filter(([count]) => count > 0)
    .map(([count, tone, flag, text]) => {
      const label = `${plural(count, "account")} ${text}`;
      return notice(tone, label, button("Show", () => showFlag(flag)));
    });
}

function creditNotices({ credit: { fullest, flagged } }) {
  const show = () => byId("credit-panel").scrollIntoView();
  const notices = fullest.map((each) =>
    notice(each.state === "warning" ? "warn" : "bad", creditText(each), button("Show", show)),
  );
  const more = flagged - fullest.length;
  if (more === 0) return notices;
  return [...notices, notice("warn", `${plural(more, "more credit limit")} flagged`)];
}

function doubtNotices({ doubted, role }) {
  if (doubted.length === 0) return [];
  const one = doubted.length === 1 ? { symbol: doubted[0] } : {};
  const open = () => openCommandDialog("confirm-prices", one);
  const label = `Prices in doubt: ${few(doubted)}. Orders must fit both prices, and deficits may be hidden`;
  const confirm = role === "operator" ? button("Confirm", open, { id: "confirm-doubted" }) : "";
  return [notice("bad", label, confirm)];
}

const troubles = {
  "not ready": "is not ready: see headroom status",
  "no session": "has no session with its venue",
  "disk full": "has a full disk",
  "can't save": "can't save",
  refuses: "refuses to count, as records may be lost",
  waits: "waits for another keeper",
  disagrees: "disagrees with the other feed: see the ledgers' logs",
  slow: "has a slow link",
};

function warnings({ shards, nodes }) {
  const failing = shards.reduce((sum, shard) => sum + shard.runs_failing, 0);
  const daysLeft = (node) => Math.floor((node.certificate_left_s ?? Infinity) / 86400);
  const ending = nodes.filter((node) => daysLeft(node) < certificateWarningDays);
  const days = Math.min(...ending.map(daysLeft));
  const when = days < 0 ? "has expired" : `expires within ${plural(days + 1, "day")}`;
  return [
    failing > 0 && `The risk model fails for ${plural(failing, "account")}: see the ledgers' logs`,
    ending.length > 0 && `A certificate ${when}: ${few(ending.map((node) => node.name))}`,
  ].filter(Boolean);
}

function faults({ shards, nodes, gateways, credit, rules }) {
  const down = nodes.filter((node) => !node.up).map((node) => node.name);
  const unready = gateways.filter((each) => each.state === "not_ready").map(holderName);
  return [
    ...shards.map((shard, index) => {
      if (!shard.leader) return `Shard ${index} has no leader: its accounts are unknown`;
      if (!shard.opened) return `Shard ${index} is doing its opening runs`;
      if (!shard.prices_fresh) return `Shard ${index} has stale prices`;
      if (shard.risk_workers === 0) return `Shard ${index} has no risk worker`;
      return (
        shard.commands_lacking > 0 &&
        `Shard ${index} lacks ${plural(shard.commands_lacking, "command")}`
      );
    }),
    ...nodes.map((node) => node.trouble && `${node.name} ${troubles[node.trouble]}`),
    !rules && "Which kill switches are on is not known",
    credit.unknown && "The use of the credit limits is not known",
    down.length > 0 && `Down: ${few(down)}`,
    unready.length > 0 && `Not ready: ${few(unready)}`,
  ].filter(Boolean);
}

function tradingState({ rules, kills, gateways, shards, firm, credit, doubted }) {
  if (!rules) return pill("bad", "Trading stopped: no ledger answers");
  const day = (tone, text) => pill(tone, `Day ${rules.day}: ${text}`);
  if (rules.day_closed) return day("bad", "closed");
  if (kills.some((kill) => kill.scope === "firm")) return day("bad", "stopped");
  if (shards.some((shard) => !shard.leader)) return day("bad", "a shard is stopped");
  if (!gateways.some((each) => each.state === "ready")) return day("bad", "no gateway is ready");
  const known = firm.at_least;
  const halted = known.deficits + known.stopped + known.killed;
  if (halted > 0 || kills.length > 0) return day("bad", "open, with stops");
  const warns = known.warnings > 0 || known.shocked > 0 || credit.flagged > 0 || doubted.length > 0;
  return warns ? day("warn", "open, with warnings") : day("good", "open");
}

export function showAlerts(overview) {
  byId("shadow").hidden = !overview.shadow;
  document.title = overview.shadow ? "Headroom SHADOW" : "Headroom";
  document.querySelector("h1").textContent = document.title;
  const problems = faults(overview);
  const nodes = `All ${overview.nodes.length} nodes up`;
  fill(
    byId("state"),
    tradingState(overview),
    problems.length > 0 ? pill("warn", "Degraded") : pill("good", nodes),
  );
  // Each sort has its own place, so that no number of one can push another out of sight.
  const others = [...problems, ...warnings(overview)].map((text) => notice("warn", text));
  const sorts = [doubtNotices, riskNotices, creditNotices, latchNotices];
  const limits = sorts.flatMap((each) => each(overview));
  const alerts = [...limits, ...others];
  const isCalm = alerts.length + overview.kills.length === 0;
  fill(byId("risks"), ...(isCalm ? [notice("quiet", "No alerts")] : alerts));
  const count = overview.kills.length > 3 ? [notice("bad", `${overview.kills.length} kills`)] : [];
  fill(byId("kills"), ...count, ...killNotices(overview));
}

export const showNoContact = () => fill(byId("state"), pill("bad", "Unknown: no contact"));
