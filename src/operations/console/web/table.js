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

// A finger leaves :hover behind when it lifts.
let lastPointer = "";
document.addEventListener("pointerover", (event) => (lastPointer = event.pointerType));
const isPointedAt = (part) => lastPointer === "mouse" && part.matches(":hover");

// A new line in a part above would push the rows from under the pointer.
export function holdHeights() {
  const isHeld = [...document.querySelectorAll("main tbody")].some(isPointedAt);
  for (const part of document.querySelectorAll("header, main > section")) {
    part.style.height = isHeld ? `${part.getBoundingClientRect().height}px` : "";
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
// Rows that can be picked keep their places while the pointer is over them, unless the user asked
// for another list. One that has left the list meanwhile is dimmed.
export function table(id, columns, { empty = "None", onPick, onSort } = {}) {
  const root = byId(id);
  const caption = Object.assign(root.createCaption(), { textContent: empty });
  addHead(root, columns, onSort);
  const body = root.createTBody();
  let shown = [];
  return (items, { reorder = false } = {}) => {
    const isHeld = onPick && !reorder && isPointedAt(body);
    shown = isHeld ? shown.map((old) => items.find(({ name }) => name === old.name) ?? old) : items;
    caption.hidden = shown.length > 0;
    while (body.rows.length > shown.length) body.deleteRow(-1);
    shown.forEach((item, place) => {
      const row = body.rows[place] ?? body.insertRow();
      columns.forEach(([, className, content], column) => {
        const cell = row.cells[column] ?? Object.assign(row.insertCell(), { className });
        fill(cell, ...[content(item)].flat());
      });
      if (!onPick) return;
      row.classList.toggle("stale", !items.includes(item));
      row.tabIndex = 0;
      row.onclick = () => onPick(item);
      row.onkeyup = (event) => event.key === "Enter" && onPick(item);
    });
  };
}
