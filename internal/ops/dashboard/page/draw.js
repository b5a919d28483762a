// Elements and canvases. Strings become text nodes here, and are never parsed.

export const $ = (selector) => document.querySelector(selector);

export function element(tag, className, ...children) {
  const e = document.createElement(tag);
  if (className) e.className = className;
  e.append(...children);
  return e;
}

// fill replaces a container's children only if they differ, so that a selection
// in text that has not changed outlives each second's update.
export function fill(container, ...children) {
  const next = container.cloneNode(false);
  next.append(...children);
  if (!next.isEqualNode(container)) container.replaceChildren(...next.childNodes);
}

export function table(headings, rows) {
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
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
