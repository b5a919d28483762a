// The buttons that download a file.

import { save } from "./ask.js";
import { element, fill, trouble } from "./draw.js";
import { allFilled, place } from "./route.js";

const passing = new Map(); // the problems of an outage, with the times at which they were shown
const leastShownMs = 5000;

// endOutage takes those away, since the cluster answers again.
export function endOutage() {
  for (const [problem, at] of passing) if (Date.now() - at > leastShownMs && passing.delete(problem)) fill(problem);
}

for (const bar of document.querySelectorAll(".bar:has([data-save])")) {
  const problem = element("div", "problem");
  bar.after(problem);
  bar.addEventListener("submit", () => fill(problem));
  for (const button of bar.querySelectorAll("[data-save]")) {
    button.addEventListener("click", async () => {
      // The file is of what the form says now, and the page shows the same.
      button.form?.requestSubmit();
      button.disabled = true;
      const toldAlready = (error) => bar.parentElement.querySelector("#accounts")?.textContent.includes(error.message);
      const error = await save(button.dataset.save, place()).catch((failure) => allFilled().then(() => failure));
      fill(problem, ...(error && !toldAlready(error) ? trouble(error) : []));
      if (error && !error.lasting) passing.set(problem, Date.now());
      else passing.delete(problem);
      button.disabled = false;
    });
  }
}
