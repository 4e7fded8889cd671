// Numbers and times, short enough for a table.

const compactFormat = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});
const wholeFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const priceFormat = new Intl.NumberFormat("en", {
  minimumFractionDigits: 2,
  maximumFractionDigits: 4,
});
const exactFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 9 });
const limitFormat = new Intl.NumberFormat("en", {
  minimumFractionDigits: 2,
  maximumFractionDigits: 9,
});

// The API gives null for what is unknown.
export const whole = (value) => (value === null ? "–" : wholeFormat.format(Math.round(value) || 0));
export const price = (value) =>
  priceFormat.format(Math.abs(value) < 1 ? value : Number(value.toFixed(2)));
// What somebody has typed is never rounded.
export const exact = (value) => exactFormat.format(value);
export const limitPrice = (value) => limitFormat.format(value);
export const signedPercent = (share) =>
  share === null ? "–" : `${share > 0 ? "+" : ""}${(share * 100).toFixed(2)}%`;
export const clock = (time) => time.slice(11, 23);
export const compact = (value) =>
  Math.abs(value) < 1000 ? whole(value) : compactFormat.format(value);
export const percent = (share) => `${(share * 100).toFixed(1)}%`;
// No part can be given of equity that is not there.
export const used = (share) => (share === null ? "over" : percent(share));
export const plural = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;
export const few = (names) =>
  names.slice(0, 4).join(", ") + (names.length > 4 ? ` and ${names.length - 4} more` : "");
export const spaced = (name) => name.replaceAll("_", " ");

// Gateways count durations in buckets that double, so a quantile is only an upper bound.
export function latency(ns) {
  if (ns === 0) return "–";
  const [size, unit] = [
    [1e9, "s"],
    [1e6, "ms"],
    [1e3, "µs"],
    [1, "ns"],
  ].find(([each]) => ns >= each);
  return `≤ ${Number((ns / size).toPrecision(3))} ${unit}`;
}

export function age(seconds) {
  if (seconds === null) return "–";
  if (seconds < 100) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 6000 ? `${whole(seconds / 60)} min` : `${whole(seconds / 3600)} h`;
}
