// Tiles, meters and charts. All text goes in as text nodes, so no name can become markup.

import { compact, percent, spaced, whole } from "./format.js";

export const byId = (id) => document.getElementById(id);

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

// Leaves unchanged content alone, so that a refresh keeps the focus and any selected text.
export function fill(parent, ...children) {
  const next = parent.cloneNode(false);
  next.append(...children);
  if (!next.isEqualNode(parent)) parent.replaceChildren(...next.childNodes);
}

export const button = (text, onclick, more) => element("button", { onclick, ...more }, text);
export const notice = (tone, ...parts) => element("div", { className: `notice ${tone}` }, ...parts);
export const toned = (tone, text) => element("span", { className: tone }, text);
export const pill = (tone, text) => toned(`pill ${tone}`, spaced(text));
export const signed = (amount) => toned(amount < 0 ? "bad" : "", whole(amount));

const badFlags = ["deficit", "killed", "stopped", "held_fills", "alarm"];
export const pills = (flags) =>
  flags
    .filter((flag) => flag !== "warning" || !flags.includes("alarm"))
    .map((flag) => pill(badFlags.includes(flag) ? "bad" : "warn", flag));

export const levels = { warn_at: 1, alarm_at: 1 };

// A share of null is a use with no equity behind it.
export function meter(share) {
  share ??= Infinity;
  const tone = share >= levels.alarm_at ? "bad" : share >= levels.warn_at ? "warn" : "approved";
  const bar = element("i", { className: tone });
  bar.style.width = `${Math.min(100, Math.max(0, share * 100)).toFixed(0)}%`;
  return [share > 1 ? "over" : percent(share), element("span", { className: "meter" }, bar)];
}

export const tile = (name, value, note, tone = "") =>
  element(
    "div",
    { className: "tile" },
    element("span", {}, name),
    element("b", { className: tone }, value),
    element("span", {}, note),
  );

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

// `series` maps a class to the field of a sample that it plots.
export function chart(id, samples, series) {
  const root = byId(id);
  const [left, top, right, bottom] = [40, 6, root.clientWidth - 2, root.clientHeight - 18];
  const span = Math.max(30, Math.ceil((samples[0]?.age_s ?? 0) / 30) * 30);
  const highest = Math.max(
    10,
    ...samples.flatMap((each) => Object.values(series).map((field) => each[field])),
  );
  const step = 10 ** Math.floor(Math.log10(highest));
  const ceiling = [1, 1.4, 2, 3, 4, 6, 8, 10].find((each) => each * step >= highest) * step;
  const x = (seconds) => right - (seconds / span) * (right - left);
  const y = (value) => bottom - (value / ceiling) * (bottom - top);
  const label = (text, atX, atY, anchor) =>
    shape("text", { x: atX, y: atY, "text-anchor": anchor }, text);

  const parts = [0, ceiling / 2, ceiling].flatMap((value) => [
    shape("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
    label(compact(value), left - 6, y(value) + 4, "end"),
  ]);
  parts.push(
    label(`${span} s ago`, left, bottom + 15, "start"),
    label("now", right, bottom + 15, "end"),
  );
  for (const [tone, field] of samples.length > 1 ? Object.entries(series) : []) {
    const points = samples.map((each) => `${x(each.age_s)},${y(each[field])}`).join(" ");
    const floor = `${right},${bottom} ${x(samples[0].age_s)},${bottom}`;
    parts.push(
      shape("polygon", { class: tone, points: `${points} ${floor}` }),
      shape("polyline", { class: tone, points }),
    );
  }
  root.replaceChildren(shape("svg", { "aria-hidden": true }, ...parts));
}
