package hosted

import (
	"io"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// keeping is a shard whose clock the test moves.
type keeping struct {
	*lone
	clock *steppedClock
}

func newKeeping(t *testing.T, room uint64) keeping {
	t.Parallel()
	clock := &steppedClock{Process: loop.System}
	top, cfg := loneCluster(t)
	cfg.Process, cfg.KeptBytes = clock, room
	cfg.Layout = must(bootstrap(cfg, top, true))
	k := keeping{startLone(t, cfg), clock}
	k.pass(0)
	return k
}

// pass lets time go by, for the shard too.
func (k keeping) pass(d time.Duration) {
	k.clock.passed.Add(int64(d))
	for range 2 {
		k.shard.tick()
		k.run(&commandpb.Command{Op: &commandpb.Command_Ends{Ends: true}})
	}
	k.inTurn(k.shard.summarize)
}

func sessionAt(addr uint32) *frame.Session {
	return &frame.Session{Addr: frame.DevAddr(addr), Profile: frame.Lean, Usual: frame.Header{Port: 2}}
}

// hear offers a frame of a meter whose keys are all zeros, and returns its bytes.
func (k keeping) hear(addr, fcnt uint32) []byte {
	s := sessionAt(addr)
	air, _, err := frame.Default().Encode(nil, s, frame.Uplink{FCnt: fcnt, Header: s.Usual, Payload: make([]byte, frame.DefaultReadingLen)})
	k.check(err)
	outcome := make(chan intake.Outcome, 1)
	report := record.AppendReport(nil, &api.Report{Id: rand.Uint64(), Frame: air, DataRate: 9}, 1, k.clock.Now().Milliseconds())
	k.env.Router.Store(0, record.Dating{At: k.env.Process.Now()}.Append(report), func(o intake.Outcome) { outcome <- o })
	k.requireOutcome(outcome, api.RefusalReason_REFUSAL_REASON_UNSPECIFIED)
	return air
}

func (k keeping) register(addr uint32) {
	m := &api.Meter{DevEui: uint64(addr), DevAddr: addr, NwkSKey: make([]byte, 16), AppSKey: make([]byte, 16), Profile: api.Profile_PROFILE_LEAN, Fport: 2}
	k.run(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m}}}})
}

func (k keeping) await(what string, done func() bool) {
	k.t.Helper()
	k.pulseUntil(what, func() bool { k.pass(time.Second); return done() })
}

// tidy does what a node's upkeep does with the kept frames' files.
func (k keeping) tidy() {
	var image replica.Image
	k.inTurn(func() { image = k.shard.Capture() })
	k.check(image.Save(io.Discard))
	image.Release(true)
	k.check(k.trim())
	k.check(k.shard.blankMoved(k.t.Context()))
}

func TestAMovedFrameLeavesTheDiskInFourDaysAndItsNeighbourIsDelivered(t *testing.T) {
	k := newKeeping(t, 40_000)
	old := k.hear(1, 0)
	k.pass(66 * time.Hour)
	k.hear(2, 0)
	for fcnt := range uint32(100) {
		k.hear(3, fcnt)
	}
	k.register(3)
	k.await("a move", func() bool { return k.shard.summary.Load().kept.First >= 102 })
	k.pass(18 * time.Hour)

	endBackup := k.shard.kept.HoldTrim()
	if k.tidy(); len(k.filesWith(old)) != 2 {
		t.Fatalf("during a backup, only %v have the frame", k.filesWith(old))
	}
	endBackup()
	if k.tidy(); k.filesWith(old) != nil {
		t.Errorf("the expired frame is in %v", k.filesWith(old))
	}
	k.register(2)
	k.await("the younger frame's reading", func() bool { return k.shard.Readings.End() == 101 })
}

func TestPagesOfKeptFramesListEachOldAddressOnce(t *testing.T) {
	k, random, want := newKeeping(t, 0), rand.New(rand.NewPCG(1, 2)), map[uint32]uint32{}
	for fcnt := range uint32(80) {
		addr := 1 + random.Uint32N(40)
		k.hear(addr, fcnt)
		want[addr]++
	}
	k.pass(50 * time.Hour)
	k.hear(1, 100)
	k.hear(41, 100)
	for _, most := range []int{1, 7, len(want), 1000} {
		got, request := map[uint32]uint32{}, &api.ListKeptRequest{WaitedS: 48 * 3600}
		for more := true; more; {
			page := must(k.shard.ListKept(t.Context(), request, most))
			for _, a := range page.Addresses {
				if left := time.Duration(a.ExpiresInS) * time.Second; left.Round(time.Hour) != 22*time.Hour || len(page.Addresses) > most {
					t.Fatalf("a page of %d has %v", len(page.Addresses), a)
				}
				got[a.DevAddr] += a.Frames
				request.FromDevAddr = a.DevAddr + 1
			}
			more = page.More
		}
		if !maps.Equal(got, want) {
			t.Errorf("pages of %d give %v, want %v", most, got, want)
		}
	}
}
