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

func TestBrowserDropsAnExportsErrorWhenTheOutageEnds(t *testing.T) {
	c := newFakeCluster(t, 30, 0)
	b := open(t, serve(t, c).Link())
	b.sees("#state", "healthy")
	c.setDown(1, 2, 3)
	b.click("[data-save='stations.csv']")
	const problem = `document.querySelector("[data-save='stations.csv']").closest(".bar").nextElementSibling.textContent`
	b.until(problem + `.includes("does not answer")`)
	c.setDown()
	b.until(problem + ` === ""`)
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
