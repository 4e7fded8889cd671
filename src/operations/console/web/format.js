// Numbers and times, short enough for a table.

const compactFormat = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});
const wholeFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

export const whole = (value) => wholeFormat.format(Math.round(value) || 0);
export const compact = (value) =>
  Math.abs(value) < 1000 ? whole(value) : compactFormat.format(value);
export const percent = (share) => `${(share * 100).toFixed(1)}%`;
export const plural = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;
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
  if (seconds < 100) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 6000 ? `${whole(seconds / 60)} min` : `${whole(seconds / 3600)} h`;
}
