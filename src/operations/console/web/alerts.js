// The header's verdict on the firm, and the notices under it.

import { holderName } from "./account.js";
import { showFlag } from "./accounts.js";
import { call } from "./api.js";
import { announceChange, openCommandDialog, scopeName } from "./commands.js";
import { few, percent, plural } from "./format.js";
import { byId, element, fill, pill, toned } from "./widgets.js";

const widestFirst = ["firm", "desk", "gateway", "account"];
let shownKey = "";

const notice = (tone, ...parts) => element("div", { className: `notice ${tone}` }, ...parts);
const button = (text, onclick) => element("button", { onclick }, text);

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

async function settle(proposal, verb) {
  const { message } = await call(`proposals/${proposal.id}/${verb}`, {}).catch((error) => error);
  fill(byId("settled"), `${proposal.what}: ${message}`);
  announceChange();
}

function proposalNotices({ proposals, login }) {
  return proposals.map((each) =>
    notice(
      "warn",
      `${each.who} proposes to ${each.what} (${each.why})`,
      login && login !== each.who ? button("Approve", () => settle(each, "approve")) : "",
      login ? button("Reject", () => settle(each, "reject")) : "",
    ),
  );
}

function riskNotices({ firm, levels }) {
  return [
    [firm.deficits, "bad", "deficit", "in deficit"],
    [firm.stopped, "bad", "stopped", "stopped"],
    [firm.with_held_fills, "bad", "held_fills", "with fills that wait for an import"],
    [firm.alarms, "bad", "alarm", `past ${percent(levels.alarm_at)} used`],
    [firm.warnings, "warn", "warning", `past ${percent(levels.warn_at)} used`],
    [firm.shocked, "warn", "shocked", `awaiting a run after moves of up to ${percent(firm.move)}`],
  ]
    .filter(([count]) => count > 0)
    .map(([count, tone, flag, text]) => {
      const label = `${plural(count, "account")} ${text}`;
      return notice(tone, label, Object.assign(button("Show"), { value: flag }));
    });
}

function faults({ shards, nodes, gateways }) {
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
    down.length > 0 && `Down: ${few(down)}`,
    unready.length > 0 && `Not ready: ${few(unready)}`,
  ].filter(Boolean);
}

function tradingState({ rules, kills, gateways, shards, firm }) {
  if (!rules) return pill("bad", "Trading stopped: no ledger answers");
  const day = (tone, text) => pill(tone, `Day ${rules.day}: ${text}`);
  if (rules.day_closed) return day("bad", "closed");
  if (kills.some((kill) => kill.scope === "firm")) return day("bad", "stopped");
  if (shards.some((shard) => !shard.leader)) return day("bad", "a shard is stopped");
  if (!gateways.some((each) => each.state === "ready")) return day("bad", "no gateway is ready");
  const halted = firm.deficits + firm.stopped + firm.killed;
  if (halted > 0 || kills.length > 0) return day("bad", "open, with stops");
  const warns = firm.warnings > 0 || firm.shocked > 0;
  return warns ? day("warn", "open, with warnings") : day("good", "open");
}

export function showAlerts(overview) {
  const problems = faults(overview);
  const nodes = `All ${overview.nodes.length} nodes up`;
  fill(
    byId("state"),
    tradingState(overview),
    problems.length > 0 ? pill("warn", "Degraded") : pill("good", nodes),
  );
  const list = byId("notices");
  // A button that reads the same may stand for another proposal now.
  const key = overview.proposals.map((each) => each.id).join();
  if (key !== shownKey) list.replaceChildren();
  shownKey = key;
  const notices = [
    ...problems.map((text) => toned("notice warn", text)),
    ...proposalNotices(overview),
    ...killNotices(overview),
    ...riskNotices(overview),
  ];
  fill(list, ...(notices.length > 0 ? notices : [toned("notice quiet", "No alerts")]));
}

export const showNoContact = () => fill(byId("state"), pill("bad", "Unknown: no contact"));

byId("notices").onclick = ({ target }) => target.value && showFlag(target.value);
