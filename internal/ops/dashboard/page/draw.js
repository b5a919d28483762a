// Elements and canvases. Strings become text nodes here, and are never parsed.

export const $ = (selector) => document.querySelector(selector);

export function element(tag, className, ...children) {
  const e = document.createElement(tag);
  if (className) e.className = className;
  e.append(...children);
  return e;
}

// fill changes only the nodes that differ, so that focus, a selection and an
// open <details> outlive each second's update.
export function fill(container, ...children) {
  const next = [...element("div", "", ...children).childNodes];
  while (container.childNodes.length > next.length) container.lastChild.remove();
  next.forEach((node, i) => {
    const old = container.childNodes[i];
    if (!old) return container.append(node);
    if (node.open === false) node.open = Boolean(old.open);
    if (old.cloneNode(false).isEqualNode(node.cloneNode(false))) fill(old, ...node.childNodes);
    else old.replaceWith(node);
  });
}

const selected = (container) => !getSelection().isCollapsed && getSelection().containsNode(container, true);

// fillUnlessSelected leaves figures as they are while they are being copied.
export function fillUnlessSelected(container, ...children) {
  if (!selected(container) || !container.querySelector("table")) fill(container, ...children);
}

const mouseRestsAfterMs = 3000;
let mouseMovedAt = -Infinity;
addEventListener("pointermove", (event) => {
  if (event.pointerType === "mouse") mouseMovedAt = performance.now();
});
let touched = { at: -Infinity };
for (const kind of ["touchstart", "touchmove", "touchend"]) {
  addEventListener(kind, (event) => (touched = { target: event.target, at: event.touches.length ? Infinity : performance.now() }), { passive: true });
}
addEventListener("touchcancel", () => (touched.at = performance.now()));

// fillUnlessInUse holds a list still under a finger, a mouse that has just moved, the keyboard's
// focus or a selection, so that a row can be opened or copied.
export function fillUnlessInUse(container, ...children) {
  const inUse = container.hasChildNodes() && (container.matches(":has(:focus-visible)") ||
    (performance.now() - mouseMovedAt < mouseRestsAfterMs && container.matches(":hover")) || selected(container) ||
    (performance.now() - touched.at < mouseRestsAfterMs && container.contains(touched.target)));
  container.classList.toggle("held", inUse);
  if (!inUse) fill(container, ...children);
}

// link leads to a place on this page; see route.js.
export function link(place, className, ...children) {
  return Object.assign(element("a", className, ...children), { href: `?${new URLSearchParams(place)}` });
}

export const details = (lines) => (lines.length ?
  [element("details", "note", element("summary", "", "Details"), ...lines.map((line) => element("div", "", line)))] : []);

// trouble shows an error in plain words, with any that the network gave folded away.
export const trouble = (error) => [element("p", "", ...prose(error.message)), ...details(error.detail ? [error.detail] : [])];

// table gives each cell its heading too, since a narrow screen shows a row as a few lines.
export function table(headings, rows) {
  const row = (tag, cells) => element("tr", "", ...cells.map((content, i) => {
    const cell = element(tag, "", content);
    cell.dataset.heading = headings[i];
    return cell;
  }));
  return element("table", "", row("th", headings), ...rows.map((cells) => row("td", cells)));
}

// prose sets what stands between backticks as code.
export const prose = (text) => text.split("`").map((part, i) => (i % 2 ? element("code", "", part) : part));

// surface clears a canvas, and returns it scaled to CSS pixels.
export function surface(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "11px " + getComputedStyle(canvas).fontFamily;
  return { pen, width, height };
}

// tagsOf takes anything that may have a meter's labels.
export const tagsOf = (labels) => Object.entries(labels?.tags ?? {}).map((tag) => tag.join("=")).join(", ");
