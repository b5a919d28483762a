package kept

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

type memoryFeed [][]byte

func (f *memoryFeed) Append(stored []byte) { *f = append(*f, slices.Clone(stored)) }

// session is one set of counters, which gives receipts.
type session struct{ *counters.Sets }

func newSession() session {
	rows := table.New(record.SessionBytes, table.First4Bytes)
	s := session{counters.New(rows, func() uint64 { return 1 })}
	s.Begin(rows.Add([]byte{1}), 0)
	return s
}

func (s session) take(fcnt uint32, offset uint64) counters.Receipt {
	return s.Take(0, &counters.Frame{FCnt: fcnt, PHY: make([]byte, 20), Kept: true, Offset: offset}, 0)
}

func reportOf(id uint64) record.Report {
	return record.AppendReport(nil, &api.Report{Id: id, Frame: []byte{1}}, id%3, 0)
}

// The model is a map from each waiting frame to when it was last added.
func TestAFrameWaitsUntilItHasAReceiptOrItsTimeIsUp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			feed  memoryFeed
			clock time.Duration
			want  Counts
		)
		s, meter, waiting, used := New(), newSession(), map[uint64]time.Duration{}, map[uint32]bool{}
		s.Feed, s.StretchFrames = &feed, rapid.IntRange(1, 100).Draw(t, "stretch")
		anOffset := func(t *rapid.T) (offset uint64, addr frame.DevAddr, r record.Report) {
			if len(feed) == 0 {
				t.Skip()
			}
			offset = rapid.Uint64Range(0, uint64(len(feed)-1)).Draw(t, "offset")
			addr, r = Parse(feed[offset])
			return offset, addr, r
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				for range rapid.SampledFrom([]int{1, 3, 70}).Draw(t, "frames") {
					want.Added++
					s.Add(7, reportOf(want.Added), clock)
					waiting[want.Added] = clock
				}
			},
			"resolve": func(t *rapid.T) {
				if offset, _, r := anOffset(t); s.Waits(offset) {
					fcnt := rapid.Uint32Range(0, 30).Draw(t, "counter")
					s.Resolve(offset, meter.take(fcnt, offset))
					*map[bool]*uint64{false: &want.Delivered, true: &want.Duplicates}[used[fcnt]]++
					used[fcnt] = true
					delete(waiting, r.ID())
				}
			},
			"move": func(t *rapid.T) {
				offset, addr, r := anOffset(t)
				waited, end := s.Waits(offset), s.End()
				if s.Move(offset, addr, r, nil); s.MovedSince(end) != waited {
					t.Fatalf("a frame that waited: %t", waited)
				}
			},
			"wait": func(t *rapid.T) {
				clock += rapid.SampledFrom([]time.Duration{time.Minute, StretchTime, For / 2, For}).Draw(t, "time")
				s.Expire(clock)
			},
			"restart": func(*rapid.T) {
				head, restarted := codec.Cursor{Data: codec.AppendFields(s.AppendHead(nil), s.Fields()...)}, New()
				restarted.ReadHead(&head)
				head.Words(restarted.Fields()...)
				restarted.Feed, restarted.StretchFrames, s = s.Feed, s.StretchFrames, restarted
			},
			"": func(t *rapid.T) {
				found := map[uint64]bool{}
				for offset := s.Floor(); offset < s.End(); offset++ {
					if _, r := Parse(feed[offset]); s.Waits(offset) {
						if _, ok := waiting[r.ID()]; !ok || found[r.ID()] {
							t.Fatalf("frame %d waits, and should not", r.ID())
						}
						found[r.ID()] = true
					}
				}
				for id, since := range waiting {
					if found[id] && clock-since >= AtMost || !found[id] && clock-since < For {
						t.Fatalf("after %v frame %d waits: %t", clock-since, id, found[id])
					}
					if !found[id] {
						want.Expired++
						delete(waiting, id)
					}
				}
				if want.Waiting = uint64(len(waiting)); s.Counts() != want || s.Check() != nil {
					t.Fatalf("the counts are %+v, want %+v: %v", s.Counts(), want, s.Check())
				}
			},
		})
	})
}

func TestNoFrameIsRemovedWithoutItsOwnReceipt(t *testing.T) {
	meter := newSession()
	for name, receipt := range map[string]counters.Receipt{
		"none":            {},
		"another frame's": meter.take(0, 1),
		"a live frame's":  meter.Take(0, &counters.Frame{FCnt: 1, PHY: make([]byte, 20)}, 0),
	} {
		s := New()
		s.Add(7, reportOf(1), 0)
		func() {
			defer func() {
				if recover() == nil || !s.Waits(0) {
					t.Errorf("a frame was removed with a receipt that is %s", name)
				}
			}()
			s.Resolve(0, receipt)
		}()
	}
}
