package play

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
)

func TestATapeKeepsTheOrderThatTheAuditNeeds(t *testing.T) {
	type step struct {
		phase phase // phases is a look
		lane  int
	}
	rapid.Check(t, func(t *rapid.T) {
		steps := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) step {
			return step{phase(rapid.IntRange(0, int(phases)).Draw(t, "phase")), rapid.IntRange(0, 2).Draw(t, "lane")}
		}), 0, 60).Draw(t, "steps")
		tape := newTape(rapid.SampledFrom([]int{0, 1, 1000, 1 << 30}).Draw(t, "limit"))
		var mu sync.Mutex
		var done []int
		for i, s := range steps {
			work := func() {
				mu.Lock()
				defer mu.Unlock()
				done = append(done, i)
			}
			if s.phase == phases {
				tape.look(work)
			} else {
				tape.add(s.phase, s.lane, 10, work)
			}
		}
		tape.end()
		if len(done) != len(steps) {
			t.Fatalf("of %d steps it did %v", len(steps), done)
		}
		for j, later := range steps {
			for i, s := range steps[:j] {
				if bound := s.phase < later.phase || s == later || s.phase == phases; bound && slices.Index(done, i) > slices.Index(done, j) {
					t.Fatalf("step %d came before step %d in %v", j, i, done)
				}
			}
		}
	})
}

func TestATapeWorksOnlyWhenItMustAndHoldsNoMoreThanItsLimit(t *testing.T) {
	const size, fit = 1 << 20, 64
	tape := newTape(fit * size)
	defer tape.end()
	var done atomic.Int64
	for added := range int64(100 * fit) {
		// One tapeful waits while at most another is being played.
		if played := done.Load(); added < fit*3/4 && played > 0 || added-played > 2*(fit+1) {
			t.Fatalf("of %d, it has done %d", added, played)
		}
		tape.add(feeding, 0, size, func() { done.Add(1) })
	}
	if tape.catchUp(); done.Load() != 100*fit {
		t.Errorf("it has done %d", done.Load())
	}
}

func TestAReusedRecordKeepsNothingOfTheLast(t *testing.T) {
	report := &api.Report{Id: 7, Frame: []byte("heard"), Marks: 3}
	decodesInTurn(t, decodeVerdict,
		&api.Verdict{Offset: 1, Report: report, DevEui: 5, RebuiltFrame: []byte("rebuilt"), Erased: true},
		&api.Verdict{Offset: 2, Report: &api.Report{Id: 8}})
	decodesInTurn(t, decodeReading,
		&api.Reading{Offset: 1, Payload: []byte("p"), PhyPayload: []byte("phy"), RebuiltFrame: []byte("r"), Recovered: true, Receptions: []*api.Reception{{Station: 1, Report: report}}},
		&api.Reading{Offset: 2})
}

func decodesInTurn[R interface {
	record
	proto.Message
}](t *testing.T, decode func(R, []byte) (R, error), records ...R) {
	d := decoder[R]{decode: decode}
	for _, want := range records {
		wire, _ := proto.Marshal(want)
		if got, err := d.all(protowire.AppendBytes(nil, wire)); err != nil || len(got) != 1 || !proto.Equal(got[0], want) {
			t.Errorf("got %v and %v, want %v", got, err, want)
		}
	}
	if _, err := d.all([]byte{1, 0xff}); err == nil {
		t.Error("a broken record was decoded")
	}
}
