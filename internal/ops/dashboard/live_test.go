//go:build integration && unix

package dashboard

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/ops/report"
	"fernmoor.example/reweave/internal/pki"
)

// site is real nodes, which a browser watches through the real command.
type site struct {
	*testing.T
	*localcluster.Cluster
	admin   *client.Client
	command *localcluster.Process
	link    string
	reports atomic.Uint64
}

func newSite(t *testing.T) *site {
	t.Parallel()
	s := &site{T: t, Cluster: clustertest.Start(t, localcluster.Config{Shards: 6})}
	s.admin = must(client.New(s.Admin, client.Options{Patience: await.Patience}))
	t.Cleanup(s.admin.Close)
	s.command = &localcluster.Process{Log: filepath.Join(t.TempDir(), "log"), Argv: []string{clustertest.Binary(t), "dashboard", "--credential", s.Dir.Admin()}}
	must(0, s.command.Start())
	t.Cleanup(s.command.Kill)
	await.Until(t, "a link", func() bool {
		log, _ := os.ReadFile(s.command.Log)
		s.link = string(regexp.MustCompile(`http://\S+`).Find(log))
		return s.link != ""
	})
	return s
}

func (s *site) station() *client.Station {
	station := must(client.NewStation(must(s.Issue(pki.StationIdentity(1))), client.StationOptions{}))
	s.Cleanup(station.Close)
	return station
}

func sessionAt(addr frame.DevAddr) *frame.Session {
	session := &frame.Session{Addr: addr, Profile: frame.Lean, Usual: frame.Header{Port: 2}}
	copy(session.NwkSKey[:], fmt.Sprint("network ", addr))
	return session
}

// join registers a new session of a meter.
func (s *site) join(eui uint64, addr frame.DevAddr) *frame.Session {
	session := sessionAt(addr)
	must(s.admin.PutMeters(s.Context(), &api.Meter{DevEui: eui, DevAddr: uint32(addr), Profile: api.Profile_PROFILE_LEAN, Fport: 2,
		NwkSKey: session.NwkSKey[:], AppSKey: []byte("an app key of 16")}))
	return session
}

// offer sends one frame, with so many of its bytes wrong.
func (s *site) offer(station *client.Station, session *frame.Session, fcnt uint32, heard time.Time, wrong int) {
	onAir, _, err := frame.Default().Encode(nil, session, frame.Uplink{FCnt: fcnt, Header: session.Usual, Payload: make([]byte, frame.DefaultReadingLen)})
	for i := range wrong {
		onAir[10+i] ^= byte(0x35 + 7*i)
	}
	must(0, station.Offer(&api.Report{Id: s.reports.Add(1), Frame: must(onAir, err), FrequencyHz: 868_100_000, DataRate: 7}, heard))
}

func (s *site) send(station *client.Station, session *frame.Session, counters ...uint32) {
	for _, fcnt := range counters {
		s.offer(station, session, fcnt, time.Time{}, 0)
	}
	must(0, station.Flush(s.Context()))
}

func TestBrowserSeesTroubleInALiveCluster(t *testing.T) {
	s := newSite(t)
	s.join(fakeMeter, 0x26000001)
	b := open(t, s.link)
	b.sees("#state", "healthy")

	must(0, s.command.Pause())
	b.sees("#state", "stale")
	must(0, s.command.Resume())
	b.sees("#state", "healthy")

	station, wrongKey := s.station(), sessionAt(0x26000001)
	wrongKey.NwkSKey[0]++
	for fcnt := range uint32(200) {
		s.offer(station, wrongKey, fcnt, time.Time{}, 0)
		time.Sleep(time.Second / 20)
	}
	must(0, station.Flush(t.Context()))
	b.sees("#problems", "bad_tag")
	b.sees("#problems", "Readings are at risk")
	b.sees("#failed", "bad tag")

	station.Close()
	b.sees("#problems", "1 of the last day's 1 stations are not connected")
	b.sees("#problems", "losing data")
	b.save("live")

	for _, n := range s.Nodes() {
		must(0, n.Restart(t.Context()))
	}
	b.until(`!/Node|leader|catching|bad_tag/.test(document.querySelector("#problems").textContent)`)
	b.sees("#state", "degraded")
	b.sees("#problems", "1 of the last day's 1 stations are not connected")
	b.sees("#problems", "No station has reported")
}

func TestBrowserTracesOneMeter(t *testing.T) {
	s := newSite(t)
	const eui = "70b3d57ed0000001"
	station, first, began := s.station(), s.join(fakeMeter, 0x26000001), time.Now().Add(-time.Hour)
	for fcnt := range uint32(11) {
		if fcnt != 7 {
			s.offer(station, first, fcnt, began.Add(time.Duration(fcnt)*time.Minute), map[uint32]int{5: 40, 9: 40}[fcnt])
			must(0, station.Flush(t.Context()))
		}
	}
	b := open(t, s.link)
	b.sees("#meters", eui)
	await.Until(t, "the damaged copies' verdicts", func() bool {
		return len(must(s.admin.GetMeterHistory(t.Context(), &api.MeterHistoryRequest{DevEui: fakeMeter})).Failures) == 2
	})
	b.lookUp(eui, "7")
	b.sees("#story", "Nothing was heard between the readings with counters 6 and 8")
	b.counts("#story .roster", 0)
	b.lookUp(eui, "5")
	b.sees("#story", "1 undelivered transmission")

	second := s.join(fakeMeter, 0x26000002)
	s.send(station, second, 0, 1, 4)
	b.lookUp(eui, "10")
	b.click("#story a[href*=session]")
	b.sees("#story", "Delivered from a clean copy")
	b.click("#lookup button")
	b.until(`/session=\w{16}/.test(location.search)`)
	b.sees("#story", "Delivered from a clean copy")

	// The first session lost three readings, and the second's two leave its window.
	for fcnt := range uint32(5200) {
		s.offer(station, second, fcnt, began.Add(20*time.Minute+time.Duration(fcnt)*time.Second/3), 0)
	}
	b.sees("#accounts", "5,208 delivered")
	b.sees("#meters", "None so far")
	if worst := must(report.FindWorst(t.Context(), s.admin, 0)); len(worst.Meters) > 0 {
		t.Errorf("the worst served are %v", worst)
	}

	b.enter("meter", eui)
	b.click("#meter-choice button")
	// A page does not end among readings that have one time.
	b.run(`window.delivered = () => parseInt(document.querySelector("#history b")?.textContent.replace(",", "")); 0`)
	b.until(`(window.firstPage = delivered()) >= 5000`)
	b.until(`new Set([...document.querySelectorAll("#history .reading")].slice(4999).map((what) => what.closest("tr").firstChild.textContent)).size === 1`)
	b.click("#history a[href*=until]")
	b.until(`[...document.querySelectorAll("#history td a")].filter((a) => a.textContent === "2").length === 2`)
	b.until(`firstPage + delivered() === 5208`)
}

func TestBrowserTellsABacklogFromALoss(t *testing.T) {
	s := newSite(t)
	b := open(t, s.link)
	b.sees("#state", "healthy")
	station, meter, outage := s.station(), s.join(fakeMeter, 0x26000001), time.Now().Add(-9*time.Minute)
	b.run(`window.said = ""; setInterval(() => (said += document.querySelector("#problems").textContent + document.querySelector("#lost").textContent), 50)`)
	s.offer(station, meter, 0, outage, 0)
	must(0, station.Flush(t.Context()))
	s.send(station, meter, 120)
	for fcnt := uint32(1); fcnt < 120; fcnt++ {
		s.offer(station, meter, fcnt, outage.Add(time.Duration(fcnt)*time.Second), 0)
		time.Sleep(time.Second / 15)
	}
	b.until(`said.includes("A backlog is catching up") && /filling at [1-9]/.test(said)`)
	b.sees("#state", "healthy")
	b.sees("#accounts", "0 lost, 121 delivered")
	b.until(`!/losing data|were lost|-\d+(\.\d)? a second/.test(said)`)
}

func TestBrowserReportsAcrossMidnightAndWithoutALeader(t *testing.T) {
	s := newSite(t)
	b := open(t, s.link)
	b.sees("#accounts", "0 delivered")
	// Readings on each side of a midnight come by turns, while the page keeps asking.
	station, midnight := s.station(), time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -1)
	before, after := s.join(fakeMeter, 0x26000001), s.join(fakeMeter+1, 0x26000002)
	for fcnt := range uint32(300) {
		s.offer(station, before, fcnt, midnight.Add(-time.Minute), 0)
		must(0, station.Flush(t.Context()))
		s.offer(station, after, fcnt, midnight.Add(time.Minute), 0)
	}
	b.sees("#accounts", "600 delivered")
	for _, day := range []time.Time{midnight.Add(-time.Minute), midnight} {
		b.sees("#accounts", day.Format(time.DateOnly)+"00300")
	}

	s.Node(1).Kill()
	s.Node(2).Kill()
	b.sees("#accounts", "a shard has no leader")
	must(0, s.Node(1).Start())
	must(0, s.Node(2).Start())
	b.sees("#accounts", "600 delivered")
}

func TestBrowserListsTheWorstServedOfALargeFleetOrSaysThatItCannot(t *testing.T) {
	s := newSite(t)
	const meters, troubled, firstAddr = 120_000, 60, 0x26000000
	var list []*api.Meter
	for i := range frame.DevAddr(meters) {
		list = append(list, &api.Meter{DevEui: fakeMeter + uint64(i), DevAddr: uint32(firstAddr + i), Profile: api.Profile_PROFILE_LEAN, Fport: 2,
			NwkSKey: sessionAt(firstAddr + i).NwkSKey[:], AppSKey: []byte("an app key of 16")})
	}
	for part := range slices.Chunk(list, 5000) {
		must(s.admin.PutMeters(t.Context(), part...))
	}
	b := open(t, s.link)
	b.sees("#accounts", "No reading was expected")

	station := s.station()
	s.offer(station, sessionAt(firstAddr+1), 0, time.Now().AddDate(0, 0, -3), 0)
	for i := range uint32(troubled) {
		s.send(station, sessionAt(frame.DevAddr(firstAddr+i*meters/troubled)), 0, 2+i*7%troubled)
	}
	b.sees("#accounts", fmt.Sprint(1+2*troubled, " delivered"))
	var exported []string
	for _, m := range must(report.FindWorst(t.Context(), s.admin, 20)).Meters {
		exported = append(exported, m.DevEUI.String())
	}
	b.until(fmt.Sprintf(`[...document.querySelectorAll("#meters a")].map((a) => a.textContent).join() === %q`, strings.Join(exported[:20], ",")))
	b.sees("#accounts", "Silent meters: 1.")
	b.sees("#collected", "1 meter silent")
	b.until(`document.querySelector("#partial").hidden`)

	s.Node(1).Kill()
	s.Node(2).Kill()
	b.sees("#meters", "Cannot tell for the meters of 6 shards")
	b.until(`!document.querySelector("#partial").hidden`)
	b.save("partial")
}
