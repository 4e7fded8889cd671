// The stocks and futures that have moved most.

import { call } from "./api.js";
import { price, signedPercent } from "./format.js";
import { table } from "./table.js";
import { byId, fill, pill, toned } from "./widgets.js";

const showPrices = table(
  "prices",
  [
    ["Symbol", "name", (each) => [each.symbol, each.doubted ? pill("bad", "in doubt") : ""]],
    ["Price", "number", (each) => price(each.price)],
    ["Since opening", "number", (each) => signedPercent(each.move)],
  ],
  { empty: "Unknown" },
);

export async function refreshPrices() {
  const { fresh, prices } = await call("prices");
  fill(byId("prices-note"), fresh ? "largest move first" : toned("bad", "stale"));
  showPrices(prices);
}
