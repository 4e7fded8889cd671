// The dialog for every command, and what the page lets its user do.

import { call } from "./api.js";
import { byId, fill, toned } from "./widgets.js";

const repeatAfterMs = 500;
const form = byId("command-form");
const fields = form.elements;
let hasLogin = false;
// It lasts until a field changes, so a second click or a retry is the same command.
let commandId = "";

export const scopeName = ({ scope, target }) =>
  scope === "firm" ? "the whole firm" : `${scope} ${target}`;

export const announceChange = () => document.dispatchEvent(new Event("commanded"));

export function showRights({ role, login }) {
  hasLogin = Boolean(login);
  byId("account-actions").hidden = role !== "operator";
  for (const button of [byId("kill"), byId("act")]) {
    button.disabled = role !== "operator";
    button.title = button.disabled ? "Needs the link from: headroom console --login NAME" : "";
  }
}

function submitText(action) {
  const scope = scopeName({ scope: fields.scope.value, target: fields.target.value });
  if (action === "kill") return `Stop ${scope}`;
  return action === "revive" ? `Revive ${scope}` : byId("action").selectedOptions[0].text;
}

function startAfresh() {
  const action = byId("action").value;
  const hasTarget = ["kill", "revive"].includes(action) && fields.scope.value !== "firm";
  const parts = [action, hasTarget && "target", !hasLogin && "shared"];
  for (const label of form.querySelectorAll("[data-for]")) {
    label.hidden = !label.dataset.for.split(" ").some((each) => parts.includes(each));
    label.control.disabled = label.hidden;
  }
  fields.target.dataset.names = fields.scope.value;
  fields.amount.placeholder = action === "cap" ? "such as 2500.50, or none" : "such as 2500.50";
  Object.assign(byId("command-submit"), {
    textContent: submitText(action),
    className: action === "kill" ? "danger" : "",
    disabled: false,
  });
  fill(byId("command-result"));
  commandId = crypto.getRandomValues(new BigUint64Array(1))[0].toString(16);
}

export function openCommandDialog(action, { scope = "firm", target = "" } = {}) {
  form.reset();
  byId("action").value = action;
  fields.scope.value = scope;
  fields.target.value = target;
  fields.account.value = scope === "account" ? target : "";
  fields.who.value = sessionStorage.getItem("who") ?? "";
  startAfresh();
  byId("command-dialog").showModal();
}

async function give(action, body) {
  try {
    const { state, message, still_stopped_by } = await call(`commands/${action}`, body);
    const tone = state === "in_force" && !still_stopped_by ? "good" : "warn";
    return { tone, text: `It is ${message}.`, isFinal: state !== "saved" };
  } catch (error) {
    const text = error.status ? error.message : "No answer came, so it may or may not be saved.";
    return { tone: "bad", text, isFinal: error.status < 500 };
  }
}

form.oninput = startAfresh;
fields.scope.onchange = byId("action").onchange = startAfresh;
form.onsubmit = async (event) => {
  event.preventDefault();
  const action = byId("action").value;
  const body = { ...Object.fromEntries(new FormData(form)), id: commandId };
  if (body.who) sessionStorage.setItem("who", body.who);
  byId("command-submit").disabled = true;
  fill(byId("command-result"), "Waiting for every gateway…");
  // A kill is seen through even if its dialog is closed, until another command is begun.
  while (body.id === commandId && (action === "kill" || byId("command-dialog").open)) {
    const { tone, text, isFinal } = await give(action, body);
    announceChange();
    if (body.id !== commandId) return;
    fill(byId("command-result"), toned(tone, isFinal ? text : `${text} Still trying…`));
    byId("command-submit").disabled = !isFinal || tone !== "bad";
    if (isFinal) return;
    await new Promise((resume) => setTimeout(resume, repeatAfterMs));
  }
};
