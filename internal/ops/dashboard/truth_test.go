//go:build integration

package dashboard

import (
	"testing"

	"github.com/chromedp/chromedp"
)

func TestBrowserShowsOnlyTheRefusalOnceItsCredentialIsRevoked(t *testing.T) {
	c := newFakeCluster(t, 30, 0)
	b := open(t, serve(t, c).Link())
	b.sees("#recent", "70b3d57ed0000001")
	b.run(`window.before = true`)
	c.mu.Lock()
	c.revoked = true
	c.mu.Unlock()
	for reloaded := false; !reloaded && t.Context().Err() == nil; { // a question that meets the reload fails
		reloaded, _ = chromedp.Run(b.ctx, chromedp.Evaluate[bool](`document.readyState === "complete" && (!window.before || performance.now() > 60000)`))
	}
	b.until(`document.body.innerText.includes("is revoked") && !document.body.textContent.includes("70b3d57ed0000001")`)
}

func TestBrowserRoundsNoLossAway(t *testing.T) {
	b := open(t, serve(t, newFakeCluster(t, 30, 0)).Link())
	b.run(`import("./numbers.js").then(({ percent }) => (window.shares = [percent(2499 / 2500, 1), percent(1 - 1e-7, 2), percent(1, 1)].join(" ")))`)
	b.until(`window.shares === "99.9% 99.99% 100%"`)
}

func TestBrowserSaysThatAnExportFailedOnceTheOutageHasEnded(t *testing.T) {
	c := newFakeCluster(t, 30, 0)
	b := open(t, serve(t, c).Link())
	b.sees("#state", "healthy")
	c.setDown(1, 2, 3)
	b.click("[data-save='stations.csv']")
	const problem = `document.querySelector("[data-save='stations.csv']").closest(".bar").nextElementSibling.textContent`
	b.until(problem + `.includes("does not answer")`)
	c.setDown()
	b.until(problem + `.includes("no file was saved") && !` + problem + `.includes("does not answer")`)
	b.catchDownloads()
	b.click("[data-save='stations.csv']")
	b.until(problem + ` === "" && saved !== ""`)
}

func TestBrowserExportsTheRatesThatItShows(t *testing.T) {
	b := open(t, serve(t, newFakeCluster(t, 30, 3)).Link())
	b.sees("#stations", "60% of")
	b.until(`[...document.querySelectorAll("#stations [data-heading='Reports/s']")].slice(1).some((cell) => cell.textContent > 20)`)
	b.catchDownloads()
	b.click("[data-save='stations.csv']")
	b.until(`/reports_per_s,damaged_share\n/.test(saved) && /,[1-9]\d\.\d\d,0\.60\n/.test(saved)`)
	b.click("[data-save='worklist.csv']")
	b.until(`saved.includes("meter,70b3d57ed0000001")`)
}

func TestBrowserClosesTheOpenPacketOfAnErasedMeter(t *testing.T) {
	c := newFakeCluster(t, 30, 0)
	b := open(t, serve(t, c).Link())
	b.sees("#story", "Payload")
	b.until(`!document.querySelector("#story").textContent.includes("Searching")`)
	c.mu.Lock()
	c.erased = true
	c.mu.Unlock()
	b.until(`/was erased/.test(document.querySelector("#story").textContent) && !/Payload/.test(document.querySelector("#story").textContent)`)
}

func TestBrowserAsksForTheReportSoonAfterALongOutage(t *testing.T) {
	b := open(t, serve(t, newFakeCluster(t, 30, 0)).Link())
	// The answer fails after a minute by the page's clock. Any pause is noted.
	b.run(`import("./route.js").then(async ({ keepAnswer }) => {
		const real = { now: Date.now, fetch, setTimeout }, stop = new AbortController();
		window.fetch = async (url, ...rest) => {
			if (!url.includes("/slow?")) return real.fetch.call(window, url, ...rest);
			Date.now = () => real.now() + 60000;
			throw new Error();
		};
		window.setTimeout = (f, ms) => (String(f).includes("repeat") && Date.now !== real.now ? void (window.pause ??= ms) : real.setTimeout.call(window, f, ms));
		await keepAnswer(document.createElement("div"), "slow", {}, stop.signal, () => []);
		stop.abort();
	})`)
	b.until(`window.pause === 2000`)
}

func TestBrowserRanksNoStoppedStationAsTheMostDamaged(t *testing.T) {
	b := open(t, serve(t, newFakeCluster(t, 30, 0)).Link())
	b.sees("#state", "healthy")
	b.run(`import("./stations.js").then(({ showStations }) => showStations([
		{ eui: "dead", up: true, seen: 1000, damaged: 0.9, copies: 20, rate: 0 }, { eui: "live", up: true, seen: 1040, damaged: 0.1, copies: 20, rate: 1 },
	], (_, table) => (window.first = table.querySelector("a").textContent)))`)
	b.until(`window.first === "live"`)
}

func TestBrowserServesAFinger(t *testing.T) {
	b := open(t, serve(t, newFakeCluster(t, 30, 0)).Link())
	b.click("#shards span:nth-child(2)")
	b.sees("#shard", "Led by node")
	b.run(`const target = document.querySelector("#stations td");
		target.dispatchEvent(Object.assign(new Event("touchstart", { bubbles: true }), { touches: [target] }))`)
	b.counts("#stations.held", 1)
}
