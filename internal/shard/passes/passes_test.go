package passes

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
)

// debt is the position of a report in the feed of the shard that was so many splits from the first.
type debt struct {
	cause           Cause
	addr, at, depth uint64
}

func (d debt) isPaidBy(p Pass, depth uint64) bool {
	if d.cause != LateCopies {
		return p.Cause == d.cause && slices.Contains(p.Addrs, frame.NwkAddr(d.addr)) && (d.depth < depth-p.Up || d.depth == depth-p.Up && d.at < p.To)
	}
	return p.Cause == LateCopies && depth-p.Up == d.depth && p.From <= d.at && d.at < p.To
}

func TestAllThatIsNotedGetsAPassThroughImagesAndSplits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q, hashes := new(Queue), codec.Range{Of: 1}
		var debts []debt
		var verdicts, depth uint64
		finishOne := func(*rapid.T) {
			if ready := q.Ready(0); len(ready) > 0 {
				debts = slices.DeleteFunc(debts, func(d debt) bool { return d.isPaidBy(ready[0], depth) })
				q.Finish(ready[0].ID)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"keys": func(t *rapid.T) {
				if addr := rapid.Uint64Range(0, 20).Draw(t, "address"); hashes.Has(addr) {
					q.NoteKeys(frame.NwkAddr(addr))
					debts, verdicts = append(debts, debt{NewKeys, addr, verdicts, depth}), verdicts+1
				}
			},
			"keys in any shard": func(t *rapid.T) {
				addr := rapid.Uint64Range(0, 20).Draw(t, "address")
				q.NoteSweep([]frame.NwkAddr{frame.NwkAddr(addr)})
				debts, verdicts = append(debts, debt{Sweep, addr, verdicts, depth}), verdicts+1
			},
			"late": func(t *rapid.T) {
				rapid.SampledFrom([]func(uint64){q.NoteLate, q.NoteSpoilt}).Draw(t, "note")(verdicts)
				debts, verdicts = append(debts, debt{LateCopies, 0, verdicts, depth}), verdicts+3
			},
			"begin":  func(*rapid.T) { q.Begin(verdicts) },
			"sweep":  func(*rapid.T) { q.BeginSweep() },
			"bound":  func(*rapid.T) { q.Bound(Ends{Verdicts: verdicts}) },
			"finish": finishOne,
			"restart": func(t *rapid.T) {
				head := q.AppendHead(nil)
				if q = new(Queue); len(head) > 0 {
					q.ReadHead(&codec.Cursor{Data: head})
				}
				if !bytes.Equal(head, q.AppendHead(nil)) {
					t.Fatal("the head has changed")
				}
			},
			"split": func(t *rapid.T) {
				if side := codec.Side(rapid.IntRange(0, 1).Draw(t, "side")); depth < 4 {
					var children [2]Queue
					q.Split(hashes, verdicts, &children[0], &children[1])
					q, hashes, verdicts, depth = &children[side], hashes.Half(side), 0, depth+1
					debts = slices.DeleteFunc(debts, func(d debt) bool { return d.cause == NewKeys && !hashes.Has(d.addr) })
				}
			},
		})
		for q.Owed() > 0 {
			q.Bound(Ends{Verdicts: verdicts})
			q.Begin(verdicts)
			q.BeginSweep()
			finishOne(t)
		}
		if len(debts) > 0 {
			t.Fatalf("no pass was for %+v", debts)
		}
	})
}

func TestALargeImportTakesLittleRoomAndLeavesOutNoAddress(t *testing.T) {
	q := new(Queue)
	for addr := range frame.NwkAddr(1_000_000) {
		if q.NoteKeys(addr); addr%60_000 == 59_999 {
			q.Begin(0)
			if size := len(q.AppendHead(nil)); size > 1<<20 || q.Owed() > 3 {
				t.Fatalf("%d passes take %d bytes", q.Owed(), size)
			}
		}
	}
	if !q.open[NewKeys].ForAll {
		t.Error("the last pass is not for all addresses")
	}
}

func TestAPassForKeysIsForTheCopiesThatWereHeldAndNoLaterOnes(t *testing.T) {
	q := new(Queue)
	q.NoteKeys(1)
	q.Begin(0)
	q.Bound(Ends{Verdicts: 10, OldestHeld: 5, Held: 5})
	if q.Bound(Ends{Verdicts: 20, OldestHeld: 5, Held: 7}); len(q.Ready(6)) != 0 {
		t.Errorf("%+v", q.begun)
	}
	q.Bound(Ends{Verdicts: 30, OldestHeld: 7, Held: 9})
	q.Bound(Ends{Verdicts: 40, OldestHeld: 9, Held: 9})
	if ready := q.Ready(7); len(ready) != 1 || ready[0].To != 30 || q.Unbounded() {
		t.Errorf("%+v", q.begun)
	}
}

// Only a pass's first round searches the newest verdicts of every shard.
func TestAPassRemembersThatItHasHadARound(t *testing.T) {
	q := new(Queue)
	q.NoteKeys(1)
	q.Begin(0)
	if q.Advance(q.LastID(), Cursor{To: 7}); q.begun[0].Advances != 1 {
		t.Errorf("%+v", q.begun)
	}
}

func TestAPassThatGivesWayIsReadWithTheNext(t *testing.T) {
	var q Queue
	for n := range 3 {
		q.NoteKeys(frame.NwkAddr(n))
		q.NoteSweep([]frame.NwkAddr{frame.NwkAddr(n)})
		q.NoteLate(uint64(10 * (n + 1)))
		q.Begin(100)
		q.BeginSweep()
	}
	for _, p := range q.Ready(End) {
		if q.HoldsUpNext(p) {
			q.Advance(p.ID, Again)
		}
	}
	q.Begin(100)
	q.BeginSweep()
	newest := map[Cause]Pass{}
	for _, p := range q.Ready(End) {
		newest[p.Cause] = p
	}
	if !slices.Equal(newest[NewKeys].Addrs, []frame.NwkAddr{0, 2}) || !slices.Equal(newest[Sweep].Addrs, []frame.NwkAddr{0, 1, 2}) || newest[LateCopies].From != 10 || q.Owed() != 5 {
		t.Errorf("%d are owed, and the newest are %+v", q.Owed(), newest)
	}
}
