// The operators' actions, a page at a time. Only the newest page follows the cluster, since an
// older one may take a pass over the journals.

import { call } from "./api.js";
import { table } from "./table.js";
import { byId } from "./widgets.js";

const pageSize = 200;
let offset = 0;

const showActions = table(
  "actions",
  [
    ["When", "quiet", (each) => each.time.slice(0, 19).replace("T", " ")],
    ["Who", "prose", (each) => each.who],
    ["What", "prose", (each) => each.what],
    ["Why", "prose quiet", (each) => each.why],
  ],
  { empty: "No action is known" },
);

async function load(from) {
  const page = await call(from === 0 ? "actions" : `actions?offset=${from}`);
  if (from !== offset) return;
  showActions(page.actions);
  byId("newer").disabled = offset === 0;
  byId("older").disabled = !page.older;
}

export const refreshActions = () => offset === 0 && load(0);

byId("newer").onclick = () => load((offset = Math.max(0, offset - pageSize)));
byId("older").onclick = () => load((offset += pageSize));
