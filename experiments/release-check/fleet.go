package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"fernmoor.example/reweave/frame"
)

// story is what happens to a meter's registration during a run.
type story string

const (
	usual    story = "usual"
	lateKeys story = "late keys"
	wrongKey story = "wrong AppSKey"
	rejoins  story = "rejoins"
	erased   story = "erased"
)

// The meters with a story fall into so many cohorts, each of which lives it at another time.
const cohorts = 4

type meter struct {
	session
	profile       frame.Profile
	version       uint8
	story         story
	cohort        int
	first, next   uint32
	clock, litres uint32
	log           [14]uint16
	row           string // its line in the operator's list, if it has one
}

// read moves on a quarter of an hour, and returns a payload that history can mostly predict.
func (m *meter) read(rng *rand.Rand) []byte {
	used := uint16(rng.IntN(3) / 2 * rng.IntN(40))
	copy(m.log[1:], m.log[:])
	m.clock, m.litres, m.log[0] = m.clock+900, m.litres+uint32(used), used
	b := must(binary.Append([]byte{0x57, 40, 0, 0}, binary.LittleEndian, []uint32{m.clock, m.litres}))
	return must(binary.Append(b, binary.LittleEndian, m.log))
}

func (m *meter) join(rng *rand.Rand) {
	m.addr, m.nwk, m.app = 0x13<<25|rng.Uint32N(1<<25), [16]byte(random(rng, 16)), [16]byte(random(rng, 16))
	m.first, m.next = 0, 0
}

func (m *meter) list(app [16]byte) {
	m.row = fmt.Sprintf("0x%016x,0x%08x,%x,%x,%d,%v,%d,water\n", m.eui, m.addr, m.nwk, app, m.first, m.profile, m.version)
}

func random(rng *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	return b
}

// fleet is the meters, and what the operator does about them.
type fleet struct {
	rec     *record
	cluster *cluster
	mu      sync.Mutex // guards the meters' fields
	meters  []*meter
}

// newFleet registers meters of every profile and version. Many counters are about to pass 255 or 65,535,
// and some usual meters share an address.
func newFleet(rec *record, c *cluster, rng *rand.Rand, size int, newRange bool) *fleet {
	f := &fleet{rec: rec, cluster: c}
	for i := range size {
		m := &meter{story: usual, cohort: rng.IntN(cohorts), version: pick[uint8](rng, 1, 2), clock: 1_799_000_000,
			profile: pick(rng, frame.Plain, frame.Plain, frame.Plain, frame.Full, frame.Full, frame.Lean, frame.Spread, frame.Strong)}
		m.join(rng)
		m.eui, m.first = 0x70b3<<48+uint64(i), pick(rng, 0, 250, 65530, rng.Uint32N(1<<20))
		m.next = m.first
		if newRange && i%2 == 1 {
			m.story, m.addr = lateKeys, m.addr^1<<25
		} else if i%4 == 3 {
			m.story = pick(rng, lateKeys, wrongKey, rejoins, erased, erased)
		} else if i%20 == 1 {
			m.addr = f.meters[i-1].addr
		}
		if m.story == wrongKey {
			m.profile, m.version = pick(rng, frame.Full, frame.Lean), 2
			m.list([16]byte(random(rng, 16)))
		} else if m.story != lateKeys {
			m.list(m.app)
		}
		f.meters = append(f.meters, m)
	}
	f.importAll()
	return f
}

// importAll imports the whole list, with each meter's first counter. That must reopen no counter.
func (f *fleet) importAll() {
	list := []byte("dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,profile,frame_version,type\n")
	for _, m := range f.meters {
		list = append(list, m.row...)
	}
	try(os.WriteFile("fleet.csv", list, 0o600))
	f.cluster.do("meters import fleet.csv")
}

func (f *fleet) each(cohort int, change func(*meter)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.meters {
		if m.cohort == cohort {
			change(m)
		}
	}
}

// upset has a cohort's meters rejoin or be erased. All go on sending.
func (f *fleet) upset(rng *rand.Rand, cohort int) {
	var euis []uint64
	var addrs []uint32
	f.each(cohort, func(m *meter) {
		switch m.story {
		case rejoins:
			m.join(rng)
		case erased:
			euis, addrs, m.row = append(euis, m.eui), append(addrs, m.addr), ""
		}
	})
	from := now()
	// After a loss or a restore the command also fails for a node that does not answer, though it has erased the meters.
	try(insist(90*time.Second, func() error {
		out, err := f.cluster.command("meters erase --yes %s", strings.Trim(fmt.Sprintf("%016x", euis), "[]"))
		if strings.Contains(out, "the data is no longer served") && strings.Contains(out, "may keep a copy from before a loss, and does not answer") {
			return nil
		}
		return err
	}))
	f.rec.change(func() {
		for i, eui := range euis {
			f.rec.Erasures[eui], f.rec.Withheld[addrs[i]%(1<<25)] = period{from, now()}, now()
		}
	})
}

// eraseAgain repeats a cohort's erasure with its time, after a loss that may have undone it.
func (f *fleet) eraseAgain(cohort int) {
	var euis []uint64
	f.each(cohort, func(m *meter) {
		if m.story == erased {
			euis = append(euis, m.eui)
		}
	})
	at := began.Add(f.rec.Erasures[euis[0]].To).UTC().Format(time.RFC3339Nano)
	f.cluster.do("meters erase --yes --at %s %s", at, strings.Trim(fmt.Sprintf("%016x", euis), "[]"))
	f.rec.change(func() {
		for _, eui := range euis {
			f.rec.Redone[eui] = now()
		}
	})
}

// mend imports a cohort's true keys.
func (f *fleet) mend(cohort int) {
	f.each(cohort, func(m *meter) { m.list(m.app) })
	f.importAll()
}
