// Questions to the viewer.

// The link's token moves to storage that only this port's pages can read, and
// out of the address bar, where a screenshot would give it away.
function takeToken() {
  if (!location.hash) return;
  localStorage.setItem("token", location.hash.slice(1));
  history.replaceState(null, "", "/" + location.search);
}
addEventListener("hashchange", takeToken);
takeToken();

async function request(question, form, signal, read) {
  const headers = { Authorization: `Bearer ${localStorage.getItem("token")}` };
  let response, body;
  try {
    response = await fetch(`v1/${question}?${new URLSearchParams(form)}`, { headers, signal });
    body = await response[response.ok ? read : "json"]();
  } catch {
    throw new Error("The dashboard's process does not answer. If it has ended, run `reweave dashboard` again, and open its new link.");
  }
  if (!response.ok) throw body;
  return body;
}

// ask throws a message, and perhaps a detail, for trouble() to show.
export const ask = (question, form, signal) => request(question, form, signal, "json");

// save downloads a file such as report.csv, whose name gives its question and its format.
export async function save(name, form) {
  const [question, format] = name.split(".");
  const href = URL.createObjectURL(await request(question, { ...form, format }, null, "blob"));
  Object.assign(document.createElement("a"), { href, download: `reweave-${name}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
