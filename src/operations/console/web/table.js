// Tables that are refreshed in place.

import { byId, element, fill } from "./widgets.js";

export const sortedBy = (view, sort) => {
  const ascending = view.sort === sort ? view.order === "desc" : sort === "name";
  return { sort, order: ascending ? "asc" : "desc" };
};

export function markSorted(id, { sort, order }) {
  for (const head of byId(id).tHead.rows[0].cells) {
    if (head.dataset.key === sort) head.setAttribute("aria-sort", `${order}ending`);
    else head.removeAttribute("aria-sort");
  }
}

// A pointer that has rested so long is not about to click.
const aimForMs = 5000;
let aimsUntil = 0;
document.addEventListener("pointermove", ({ pointerType }) => {
  // A finger leaves :hover behind when it lifts.
  aimsUntil = pointerType === "mouse" ? performance.now() + aimForMs : 0;
});
export const isAimedAt = (part) => performance.now() < aimsUntil && part.matches(":hover");

// A new line in a part above would push the rows from under the pointer. Only an alert may.
export function holdHeights() {
  const isHeld = [...document.querySelectorAll("main tbody")].some(isAimedAt);
  for (const part of document.querySelectorAll("header, main > section")) {
    const bound = part.id === "notices" ? "minHeight" : "height";
    part.style[bound] = isHeld ? `${part.getBoundingClientRect().height}px` : "";
  }
}

function addHead(root, columns, onSort) {
  const heads = columns.map(([title, className, , key]) => {
    const label = key ? element("button", { onclick: () => onSort(key) }, title) : title;
    const head = element("th", { className, scope: "col" }, label);
    if (key) head.dataset.key = key;
    return head;
  });
  root
    .createTHead()
    .insertRow()
    .append(...heads);
}

// A column is [title, class, item => content, sort key]. Returns a function that shows a list.
//
// Rows that can be picked keep their places while the pointer aims at them, unless the user asked
// for another list or one of them has left it. The function returns whether they did.
export function table(id, columns, { empty = "None", onPick, onSort } = {}) {
  const root = byId(id);
  const caption = root.createCaption();
  addHead(root, columns, onSort);
  const body = root.createTBody();
  let shown = [];
  return (items, { reorder = false, ifEmpty = empty } = {}) => {
    const mayHold = Boolean(onPick) && !reorder && isAimedAt(body);
    const kept = mayHold ? shown.map((old) => items.find(({ name }) => name === old.name)) : [];
    const isHeld = kept.length > 0 && kept.every(Boolean);
    shown = isHeld ? kept : items;
    fill(caption, ifEmpty);
    caption.hidden = shown.length > 0;
    while (body.rows.length > shown.length) body.deleteRow(-1);
    shown.forEach((item, place) => {
      const row = body.rows[place] ?? body.insertRow();
      columns.forEach(([, className, content], column) => {
        const cell = row.cells[column] ?? Object.assign(row.insertCell(), { className });
        fill(cell, ...[content(item)].flat());
      });
      if (!onPick) return;
      row.tabIndex = 0;
      row.onclick = () => onPick(item);
      // A dialog that Enter closes gives the focus back in time for that key's repeats and release.
      row.onkeydown = (event) => {
        if (event.key !== "Enter" || event.repeat) return;
        event.preventDefault();
        onPick(item);
      };
    });
    return isHeld;
  };
}
