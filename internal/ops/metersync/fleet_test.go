package metersync_test

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"sync"
	"sync/atomic"

	"fernmoor.example/reweave/frame"
)

const apiKey = "NNSXS.SECRET0123456789"

// meter is what a mock server knows of a device. Sessions are numbered by their joins, and 0 is none.
type meter struct {
	number           int
	current, pending int
	sent             int // frames under the current session
	model, label     string
	laterVersion     bool
	withheld         bool // its application key
	broken           bool // the server fails on it
	personalized     bool // by ABP
	// How often an operator has changed each part of its session.
	addrChanges, nwkChanges, appChanges int
	keysAhead                           int // it has the keys of the meter so much further on
	editedMs                            int64
	disabled, restarts                  bool
	absentFrom                          string // the registry that another cluster has it in
}

func (m meter) eui() uint64 { return 0x70B3D57E00000000 + uint64(m.number) }

func (m meter) session(join int) frame.Session {
	m.number += m.keysAhead
	keys := sha256.Sum256(fmt.Append(nil, m.number, join))
	keys[0], keys[16] = keys[0]+byte(m.nwkChanges), keys[16]+byte(m.appChanges)
	return frame.Session{Addr: frame.DevAddr(0x26000000 + m.number + (join+m.addrChanges)<<21), NwkSKey: frame.Key(keys[:]), AppSKey: frame.Key(keys[16:])}
}

// text gives a session's address and keys in lower case.
func (m meter) text(join int) (addr, nwkSKey, appSKey string) {
	s := m.session(join)
	return fmt.Sprintf("%08x", uint32(s.Addr)), hex.EncodeToString(s.NwkSKey[:]), hex.EncodeToString(s.AppSKey[:])
}

// fleet stores only the meters that have changed, so it can be of any size.
type fleet struct {
	size    atomic.Int64
	changed sync.Map // of meter, by number
}

func newFleet(size int) *fleet {
	f := new(fleet)
	f.size.Store(int64(size))
	return f
}

func (f *fleet) get(number int) (_ meter, exists bool) {
	if m, changed := f.changed.Load(number); changed {
		return m.(meter), true
	}
	return meter{number: number, current: 1, sent: 5000, model: "w2"}, number >= 0 && number < int(f.size.Load())
}

func (f *fleet) change(number int, edit func(*meter)) meter {
	m, _ := f.get(number)
	edit(&m)
	f.changed.Store(number, m)
	return m
}

// add installs a meter, which has not joined.
func (f *fleet) add(model string) meter {
	defer f.size.Add(1)
	return f.change(int(f.size.Load()), func(m *meter) { m.current, m.sent, m.model = 0, 0, model })
}

func (f *fleet) page(offset, limit int) (meters []meter) {
	for number := offset; number < min(offset+limit, int(f.size.Load())); number++ {
		m, _ := f.get(number)
		meters = append(meters, m)
	}
	return meters
}
