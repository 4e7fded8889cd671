// The dialog for every command, and what the page lets its user do.

import { exact } from "./format.js";
import { Command, giveUpKills, isAnyRepeated } from "./sending.js";
import { byId, fill, toned } from "./widgets.js";

const dialog = byId("command-dialog");
const form = byId("command-form");
const fields = form.elements;
let hasLogin = false;
let rules = null;
let watched = null;
// What the dialog sent last. While the form asks for the same, it is that command and no new one.
let last = null;

export const scopeName = ({ scope, target }) =>
  scope === "firm" ? "the whole firm" : `${scope} ${target}`;

export function showRights(overview) {
  hasLogin = Boolean(overview.login);
  rules = overview.rules;
  const mayAct = overview.role === "operator";
  byId("account-actions").hidden = !mayAct;
  for (const button of [byId("kill"), byId("act"), byId("set-controls")]) {
    button.disabled = !mayAct;
    button.title = mayAct ? "" : "Needs the link from: headroom console --login NAME";
  }
}

function submitText(action) {
  const scope = scopeName({ scope: fields.scope.value, target: fields.target.value });
  if (action === "kill") return `Stop ${scope}`;
  if (action === "close-only" && fields.lift.checked) return "Lift close-only";
  return action === "revive" ? `Revive ${scope}` : byId("action").selectedOptions[0].text;
}

// A control that is left blank stays as it is.
function showPresentControls() {
  if (!rules) return;
  const owner = byId("owner").value;
  const isOwn = (each) => each.scope === owner && each.target === fields[owner].value;
  const own = owner === "firm" ? [rules] : [...rules.own_controls, ...rules.timed_controls].filter(isOwn);
  for (const [name, firms] of Object.entries(rules.controls)) {
    const text = ({ controls, until }) => exact(controls[name]) + (until ? ` ${until}` : "");
    const set = own.filter(({ controls }) => controls[name]).map(text);
    const unset = owner === "firm" ? "now off" : "none of its own";
    const above = owner !== "firm" && firms ? `; the firm's ${exact(firms)}` : "";
    const present = (set.length > 0 ? `now ${set.join(", ")}` : unset) + above;
    fields[name].placeholder = byId("action").value === "controls" ? present : "";
  }
}

function unwatch() {
  watched?.unwatch();
  watched = null;
}

function givenFields() {
  const isGiven = ([, value]) => (value.name ?? value) !== "";
  return Object.fromEntries([...new FormData(form)].filter(isGiven));
}

// What the form would do, whoever asks for it, why, and however firmly.
function substance() {
  const matters = ([name]) => !["who", "why", "confirm"].includes(name);
  const plain = ([name, value]) => [name, value.name ?? value.trim(), value.lastModified];
  const given = Object.entries(givenFields()).filter(matters).map(plain);
  return JSON.stringify([byId("action").value, given]);
}

const isRepeat = () => last?.command.mayHaveActed && last.substance === substance();

function followForm() {
  const action = byId("action").value;
  const hasTarget = ["kill", "revive"].includes(action) && fields.scope.value !== "firm";
  const owner = ["controls", "set-terms"].includes(action) && `own-${byId("owner").value}`;
  const sort = byId("action").selectedOptions[0].parentElement.dataset.sort;
  const parts = [action, owner, sort, hasTarget && "target", !hasLogin && "shared"];
  for (const part of form.querySelectorAll("[data-for]")) {
    part.hidden = !part.dataset.for.split(" ").some((each) => parts.includes(each));
    (part.control ?? part).disabled = part.hidden;
  }
  fields.target.dataset.names = fields.scope.value;
  fields.amount.placeholder = action === "cap" ? "such as 2500.50, or none" : "such as 2500.50";
  fields.symbol.required = action !== "confirm-prices";
  fields.symbol.placeholder = fields.symbol.required ? "" : "all";
  showPresentControls();
  Object.assign(byId("command-submit"), {
    textContent: sort === "change" ? "Apply" : submitText(action),
    className: action === "kill" ? "danger" : "",
    disabled: false,
  });
  fill(byId("command-result"));
  fill(byId("command-lines"));
  if (!isRepeat()) return unwatch();
  watched = last.command;
  watched.watch();
}

export function openCommandDialog(action, { scope = "firm", target = "", symbol = "" } = {}) {
  form.reset();
  byId("action").value = action;
  fields.scope.value = scope;
  byId("owner").value = scope === "account" ? scope : "firm";
  fields.target.value = target;
  fields.symbol.value = symbol;
  fields.account.value = scope === "account" ? target : "";
  fields.who.value = sessionStorage.getItem("who") ?? "";
  last = null;
  followForm();
  dialog.showModal();
}

function showNews({ news, text, repeats }) {
  fill(byId("command-result"), toned(news.tone, text));
  fill(byId("command-lines"), news.lines?.join("\n") ?? "");
  if (news.unreadField) fields[news.unreadField].value = "";
  // The lines to check come last.
  byId("command-lines").scrollTop = byId("command-lines").scrollHeight;
  for (const button of [byId("command-submit"), byId("compare")]) {
    button.disabled = repeats || Boolean(news.isDone) || button.hidden;
  }
}

function submit(more) {
  if (isRepeat()) return last.command.run();
  const action = byId("action").value;
  const id = crypto.getRandomValues(new BigUint64Array(1))[0].toString(16);
  const body = { ...givenFields(), ...more, id };
  if (body.who) sessionStorage.setItem("who", body.who);
  if (action === "revive") giveUpKills(body);
  const label = [submitText(action), body.account, body.symbol, body.amount].filter(Boolean);
  watched = new Command({ id, action, body, label: label.join(" "), onNews: showNews });
  last = { command: watched, substance: substance() };
  watched.run();
}

form.oninput = followForm;
fields.scope.onchange = byId("action").onchange = byId("owner").onchange = followForm;
dialog.onclose = () => dialog.open || unwatch();
form.onsubmit = (event) => {
  event.preventDefault();
  submit(byId("compare").hidden ? {} : { apply: true });
};
byId("compare").onclick = () => form.reportValidity() && submit({ apply: false });
window.onbeforeunload = (event) => {
  if (watched?.repeats || isAnyRepeated()) event.preventDefault();
};
