package registry

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/record"
)

// spooled is a frame that a station may send at any later time, and again.
type spooled struct {
	session *api.Meter
	fcnt    uint32
	heardAt time.Duration
	// owed is false once its meter has been removed, and barred is true once it has been erased.
	owed, barred bool
	// onlyByEUI says that a removal came first, so that the erasure may not have known the keys.
	onlyByEUI bool
}

// career is one meter's, over months.
type career struct {
	*cluster
	t        *testing.T
	random   *rand.Rand
	g        Registry
	eui      uint64
	joins    byte
	sessions []*api.Meter // under that EUI
	enabled  bool
	spool    []*spooled
	readings map[[2]uint32]int // by address and counter
}

func (k *career) Append(stored []byte) {
	reading, _ := new(record.Decoder).Reading(0, stored)
	k.readings[[2]uint32{reading.DevAddr, reading.Fcnt}]++
}

func (k *career) readingsOf(f *spooled) int { return k.readings[[2]uint32{f.session.DevAddr, f.fcnt}] }
func (k *career) inUse() *api.Meter         { return k.sessions[len(k.sessions)-1] }

func newCareer(t *testing.T, seed uint64) *career {
	k := &career{t: t, eui: 1, random: rand.New(rand.NewPCG(seed, 0)), readings: map[[2]uint32]int{}}
	k.cluster, k.g = newCluster(2)
	for i := range k.states {
		k.states[i] = shard.New(frame.Default(), k, noFeed{})
		k.states[i].ArchiveInto(k.archives[i])
		shard.ChillInto(k.states[i], k.colds[i])
		k.leaders[i] = k.elect(k.states[i])
		k.leaders[i].Sweeping.ArchiveAt = uint32(seed % 2)
		k.leaders[i].Raise(levels.Newest)
	}
	k.keepFrames()
	return k
}

// call makes one that may fail halfway, and repeats it.
func (k *career) call(name string, call func(Registry) error) {
	k.t.Log(k.now, name)
	g := Registry{Shards: k.g.Shards.Under(nil, time.UnixMilli(k.now.Milliseconds()))}
	k.left = k.random.IntN(16)
	_ = call(g)
	if k.left = -1; call(g) != nil {
		k.t.Fatal("the repeat failed")
	}
}

func (k *career) put(m *api.Meter) {
	k.call("put "+frame.DevAddr(m.DevAddr).String(), func(g Registry) error { _, err := put(k.t, g, proto.CloneOf(m)); return err })
}

func (k *career) join() {
	k.joins++
	k.sessions, k.enabled = append(k.sessions, with(lean(uint32(k.joins), k.joins, k.joins), &api.Meter{DevEui: k.eui})), true
	k.put(k.inUse())
}

func (k *career) end(name string) {
	k.enabled = false
	for _, f := range k.spool {
		if name == "erase" && !f.barred && f.session.DevAddr >= k.sessions[0].DevAddr && k.readingsOf(f) == 0 {
			f.barred, f.onlyByEUI = true, !f.owed
		}
		f.owed = f.owed && name == "disable"
	}
	k.call(name, func(g Registry) error {
		call := g.RemoveMeters
		if name == "erase" {
			call = g.EraseMeters
		}
		_, err := call(k.t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{k.eui}, KeepSettings: name == "disable"})
		return err
	})
}

func (k *career) send(f *spooled) {
	k.t.Log(k.now, "send", f.session.DevAddr, f.fcnt, "of", f.heardAt)
	m, l := f.session, k.leaders[k.g.shardOf(f.session.DevAddr)]
	report := record.AppendReport(nil, &api.Report{Frame: leanFrame(k.t, m, f.fcnt), DataRate: 9}, 1, f.heardAt.Milliseconds())
	l.Backdate(k.now, report, k.now.Milliseconds(), k.now.Milliseconds)
	l.Admit(k.now, leader.Nobody, report)
	for range 4 {
		k.pass(k.t, 4*time.Second)
	}
	if f.owed && k.readingsOf(f) == 0 {
		k.t.Fatal("it has no reading")
	}
}

func (k *career) transmit() *spooled {
	k.spool = append(k.spool, &spooled{session: k.inUse(), fcnt: uint32(len(k.spool)), heardAt: k.now, owed: true})
	return k.spool[len(k.spool)-1]
}

func (k *career) step() {
	switch draw := k.random.IntN(21); {
	case draw < 2:
		k.join()
	case draw < 4:
		k.end([]string{"disable", "disable", "disable", "remove", "erase"}[k.random.IntN(5)])
	case draw < 6:
		k.put(k.inUse())
		k.enabled = true
	case draw < 8 && k.enabled:
		stale := k.sessions[k.random.IntN(len(k.sessions))]
		if slices.ContainsFunc(k.spool, func(f *spooled) bool { return f.session.DevAddr == stale.DevAddr && k.readingsOf(f) > 0 }) {
			k.send(k.transmit()) // or the readings would speak for the stale list
		}
		k.put(stale)
	case draw < 12 && k.enabled:
		k.transmit()
	case draw == 20: // its EUI was mistyped
		k.end("remove")
		k.eui++
		for _, f := range k.spool {
			f.barred = f.barred && !f.onlyByEUI
		}
		k.sessions, k.enabled = []*api.Meter{with(proto.CloneOf(k.inUse()), &api.Meter{DevEui: k.eui})}, true
		k.put(k.inUse())
	case draw < 16 && len(k.spool) > 0:
		k.send(k.spool[k.random.IntN(len(k.spool))])
	default:
		k.pass(k.t, time.Duration(k.random.IntN(9*24))*time.Hour)
	}
	k.pass(k.t, time.Minute)
}

func (k *career) check() {
	for _, f := range k.spool {
		if count := k.readingsOf(f); count > 1 || count > 0 && f.barred {
			k.t.Fatalf("the frame %d of session %d has %d readings", f.fcnt, f.session.DevAddr, count)
		}
	}
	for _, s := range k.states {
		if err := s.Check(); err != nil {
			k.t.Fatal(err)
		}
	}
	if k.enabled && slices.ContainsFunc(sessionsOf(k.t, k.g, k.eui), func(s *api.SessionInfo) bool { return s.State == current != (s.DevAddr == k.inUse().DevAddr) }) {
		k.t.Fatalf("a former session has displaced the one in use: %v", sessionsOf(k.t, k.g, k.eui))
	}
}

func TestABacklogIsDeliveredOnceWhateverBecomesOfItsMeter(t *testing.T) {
	for seed := range uint64(80) {
		t.Run("", func(t *testing.T) {
			k := newCareer(t, seed)
			k.join()
			for range 60 {
				k.step()
				k.check()
			}
		})
	}
}
