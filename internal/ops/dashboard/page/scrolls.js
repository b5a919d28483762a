// How far the page and its lists are scrolled. The browser cannot keep that through a reload, since the rows come later.

const lists = () => [...document.querySelectorAll("section[id] .scroll, .scroll[id]")].map((list) => {
  const owner = list.closest("[id]");
  return [`${owner.id} ${[...owner.querySelectorAll(".scroll")].indexOf(list)}`, list];
});

history.scrollRestoration = "manual";
addEventListener("pagehide", () => {
  if (document.querySelector("main").hidden) return;
  sessionStorage.setItem("scrolls", JSON.stringify({ page: scrollY, lists: Object.fromEntries(lists().map(([name, list]) => [name, list.scrollTop])) }));
});

export function restoreScrolls() {
  const saved = JSON.parse(sessionStorage.getItem("scrolls"));
  if (!saved) return;
  for (const [name, list] of lists()) list.scrollTop = saved.lists[name] ?? 0;
  scrollTo(0, saved.page);
}
