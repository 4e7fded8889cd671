// Signs in, and refreshes the page once a second while it is visible, and after each command.

import { refreshAccounts } from "./accounts.js";
import { call, hasToken, setToken, takeTokenFromLink } from "./api.js";
import { openKillDialog } from "./kill.js";
import { showOverview } from "./overview.js";
import { byId, fill, table } from "./widgets.js";

const refreshEveryMs = 1000;
const main = document.querySelector("main");

const showActions = table(
  "actions",
  [
    ["When", "quiet", (each) => each.time.slice(0, 19).replace("T", " ")],
    ["Who", "name", (each) => each.who],
    ["What", "prose", (each) => each.what],
    ["Why", "prose quiet", (each) => each.why],
  ],
  { empty: "No operator has acted yet" },
);

function showSignIn(shown) {
  byId("sign-in").hidden = !shown;
  main.hidden = shown;
}

async function refresh() {
  if (!hasToken()) return showSignIn(true);
  try {
    const overview = await call("overview");
    showSignIn(false);
    showOverview(overview);
    await Promise.all([
      refreshAccounts(),
      call("actions").then((reply) => showActions(reply.actions)),
    ]);
    byId("offline").hidden = true;
  } catch (error) {
    byId("offline").hidden = error.status === 401;
    fill(byId("offline"), `These figures are out of date: ${error.message}`);
    if (error.status === 401) {
      setToken("");
      fill(byId("sign-in-error"), "That token is not this cluster's.");
      showSignIn(true);
    }
  }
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
byId("kill-form").addEventListener("commanded", refreshInTurn);
byId("kill").onclick = () => openKillDialog("kill", { scope: "firm" });
for (const button of document.querySelectorAll("[data-closes]")) {
  button.onclick = () => button.closest("dialog").close();
}
window.onhashchange = takeTokenFromLink;
takeTokenFromLink();
keepRefreshing();
