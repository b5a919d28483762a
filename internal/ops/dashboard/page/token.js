// The link's token. It moves out of the address bar, where a screenshot would give it away, to storage
// that only this port's pages can read. It is this tab's alone until the viewer has accepted it, so a
// link that was cut short cannot spoil the other tabs.

function takeToken() {
  if (!location.hash) return;
  sessionStorage.setItem("token", location.hash.slice(1));
  // A copied address has no token, so whoever opened one was sent for the link. Now they get what they came for.
  history.replaceState(null, "", location.pathname + (location.search || (localStorage.getItem("wanted") ?? "")));
}
addEventListener("hashchange", takeToken);
takeToken();

export const token = () => sessionStorage.getItem("token") ?? localStorage.getItem("token") ?? "";

// judgeToken takes the viewer's word on a token that this tab has shown.
export function judgeToken(shown, accepted) {
  if (shown !== token()) return;
  if (accepted && sessionStorage.getItem("token")) {
    localStorage.setItem("token", shown);
    localStorage.removeItem("wanted");
    sessionStorage.removeItem("token");
  } else if (!accepted && location.search && !sessionStorage.getItem("token")) {
    localStorage.setItem("wanted", location.search);
  }
}
