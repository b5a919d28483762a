//go:build integration

package dashboard

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

func TestBrowserOpensOnHealthAndRates(t *testing.T) {
	t.Parallel()
	b := open(t, serve(t, newFakeCluster(t, 30, 0)).Link())
	b.sees("#story", "Recovered from")
	for card, want := range map[string]int{"clean": 1000 * fakeShards, "recovered": 50 * fakeShards, "lost": 5 * fakeShards} {
		b.until(fmt.Sprintf(`Math.abs(parseFloat(document.querySelector("#%s .figure span")?.textContent.replace(",", "")) / %d - 1) < 0.2`, card, want))
	}
	b.until(`scrollY === 0`)
}

func TestBrowserLeadsFromACopiedAddressToItsPacket(t *testing.T) {
	t.Parallel()
	v := serve(t, newFakeCluster(t, 30, 0))
	base, _, _ := strings.Cut(v.Link(), "#")
	b := open(t, base+"?eui=70b3d57ed0000001&fcnt=4")
	b.sees("#offline", "whole link")
	b.do(chromedp.Navigate(v.Link()))
	b.sees("#story", "counter 4")

	tab := b.inNewTab()
	tab.do(chromedp.Navigate(v.Link()[:len(v.Link())-3]))
	tab.sees("#offline", "whole link")
	b.do(chromedp.Reload())
	b.sees("#state", "healthy")
}

func TestBrowserExportsWhatTheFormSays(t *testing.T) {
	t.Parallel()
	c := newFakeCluster(t, 30, 0)
	b := open(t, serve(t, c).Link())
	b.sees("#accounts", "18,000 delivered")
	b.catchDownloads()
	day := func(back int) string { return time.Now().UTC().AddDate(0, 0, -back).Format(time.DateOnly) }

	b.enter("period", "banana")
	b.click("#report-choice button")
	b.click("[data-save='report.csv']")
	b.until(`!document.querySelector("[data-save='report.csv']").disabled && document.querySelector("#report").textContent.split("is no time").length === 2`)
	b.enter("period", "7d", "period_end", "today")
	b.click("#report-choice button")
	b.sees("#accounts", day(2)+"000") // a day with no readings
	b.until(`!document.querySelector("#report").textContent.includes("is no time")`)

	b.enter("period", day(2), "period_end", day(1))
	b.click("[data-save='report.csv']")
	b.until(fmt.Sprintf(`saved.includes("total,,%[1]s,9000,") && saved.includes("day,%[1]s,%[1]s,0,0,0,")`, day(2)))
	b.click("[data-save='report.html']")
	b.until(fmt.Sprintf(`saved.includes("<title>%s: 0</title>")`, day(2)))
	b.sees("#accounts", "9,000 delivered")

	c.mu.Lock()
	c.late = 7
	c.mu.Unlock()
	b.sees("#accounts", "9,007 delivered")
}

// longLived has a meter with 1,500 readings, one an hour from the start of 2026, whose counters have six digits.
type longLived struct{ *fakeCluster }

func (c longLived) GetMeterHistory(_ context.Context, r *api.MeterHistoryRequest) (*api.MeterHistory, error) {
	history := &api.MeterHistory{Complete: true}
	for i := range 1500 {
		reading := proto.CloneOf(c.reading)
		reading.Fcnt, reading.TimeUnixMs = uint32(342601+i), time.Date(2026, 1, 1, i, 0, 0, 0, time.UTC).UnixMilli()
		if r.UntilUnixMs == 0 || reading.TimeUnixMs <= r.UntilUnixMs {
			history.Readings = append(history.Readings, reading)
		}
	}
	return history, nil
}

func TestBrowserShowsAWholeHistoryInUTC(t *testing.T) {
	t.Parallel()
	b := open(t, serve(t, longLived{newFakeCluster(t, 30, 0)}).Link())
	b.click("#meters a")
	b.counts("#history a[href*=fcnt]", 1500)
	const inView = `(box => box.top >= -1 && box.bottom <= innerHeight + 1)(document.querySelector("#meter").getBoundingClientRect())`
	b.until(inView + ` && document.activeElement.id === "meter"`)

	const rows = `[...document.querySelectorAll("#history .scroll")].at(-1)`
	b.run(rows + `.scrollTop = 5000`)
	b.do(chromedp.Reload())
	b.until(rows + `?.scrollTop === 5000 && ` + inView)

	b.enter("since", "2026-01-06", "until", "2026-01-06")
	b.click("#meter-choice button")
	b.counts("#history a[href*=fcnt]", 24)
	oldest := b.text(rows + `.querySelector("tr:last-child td").textContent`)
	if oldest != "2026-01-06 00:00:00 UTC" {
		t.Errorf("the oldest row is of %s", oldest)
	}
	b.enter("until", oldest)
	b.click("#meter-choice button")
	b.counts("#history a[href*=fcnt]", 1)

	b.do(chromedp.EmulateViewport(390, 800))
	b.until(`[...document.querySelectorAll(".scroll")].every((e) => e.scrollWidth <= e.clientWidth)`)
}

// unsteady has recovered nothing until it is told to, and can tell nothing of a meter while it is unreachable.
type unsteady struct {
	*fakeCluster
	recovering, unreachable atomic.Bool
}

var errUnreachable = status.Error(codes.Unavailable, "connection refused")

func (c *unsteady) GetStatus(ctx context.Context, r *api.StatusRequest) (*api.ClusterStatus, error) {
	s, err := c.fakeCluster.GetStatus(ctx, r)
	if !c.recovering.Load() {
		for _, n := range s.GetNodes() {
			n.RecentRecoveries, n.Stations = nil, nil
		}
	}
	return s, err
}

func (c *unsteady) Explain(ctx context.Context, r *api.ExplainRequest) (*api.Explanation, error) {
	if c.unreachable.Load() {
		return nil, errUnreachable
	}
	return c.fakeCluster.Explain(ctx, r)
}

func (c *unsteady) GetMeterHistory(ctx context.Context, r *api.MeterHistoryRequest) (*api.MeterHistory, error) {
	if c.unreachable.Load() {
		return nil, errUnreachable
	}
	return c.fakeCluster.GetMeterHistory(ctx, r)
}

func TestBrowserLetsAnEUIBeTypedThroughTheFirstRecovery(t *testing.T) {
	t.Parallel()
	c := &unsteady{fakeCluster: newFakeCluster(t, 30, 0)}
	b := open(t, serve(t, c).Link())
	b.sees("#state", "healthy")
	if said := b.text(`document.querySelector("#stations").textContent`); said != "No station has reported yet." {
		t.Errorf("of no stations, it says %q", said)
	}
	b.do(chromedp.SendKeys(chromedp.CSS("[name=eui]"), "70b3"))
	c.recovering.Store(true)
	b.counts("#recent a", 1)
	if typed := b.text(`document.querySelector("[name=eui]").value`); typed != "70b3" {
		t.Errorf("the field has %q", typed)
	}
}

func TestBrowserAsksAgainOnceTheClusterAnswers(t *testing.T) {
	t.Parallel()
	c := &unsteady{fakeCluster: newFakeCluster(t, 30, 0)}
	c.unreachable.Store(true)
	b := open(t, serve(t, c).Link())
	b.click("#meters a")
	b.lookUp("70b3d57ed0000001", "7")
	b.sees("#story", "The cluster does not answer")
	b.sees("#history", "The cluster does not answer")
	c.unreachable.Store(false)
	b.sees("#story", "Recovered from")
	b.sees("#history", "2 delivered")
}

func TestBrowserListsStationsUnderARestingMouseAndTheirHeadings(t *testing.T) {
	t.Parallel()
	b := open(t, serve(t, newFakeCluster(t, 30, 0)).Link())
	b.sees("#story", "Recovered from")
	b.sees("#accounts", "delivered")
	b.run(`window.list = document.querySelector("#stations"); list.scrollIntoView(); list.scrollTop = 200`)
	b.do(chromedp.MouseEvent("mouseMoved", 200, 100+must(strconv.ParseFloat(b.text(`"" + list.getBoundingClientRect().top`), 64))))
	b.counts("#stations.held:hover", 1)
	b.run(`window.before = list.textContent`)
	b.until(`list.matches(":hover") && list.textContent !== before`)
	b.until(`list.scrollTop === 200 && Math.abs(list.querySelector("th").getBoundingClientRect().top - list.getBoundingClientRect().top) < 1`)
}
