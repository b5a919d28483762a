// Questions to the viewer.

import { judgeToken, token } from "./token.js";

async function request(question, form, signal, read) {
  // Behind a login proxy there is no token, and the header may carry the user's password.
  const shown = token(), headers = shown ? { Authorization: `Bearer ${encodeURIComponent(shown)}` } : {};
  let response, body;
  try {
    response = await fetch(`v1/${question}?${new URLSearchParams(form)}`, { headers, signal, redirect: "manual" });
    body = await response[response.ok ? read : "json"]();
  } catch {
    // Every answer of the viewer's own can be read, so these come from a proxy.
    if (response?.type === "opaqueredirect" || [401, 403].includes(response?.status)) throw { message: "Your login has ended. Reload the page to log in again.", lasting: true };
    throw new Error(`The dashboard's process does not answer. If it has ended, run \`reweave dashboard\` again${shown ? ", and open its new link" : ""}.`);
  }
  judgeToken(shown, response.status !== 401);
  if (!response.ok) throw { ...body, lasting: response.status < 500 };
  return body;
}

// ask throws a message, and perhaps a detail, for trouble() to show. If it is lasting, asking again will not help.
export const ask = (question, form, signal) => request(question, form, signal, "json");

// askAgain repeats a question that failed for a cause which may pass, so that no panel goes on showing an old outage.
export function askAgain(error, signal, again) {
  if (!error.lasting) setTimeout(() => signal.aborted || again(), 2000);
}

// save downloads a file such as report.csv, whose name gives its question and its format.
export async function save(name, form) {
  const [question, format] = name.split(".");
  const href = URL.createObjectURL(await request(question, { ...form, format }, null, "blob"));
  Object.assign(document.createElement("a"), { href, download: `reweave-${name}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
