//go:build integration && unix

package dashboard

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

func TestBrowserShowsTheRatesOfAKnownFleet(t *testing.T) {
	s := newSite(t)
	const perSecond, intervalS, meters, firstAddr = 200, 2, 400, 0x26000000
	var list []*api.Meter
	for i := range frame.DevAddr(meters) {
		list = append(list, &api.Meter{DevEui: fakeMeter + uint64(i), DevAddr: uint32(firstAddr + i), Profile: api.Profile_PROFILE_LEAN, Fport: 2,
			NwkSKey: sessionAt(firstAddr + i).NwkSKey[:], AppSKey: []byte("an app key of 16"), IntervalS: new(uint32(intervalS))})
	}
	must(s.admin.PutMeters(t.Context(), list...))
	var heard atomic.Int32 // how many of the meters have a station
	heard.Store(meters)
	station, stopped := s.station(), make(chan struct{})
	t.Cleanup(func() { <-stopped })
	go func() {
		defer close(stopped)
		for n, began := 0, time.Now(); t.Context().Err() == nil; n++ {
			time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / perSecond)))
			if n*7%meters < int(heard.Load()) {
				s.offer(station, sessionAt(frame.DevAddr(firstAddr+n%meters)), uint32(n/meters), time.Time{}, 0)
			}
		}
	}()

	b := open(t, s.link)
	b.run(`const number = (selector) => parseFloat(document.querySelector(selector).textContent.replaceAll(",", ""));
		window.rate = (card) => number("#" + card + " .figure span");
		window.total = (card) => number("#" + card + " b");
		window.most = { clean: 0, overdue: 0 };
		setInterval(() => { for (const card in most) most[card] = Math.max(most[card], rate(card) || 0); }, 100)`)
	shows := func(clean, overdue int) {
		t.Helper()
		b.until(fmt.Sprintf(`Math.abs(rate("clean") - %d) < 20 && Math.abs(rate("overdue") - %d) < 20 && !document.querySelector("main.stale")`, clean, overdue))
		b.until(`document.querySelector("#collected").textContent.includes((total("lost") + total("overdue")).toLocaleString("en") + " missing")`)
	}
	shows(perSecond, 0)

	must(0, s.Node(2).Pause())
	b.sees("#problems", "Node 2")
	shows(perSecond, 0)
	must(0, s.Node(2).Resume())
	b.sees("#state", "healthy")

	heard.Store(0)
	shows(0, perSecond)
	for _, n := range s.Nodes() {
		n.Kill()
	}
	b.sees("#state", "stale")
	for _, n := range s.Nodes() {
		must(0, n.Start())
	}
	shows(0, perSecond)

	heard.Store(meters / 4)
	shows(perSecond/4, perSecond*3/4)
	b.save("overdue")
	// A frozen node's shards catch up at once, which is a true burst.
	b.until(fmt.Sprintf(`most.clean < 3 * %[1]d && most.overdue < 1.2 * %[1]d`, perSecond))
}
