// Signs in, and refreshes the page once a second while it is visible, and after each command.

import { learnKills, refreshAccount } from "./account.js";
import { refreshAccounts } from "./accounts.js";
import { refreshActions } from "./actions.js";
import { showAlerts, showNoContact } from "./alerts.js";
import { call, hasToken, setToken, takeTokenFromLink } from "./api.js";
import { openCommandDialog, showRights } from "./commands.js";
import { refreshCredit } from "./credit.js";
import { learnNames } from "./names.js";
import { showOverview } from "./overview.js";
import { refreshPrices } from "./prices.js";
import { showProposals } from "./proposals.js";
import { holdHeights } from "./table.js";
import { learnSettled } from "./sending.js";
import { byId, fill, levels } from "./widgets.js";

const refreshEveryMs = 1000;
// A request may still be answered long after this, but the page must not look live meanwhile.
const outOfDateAfterMs = 3000;
const main = document.querySelector("main");

function showSignIn(shown) {
  byId("sign-in").hidden = !shown;
  main.hidden = byId("signed-in").hidden = byId("state").hidden = byId("clock").hidden = shown;
  if (shown) for (const dialog of document.querySelectorAll("dialog")) dialog.close();
}

function showOutOfDate(cause) {
  byId("offline").hidden = false;
  main.classList.add("stale");
  fill(byId("offline"), `These figures are out of date: ${cause}`);
  showNoContact();
  byId("account-figures").hidden = byId("what-if-result").hidden = true;
  fill(byId("account-note"), `Its figures are unknown: ${cause}`);
}

async function refresh() {
  if (!hasToken()) return showSignIn(true);
  const overdue = setTimeout(showOutOfDate, outOfDateAfterMs, "the console is slow to answer");
  try {
    const overview = await call("overview");
    showSignIn(false);
    holdHeights();
    Object.assign(levels, overview.levels);
    const parts = [showRights, showProposals, showAlerts, showOverview, learnNames, learnKills];
    for (const show of [...parts, learnSettled]) show(overview);
    const panels = [refreshAccounts, refreshAccount, refreshCredit, refreshPrices, refreshActions];
    await Promise.all(panels.map((refreshPanel) => refreshPanel()));
    byId("offline").hidden = true;
  } catch (error) {
    showOutOfDate(error.message);
    byId("offline").hidden = error.status === 401;
    if (error.status === 401) {
      setToken("");
      fill(byId("sign-in-error"), "That token is not this cluster's.");
      showSignIn(true);
    }
  }
  clearTimeout(overdue);
  main.classList.toggle("stale", !byId("offline").hidden);
}

// One at a time, so that an older answer never replaces a newer one.
let refreshing = Promise.resolve();
const refreshInTurn = () => (refreshing = refreshing.then(refresh));

async function keepRefreshing() {
  if (!document.hidden) await refreshInTurn();
  setTimeout(keepRefreshing, refreshEveryMs);
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(event.target.elements.token.value);
  event.target.reset();
  refreshInTurn();
};
document.addEventListener("commanded", refreshInTurn);
byId("kill").onclick = () => openCommandDialog("kill");
byId("act").onclick = () => openCommandDialog("deposit");
byId("set-controls").onclick = () => openCommandDialog("controls");
byId("sign-out").onclick = () => {
  sessionStorage.clear();
  location.reload();
};
for (const button of document.querySelectorAll("[data-closes]")) {
  button.onclick = () => button.closest("dialog").close();
}
window.onhashchange = takeTokenFromLink;
takeTokenFromLink();
keepRefreshing();
