// What is open stands in the address, so a reload, the back button and a new tab all show the same.

import { ask } from "./ask.js";
import { element, fill, trouble } from "./draw.js";

const panels = [];

export const place = () => Object.fromEntries(new URLSearchParams(location.search));

// follow calls show with the values of a panel's keys, which its inputs also
// have, whenever they change. The signal ends the call before.
export function follow(section, keys, show) {
  panels.push({ section, keys, show });
  section.querySelector("form")?.addEventListener("submit", (event) => {
    event.preventDefault();
    go(Object.fromEntries(new FormData(event.target)));
  });
}

// showAnswer fills a container with what draw makes of an answer, or with why there is none.
export async function showAnswer(container, question, form, signal, draw) {
  fill(container, element("p", "quiet", "Searching…"));
  const children = await ask(question, form, signal).then(draw, trouble);
  if (!signal.aborted) fill(container, ...children);
}

const panelOf = (key) => panels.find((panel) => panel.keys.includes(key));

// go opens a place in one panel, and leaves the others as they are. Its keys come first in the address.
export function go(wanted, { replace = false } = {}) {
  const panel = panelOf(Object.keys(wanted)[0]);
  const others = Object.entries(place()).filter(([key]) => !panel.keys.includes(key));
  const entries = replace ? [...others, ...Object.entries(wanted)] : [...Object.entries(wanted), ...others];
  history[replace ? "replaceState" : "pushState"](null, "", `?${new URLSearchParams(entries.filter(([, value]) => value !== ""))}`);
  panel.shown = null;
  update();
}

function update() {
  const now = place();
  for (const panel of panels) {
    const wanted = Object.fromEntries(panel.keys.map((key) => [key, now[key] ?? ""]));
    if (panel.shown === JSON.stringify(wanted)) continue;
    panel.shown = JSON.stringify(wanted);
    for (const input of panel.section.querySelectorAll("input")) input.value = wanted[input.name];
    panel.call?.abort();
    panel.call = new AbortController();
    panel.show(wanted, panel.call.signal);
  }
}

const reveal = () => panelOf(Object.keys(place())[0])?.section.scrollIntoView({ block: "nearest" });

// start opens what the address names, once the page is on show.
export function start() {
  update();
  if (performance.getEntriesByType("navigation")[0]?.type === "navigate") requestAnimationFrame(reveal);
  addEventListener("popstate", update);
  addEventListener("click", (event) => {
    const link = event.target.closest("a[href^='?']");
    if (!link || event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    go(Object.fromEntries(new URLSearchParams(link.search)));
    reveal();
  });
}
