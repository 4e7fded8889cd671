// The dialog for the kill switch and its undo.

import { call } from "./api.js";
import { byId, fill, toned } from "./widgets.js";

const form = byId("kill-form");
const fields = form.elements;
let action = "kill";

export const scopeName = ({ scope, target }) =>
  scope === "firm" ? "the whole firm" : `${scope} ${target}`;

function showScope() {
  const isFirm = fields.scope.value === "firm";
  byId("target-row").hidden = fields.target.disabled = isFirm;
  const name = scopeName({ scope: fields.scope.value, target: fields.target.value });
  byId("kill-submit").textContent = `${action === "kill" ? "Stop" : "Revive"} ${name}`;
}

export function openKillDialog(chosen, { scope, target = "" }) {
  action = chosen;
  form.reset();
  fields.scope.value = scope;
  fields.target.value = target;
  fields.who.value = sessionStorage.getItem("who") ?? "";
  byId("kill-title").textContent = action === "kill" ? "Kill switch" : "Undo a kill switch";
  byId("cancel-row").hidden = action !== "kill";
  byId("kill-submit").className = action === "kill" ? "danger" : "";
  fill(byId("kill-result"));
  showScope();
  byId("kill-dialog").showModal();
}

form.oninput = form.onchange = showScope;
form.onsubmit = async (event) => {
  event.preventDefault();
  const body = Object.fromEntries(new FormData(form));
  if (body.cancel) body.cancel = true;
  sessionStorage.setItem("who", body.who);
  byId("kill-submit").disabled = true;
  fill(byId("kill-result"), "Waiting for every gateway…");
  try {
    const receipt = await call(`commands/${action}`, body);
    fill(
      byId("kill-result"),
      toned(receipt.state === "in_force" ? "good" : "warn", `It is ${receipt.message}.`),
    );
  } catch (error) {
    const text = error.status
      ? error.message
      : "No answer came, so it may or may not be saved. Try again.";
    fill(byId("kill-result"), toned("bad", text));
  }
  byId("kill-submit").disabled = false;
  form.dispatchEvent(new Event("commanded"));
};
