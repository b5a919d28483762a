// Command lives takes thousands of meters through short random lives, one step of each in a round, by the public Go client.
// It then checks every reading against what the manual owes, and prints the shortest lives that broke a promise.
//
//	lives [FLAGS] ADMIN STATION STATION [LIFE...]
//
// A life is a string of these letters, after a digit for the kind of meter: 0 lean of version 2, 1 lean of version 1, 2 plain.
// Kinds 3 to 8 are full, of versions 2 and 1 in turn. In a life with F or B, those frames are damaged: for kinds 3 and 4 in one byte,
// for 5 and 6 as two copies that must meet, of which B holds only the second, and for 7 and 8 with a damaged address in that one.
//
//	f  it sends a frame          b  a station holds its frame   u  the station sends what it holds   r  all its frames come again
//	g  it skips 20 counters      G  it sends 150 frames         j  it joins                          p  it joins, and that is stored as pending
//	L  a list has its session    Z  the same, with counter 0    N  the same, with no counter         S  sync stores its session
//	H  a list has too high a counter   W  a wrong port          K  a wrong AppSKey                   O  leaves the AppSKey out
//	X  a list has its previous session   D  sync finds it disabled   A  the same, and its AppSKey then changes   R  it is removed   E  erased
//	U  as u, from a station that has rebooted with no clock, and guesses that it has just heard them
//	.  nothing, also at the end: without that, the right list comes last
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type session struct {
	frame.Session
	next                                  uint32
	told, removed                         bool
	high, wrongPort, wrongKey, keyChanged bool // since the last right list
	everChanged, keyUnseen                bool
	changedAt                             time.Time
	changedFrom                           uint32
}

func (s *session) sound() bool {
	return s.told && !s.high && !s.wrongPort && !s.wrongKey && !s.keyChanged
}

type sent struct {
	*session
	fcnt, step             uint32
	air, payload, first    []byte
	heard                  time.Time
	held, owed, barred     bool
	mayBeGarbage, given    bool // given up with a loss
	guessed                bool
	erased, atKnownAddress bool
	readings               int
	verdict                string
}

type meter struct {
	eui        uint64
	kind       byte
	plan, life string
	state      byte // 0, or the letter L, D or R
	sessions   []*session
	frames     []*sent
	problems   []string
}

var (
	rng    *rand.Rand
	ctx    = context.Background()
	byID   []*sent
	random = func(b []byte) []byte {
		for i := range b {
			b[i] = byte(rng.Uint32())
		}
		return b
	}
)

func (m *meter) current() *session { return m.sessions[len(m.sessions)-1] }

func (m *meter) join() {
	s := &session{Session: frame.Session{Addr: frame.DevAddr(0x26000000 | rng.Uint32N(1<<24)), Profile: frame.Lean, Usual: frame.Header{Port: 1}, Version: 1}}
	random(s.NwkSKey[:])
	random(s.AppSKey[:])
	if strings.IndexByte("0357", m.kind) >= 0 {
		s.Version = 2
	}
	if m.kind == '2' {
		s.Profile = frame.Plain
	} else if m.kind > '2' {
		s.Profile = frame.Full
	}
	if len(m.sessions) == 0 {
		s.next = []uint32{0, 5, 300, 2000}[rng.IntN(4)]
	} else if was := m.current(); was.wrongPort {
		s.wrongPort = true
	}
	m.sessions = append(m.sessions, s)
}

func (m *meter) entry(s *session) *api.Meter {
	e := &api.Meter{DevEui: m.eui, DevAddr: uint32(s.Addr), NwkSKey: slices.Clone(s.NwkSKey[:]), AppSKey: slices.Clone(s.AppSKey[:]), Profile: api.Profile_PROFILE_LEAN, Fport: 1, NextFcnt: s.next, FrameVersion: uint32(s.Version)}
	if s.keyChanged {
		e.AppSKeySince = &api.KeyChange{At: &api.KeyChange_UnixMs{UnixMs: s.changedAt.UnixMilli()}}
	} else if s.wrongKey {
		e.AppSKeySince = &api.KeyChange{At: &api.KeyChange_Fcnt{}}
	}
	if m.kind == '2' {
		e.Profile = api.Profile_PROFILE_PLAIN
	} else if m.kind > '2' {
		e.Profile = api.Profile_PROFILE_FULL
	}
	return e
}

// round is what all meters do at one step.
type round struct {
	puts                   []*api.Meter
	disable, remove, erase []uint64
	atServer               map[uint64][]*api.Meter
	after                  []func()
	offers                 []*sent
}

func (m *meter) send(r *round, held bool) {
	s := m.current()
	f := &sent{session: s, fcnt: s.next, step: uint32(len(m.life)), payload: make([]byte, 40), held: held, barred: m.state != 'L'}
	binary.LittleEndian.PutUint32(random(f.payload), uint32(len(byID)))
	f.air, _, _ = frame.Default().Encode(nil, &s.Session, frame.Uplink{FCnt: s.next, Header: s.Usual, Payload: f.payload, SF: 9})
	s.next, m.frames, byID, r.offers = s.next+1, append(m.frames, f), append(byID, f), append(r.offers, f)
	f.owed = !held && m.state == 'L' && s.sound() && !strings.ContainsAny(m.life, "gGHWK")
}

func (m *meter) enable(r *round, e *api.Meter) {
	s := m.current()
	r.puts, m.state, s.told, s.removed, s.keyChanged = append(r.puts, e), 'L', true, false, false
	s.keyUnseen = false
	s.wrongPort, s.wrongKey = e.Fport != 1, !bytes.Equal(e.AppSKey, s.AppSKey[:]) && !e.NoAppSKey
	for _, f := range m.frames {
		f.barred = false
	}
}

// step reports false if the letter makes no sense now.
func (m *meter) step(r *round, letter byte) bool {
	s := m.current()
	e := m.entry(s)
	switch letter {
	case 'f', 'b':
		m.send(r, letter == 'b')
	case 'F', 'B':
		m.send(r, letter == 'B')
		f := m.frames[len(m.frames)-1]
		if f.owed = false; m.kind > '4' {
			f.first = spoil(f.air, 29, 12)
			f.air = spoil(f.air, map[bool]int{false: 12, true: 0}[m.kind > '6'], 12)
		} else if m.kind > '2' {
			f.air = spoil(f.air, 20, 1)
		}
	case 'G':
		for range 150 {
			m.send(r, false)
		}
	case 'u', 'U', 'r':
		before := len(r.offers)
		for _, f := range m.frames {
			if f.held == (letter != 'r') {
				f.held, f.guessed, r.offers = false, f.guessed || letter == 'U', append(r.offers, f)
			}
		}
		return len(r.offers) > before
	case 'g':
		s.next += 20
	case 'j':
		if s.keyUnseen { // the known unseen-change-of-keys
			return false
		}
		m.join()
	case 'p':
		if m.state != 'L' {
			return false
		}
		m.join()
		e = m.entry(m.current())
		e.Pending, m.current().told, m.current().wrongPort, r.puts = true, true, false, append(r.puts, e)
	case 'L', 'Z', 'N', 'S', 'H', 'W', 'K', 'O':
		switch letter {
		case 'L':
			s.high = s.high && s.next == 0
		case 'Z':
			e.NextFcnt = 0
		case 'N':
			e.NextFcnt, e.CounterUnknown = 0, true
		case 'S':
			if e.InUse, e.KeysChangeTogether = true, true; s.wrongKey || s.keyChanged {
				return false
			}
		case 'H':
			e.NextFcnt, s.high = e.NextFcnt+[]uint32{200, 1000, 50000, 3000000}[m.eui%4], true
		case 'W':
			if e.Fport = 9; m.kind == '2' {
				return false
			}
		case 'K':
			if random(e.AppSKey); s.Version != 2 {
				return false
			}
		case 'O':
			if e.AppSKey, e.NoAppSKey, e.KeepAppSKey, e.FrameVersion = nil, true, true, 0; m.state != 'L' || !s.sound() {
				return false
			}
		}
		m.enable(r, e)
	case 'X':
		if len(m.sessions) < 2 || m.state != 'L' || m.sessions[len(m.sessions)-2].removed || m.sessions[len(m.sessions)-2].everChanged {
			return false
		}
		old := m.sessions[len(m.sessions)-2]
		r.puts = append(r.puts, m.entry(old))
		old.told, old.wrongKey = true, false
	case 'D', 'A':
		if letter == 'A' && (m.state == 0 || m.state == 'R' || s.keyChanged || s.wrongKey || s.removed) {
			return false
		}
		r.disable, r.atServer[m.eui] = append(r.disable, m.eui), []*api.Meter{e}
		if m.state == 'L' || m.state == 'D' {
			m.state, s.told = 'D', true
		}
		if s.keyUnseen = letter == 'A'; letter == 'A' {
			random(s.AppSKey[:])
			s.keyChanged, s.everChanged, s.changedAt, s.changedFrom = true, true, time.Now(), s.next
		}
	case 'R', 'E':
		if m.state == 0 {
			return false
		}
		if m.state = 'R'; letter == 'R' {
			r.remove = append(r.remove, m.eui)
		} else {
			r.erase = append(r.erase, m.eui)
			for _, f := range m.frames {
				f.erased, f.atKnownAddress = true, f.atKnownAddress || f.told
			}
		}
		for _, s := range m.sessions {
			s.removed, s.told = s.told || s.removed, false
		}
		for _, f := range m.frames {
			f.mayBeGarbage = f.mayBeGarbage || f.everChanged
		}
	}
	return true
}

func spoil(air []byte, from, count int) []byte {
	air = slices.Clone(air)
	for i := range count {
		air[from+i] ^= byte(1 + rng.IntN(255))
	}
	return air
}

func insist(call func() error) {
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		err := call()
		if err == nil {
			return
		} else if log.Print(err); time.Since(began) > 90*time.Second || status.Code(err) == codes.InvalidArgument {
			os.Exit(2)
		}
	}
}

func main() {
	count, longest := flag.Int("meters", 3000, "meters"), flag.Int("steps", 12, "steps of the longest life")
	letters := flag.String("letters", "ffffbbuurjjpLLSSZNXDDDAR", "to draw the steps from")
	kinds, seed := flag.String("kinds", "012", "of meters"), flag.Uint64("seed", 1, "seed")
	hook := flag.String("hook", "", "a shell command that runs beside each round, which is its $1")
	patience, show := flag.Duration("patience", 40*time.Second, "for the readings at the end"), flag.Int("show", 25, "lives to print")
	gap := flag.Duration("gap", 500*time.Millisecond, "between calls and frames")
	pace := flag.Duration("pace", 0, "between frames")
	cutAt := flag.Int("loss", 0, "from this step on, some shards' changes will be lost. The hook then gets only the words cut, lose and open")
	flag.Parse()
	tell := func(word string) {
		cmd := exec.Command("bash", "-c", *hook, "hook", word)
		must(0, cmd.Run())
	}
	rng = rand.New(rand.NewPCG(*seed, 0))
	admin := must(client.New(must(client.LoadCredential(flag.Arg(0))), client.Options{}))
	station := must(client.NewStation(must(client.LoadCredential(flag.Arg(1))), client.StationOptions{}))
	other := must(client.NewStation(must(client.LoadCredential(flag.Arg(2))), client.StationOptions{}))
	must(0, station.WaitConnected(ctx))
	must(0, other.WaitConnected(ctx))
	var meters []*meter
	steps, given := 0, flag.Args()[3:]
	for i := range *count {
		m := &meter{eui: 0x70b3<<48 | *seed<<24 | uint64(i), kind: (*kinds)[rng.IntN(len(*kinds))]}
		if len(given) > 0 {
			m.kind, m.plan = given[i/4%len(given)][0], given[i/4%len(given)][1:]
		} else {
			m.plan = "L"[:min(1, rng.IntN(5))]
			for n := 2 + rng.IntN(*longest-1); len(m.plan) < n; {
				m.plan += string((*letters)[rng.IntN(len(*letters))])
			}
			m.plan += "."[:rng.IntN(4)/3]
		}
		m.join()
		meters, steps = append(meters, m), max(steps, len(m.plan))
	}
	number := 0
	play := func(step func(*meter, *round)) {
		r := &round{atServer: map[uint64][]*api.Meter{}}
		for _, m := range meters {
			step(m, r)
		}
		if number++; *hook != "" && *cutAt == 0 {
			cmd := exec.Command("bash", "-c", *hook, "hook", fmt.Sprint(number))
			cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
			must(0, cmd.Start())
			defer cmd.Wait()
		}
		if len(r.puts) > 0 {
			insist(func() error { _, err := admin.PutMeters(ctx, r.puts...); return err })
		}
		if len(r.disable) > 0 {
			insist(func() error { _, err := admin.DisableDevices(ctx, r.disable, r.atServer); return err })
		}
		if len(r.remove) > 0 {
			insist(func() error { _, err := admin.RemoveMeters(ctx, r.remove...); return err })
		}
		if len(r.erase) > 0 {
			insist(func() error { _, err := admin.EraseMeters(ctx, r.erase...); return err })
		}
		time.Sleep(*gap)
		for _, f := range r.offers {
			heard := f.heard
			if heard.IsZero() {
				f.heard = time.Now()
			}
			offer := func(station *client.Station, air []byte) {
				id := uint64(binary.LittleEndian.Uint32(f.payload))
				report := &api.Report{Id: id, Frame: air, FrequencyHz: uint32(867_100_000 + 200_000*(id%8)), DataRate: 9, RssiDbm: -100}
				if f.Profile == frame.Plain {
					report.Crc = api.RadioCRC_RADIO_CRC_GOOD
				} else {
					report.Marks = uint32(frame.Lengths{40}.Guess(air).Marks(air))
				}
				if f.guessed {
					must(0, station.OfferUncertain(report, time.Now()))
					return
				}
				for station.Offer(report, heard) != nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
			if f.first != nil && heard.IsZero() {
				offer(other, f.first)
			}
			if !f.held {
				offer(station, f.air)
			}
			time.Sleep(*pace)
		}
		must(0, other.Flush(ctx))
		must(0, station.Flush(ctx))
		time.Sleep(*gap)
	}
	for i := range steps {
		if i > 0 && i == *cutAt {
			tell("cut")
			for _, m := range meters {
				m.life += "|"
			}
		}
		play(func(m *meter, r *round) {
			if i < len(m.plan) && m.step(r, m.plan[i]) {
				m.life += m.plan[i : i+1]
			}
		})
	}
	if *cutAt > 0 { // the manual's steps: repeat the recent removals, and give the whole list
		tell("lose")
		for _, f := range byID {
			f.given = true
		}
		states := map[*meter]byte{}
		play(func(m *meter, r *round) {
			_, recent, _ := strings.Cut(m.life, "|")
			if states[m] = m.state; strings.Contains(recent, "R") {
				m.step(r, 'R')
			}
			m.life += "|"
		})
		play(func(m *meter, r *round) {
			letter := states[m]
			if letter == 'L' && m.eui%2 == 0 && !m.current().everChanged && !strings.Contains(m.life, "K") {
				letter = 'S'
			}
			if letter != 0 && letter != 'R' && m.step(r, letter) {
				m.life += string(letter)
			}
		})
		tell("open")
		play(func(m *meter, r *round) { m.step(r, 'f'); m.life += "f" })
	}
	ends := func(m *meter) bool { return strings.HasSuffix(m.plan, ".") }
	for _, letter := range []byte("Luff") {
		play(func(m *meter, r *round) {
			if letter == 'u' || !ends(m) {
				m.step(r, letter)
			}
		})
	}
	play(func(m *meter, r *round) { // the operator's word on the frames whose times are guesses
		if s := m.current(); s.everChanged && strings.Contains(m.life, "U") && !ends(m) {
			e := m.entry(s)
			e.AppSKeySince = &api.KeyChange{At: &api.KeyChange_Fcnt{Fcnt: s.changedFrom}}
			r.puts = append(r.puts, e)
		}
	})
	for _, m := range meters {
		for _, f := range m.frames {
			f.owed = (f.owed || f.sound() && !f.barred && !f.mayBeGarbage) && !f.given && !f.erased
		}
	}

	var place client.Cursors = client.Cursors{}
	for began := time.Now(); ; time.Sleep(2 * time.Second) {
		must(0, admin.ReadReadings(ctx, client.ReadOptions{ToEnd: true, Cursors: place}, func(b *api.ReadingBatch) error {
			place[b.Shard] = b.NextOffset
			for _, x := range b.Readings {
				if x.DevEui>>24&(1<<24-1) != *seed {
					continue
				}
				m := meters[x.DevEui&(1<<24-1)]
				at := slices.IndexFunc(m.frames, func(f *sent) bool { return uint32(f.Addr) == x.DevAddr && f.fcnt == x.Fcnt })
				if at < 0 {
					m.problems = append(m.problems, "a reading that was never sent")
					continue
				}
				f := m.frames[at]
				if f.readings++; f.given {
					continue
				} else if f.readings > 1 {
					m.problems = append(m.problems, fmt.Sprint("twice@", f.step))
				} else if f.erased {
					m.problems = append(m.problems, fmt.Sprint("unerased@", f.step))
				} else if f.barred {
					m.problems = append(m.problems, fmt.Sprint("barred@", f.step))
				} else if !bytes.Equal(x.Payload, f.payload) && !f.mayBeGarbage {
					m.problems = append(m.problems, fmt.Sprint("garbage@", f.step))
				}
			}
			return nil
		}))
		if time.Since(began) > *patience || !slices.ContainsFunc(byID, func(f *sent) bool { return f.owed && f.readings == 0 }) {
			break
		}
	}
	must(0, admin.ReadVerdicts(ctx, client.ReadOptions{ToEnd: true}, func(b *api.VerdictBatch) error {
		for _, v := range b.Verdicts {
			if id := v.Report.GetId(); id < uint64(len(byID)) && bytes.Equal(byID[id].air, v.Report.GetFrame()) {
				byID[id].verdict = strings.ToLower(strings.TrimPrefix(v.Reason.String(), "REASON_"))
			}
		}
		return nil
	}))
	var broken []*meter
	lived, failed := map[string]int{}, map[string]int{}
	for _, m := range meters {
		for _, f := range m.frames {
			if f.atKnownAddress && f.verdict != "" {
				m.problems = append(m.problems, fmt.Sprintf("unerased-report@%d(%s)", f.step, f.verdict))
			}
			if f.owed && f.readings == 0 {
				m.problems = append(m.problems, fmt.Sprintf("lost@%d(%s)", f.step, f.verdict))
			}
		}
		m.life = string(m.kind) + m.life
		if lived[m.life]++; len(m.problems) > 0 {
			if failed[m.life]++; failed[m.life] == 1 {
				broken = append(broken, m)
			}
		}
	}
	slices.SortStableFunc(broken, func(a, b *meter) int { return len(a.life) - len(b.life) })
	for _, m := range broken[:min(len(broken), *show)] {
		fmt.Printf("%-16s %d of %d  %x from %d: %s\n", m.life, failed[m.life], lived[m.life], m.eui, m.frames[0].fcnt, strings.Join(slices.Compact(m.problems), " "))
	}
	if *cutAt > 0 {
		taken := slices.DeleteFunc(slices.Clone(byID), func(f *sent) bool { return !f.given || f.verdict != "" })
		fmt.Println("the loss took", len(taken), "reports")
	}
	fmt.Printf("%d of %d lives broke a promise, with %d frames in all\n", len(broken), len(lived), len(byID))
	if len(broken) > 0 {
		os.Exit(1)
	}
}
