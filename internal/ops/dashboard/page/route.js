// What is open stands in the address, so a reload, the back button and a new tab all show the same.

import { ask, askAgain } from "./ask.js";
import { element, fill, fillUnlessSelected, trouble } from "./draw.js";
import { restoreScrolls } from "./scrolls.js";

const panels = [];

export const place = () => Object.fromEntries(new URLSearchParams(location.search));

// follow calls show with the values of a panel's keys, which its inputs also
// have, whenever they change. The signal ends the call before. If show returns
// a promise, the panel has its full height once that is settled.
export function follow(section, keys, show) {
  panels.push({ section, keys, show });
  section.tabIndex = -1;
  section.querySelector("form")?.addEventListener("submit", (event) => {
    event.preventDefault();
    go(Object.fromEntries(new FormData(event.target)));
  });
}

// fillWithAnswer returns the error, if there is one.
async function fillWithAnswer(container, question, form, signal, draw) {
  let error;
  const children = await ask(question, form, signal).then(draw, (failure) => trouble(error = failure));
  if (!signal.aborted) fillUnlessSelected(container, ...children);
  return error;
}

const showSearching = (container) => fill(container, element("p", "quiet", "Searching…"));

// showAnswer fills a container with what draw makes of an answer, or with why there is none yet.
export function showAnswer(container, question, form, signal, draw) {
  const attempt = async () => {
    const error = await fillWithAnswer(container, question, form, signal, draw);
    if (error) askAgain(error, signal, attempt);
  };
  showSearching(container);
  return attempt();
}

// keepAnswer is showAnswer, and asks again for as long as the signal lasts. It pauses for ten
// times as long as an answer took, so that a large fleet's report costs the cluster little.
export function keepAnswer(container, question, form, signal, draw) {
  const leastPauseMs = 2000, pauseFactor = 10, mostPauseMs = 30_000;
  const repeat = async (first) => {
    const began = Date.now();
    const error = (first || !document.hidden) && await fillWithAnswer(container, question, form, signal, draw);
    const costMs = error ? 0 : Date.now() - began; // an outage's wait says nothing of the cost
    setTimeout(() => signal.aborted || repeat(false), Math.min(Math.max(leastPauseMs, pauseFactor * costMs), mostPauseMs));
  };
  showSearching(container);
  return repeat(true);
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
    panel.filled = panel.show(wanted, panel.call.signal);
  }
}

// reveal brings a panel into view and gives it the focus. It scrolls again when the
// panel is filled, since the page may have been too short until then.
async function reveal(panel) {
  const { section } = panel, scroll = () => section.scrollIntoView({ block: section.offsetHeight > innerHeight ? "start" : "nearest" });
  section.focus({ preventScroll: true });
  scroll();
  await panel.filled;
  if (document.activeElement === section) scroll();
  await allFilled(); // those above it push it down
  if (document.activeElement === section) scroll();
}

export const allFilled = () => Promise.all(panels.map((panel) => panel.filled));

// start opens what the address names, once the page is on show.
export function start() {
  const named = panelOf(Object.keys(place())[0]);
  update();
  if (performance.getEntriesByType("navigation")[0]?.type !== "navigate") allFilled().then(() => requestAnimationFrame(restoreScrolls));
  else if (named) reveal(named);
  addEventListener("popstate", update);
  addEventListener("click", (event) => {
    const link = event.target.closest("a[href^='?']");
    if (!link || event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    const wanted = Object.fromEntries(new URLSearchParams(link.search));
    go(wanted);
    reveal(panelOf(Object.keys(wanted)[0]));
  });
}
