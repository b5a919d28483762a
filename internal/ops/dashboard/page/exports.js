// The buttons that download a file.

import { save } from "./ask.js";
import { element, fill, trouble } from "./draw.js";
import { when } from "./numbers.js";
import { allFilled, place } from "./route.js";

const passing = new Map(); // the problems of an outage, with the times at which they were shown
const leastShownMs = 5000;

// endOutage puts those in the past, since the cluster answers again. The user may have looked away, so they stay.
export function endOutage() {
  for (const [problem, at] of passing) {
    if (Date.now() - at > leastShownMs && passing.delete(problem)) fill(problem, ...trouble({ message: `The export failed at ${when(at)}, and no file was saved. Try it again.` }));
  }
}

for (const bar of document.querySelectorAll(".bar:has([data-save])")) {
  const problem = element("div", "problem");
  bar.after(problem);
  bar.addEventListener("submit", () => {
    passing.delete(problem);
    fill(problem);
  });
  for (const button of bar.querySelectorAll("[data-save]")) {
    button.addEventListener("click", async () => {
      // The file is of what the form says now, and the page shows the same.
      button.form?.requestSubmit();
      button.disabled = true;
      // The report's own message of an outage goes when that ends.
      const toldAlready = (error) => error.lasting && bar.parentElement.querySelector("#accounts")?.textContent.includes(error.message);
      const error = await save(button.dataset.save, place()).catch((failure) => allFilled().then(() => failure));
      fill(problem, ...(error && !toldAlready(error) ? trouble(error) : []));
      if (error && !error.lasting) passing.set(problem, Date.now());
      else passing.delete(problem);
      button.disabled = false;
    });
  }
}
