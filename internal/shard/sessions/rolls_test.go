package sessions

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/table"
)

func TestARollThatIsWrittenOnceHasTheRowsOfOneThatIsWrittenEachTime(t *testing.T) {
	someRefs := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *commandpb.SessionRef {
		return &commandpb.SessionRef{
			DevEui: rapid.SampledFrom([]uint64{1, 1, 1, 2}).Draw(t, "meter"), DevAddr: 7, ShortId: rapid.Uint32Range(2, 9).Draw(t, "id"), Pending: rapid.Bool().Draw(t, "pending"),
		}
	}), 1, 12)
	rapid.Check(t, func(t *rapid.T) {
		once, each := NewDirectory(), NewDirectory()
		once.Pending()
		rewrite := func(refs []*commandpb.SessionRef, edit func(r *roll, is func(listing) bool, l listing)) {
			for _, ref := range refs {
				r, l := each.rollOf(ref.DevEui), listingOf(ref)
				r.struck, r.confirmed = slices.Clone(r.struck), slices.Clone(r.confirmed)
				edit(&r, func(other listing) bool { return listingOf(other.ref()) == l }, l)
				each.setRoll(ref.DevEui, r)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"enrol": func(t *rapid.T) {
				refs := someRefs.Draw(t, "refs")
				once.Enrol(refs)
				each.Enrol(refs)
			},
			"strike": func(*rapid.T) {
				once.List([]uint64{1}, true)
				each.List([]uint64{1}, true)
			},
			"unlist": func(t *rapid.T) {
				refs := someRefs.Draw(t, "refs")
				once.Unlist(refs)
				rewrite(refs, func(r *roll, is func(listing) bool, _ listing) {
					r.confirmed, r.pending = slices.DeleteFunc(r.confirmed, is), slices.DeleteFunc(r.pending, is)
				})
			},
			"forget": func(t *rapid.T) {
				refs := someRefs.Draw(t, "refs")
				once.Forget(refs)
				rewrite(refs, func(r *roll, is func(listing) bool, _ listing) { r.struck = slices.DeleteFunc(r.struck, is) })
			},
			"relist": func(t *rapid.T) {
				refs := someRefs.Draw(t, "refs")
				once.Relist(refs)
				slices.Reverse(refs)
				rewrite(refs, func(r *roll, is func(listing) bool, l listing) {
					if slices.ContainsFunc(r.struck, is) && len(r.confirmed) > 0 && !slices.ContainsFunc(slices.Concat(r.confirmed, r.pending), is) {
						r.struck, r.confirmed = slices.DeleteFunc(r.struck, is), append([]listing{l}, r.confirmed...)
					}
				})
			},
			"": func(t *rapid.T) {
				for r := range table.Row(max(once.rows.Rows(), each.rows.Rows())) {
					if !bytes.Equal(once.rows.At(r), each.rows.At(r)) {
						t.Fatalf("row %d is %x, and not %x", r, once.rows.At(r), each.rows.At(r))
					}
				}
				if each.counted = false; once.Pending() != each.Pending() {
					t.Fatalf("%d meters have a pending session, and not %d", once.Pending(), each.Pending())
				}
			},
		})
	})
}

func TestAMeterThatKeepsJoiningHasItsRollReadOnce(t *testing.T) {
	s := NewDirectory()
	var refs []*commandpb.SessionRef
	for id := range uint32(1000) {
		refs = append(refs, &commandpb.SessionRef{DevEui: 1, DevAddr: 7, ShortId: id + 2, Pending: id > 0})
	}
	s.Enrol(refs)
	// Each reading of a roll with pending sessions allocates.
	if allocations := testing.AllocsPerRun(1, func() { s.Relist(refs) }); allocations > 50 {
		t.Errorf("%d references took %v allocations", len(refs), allocations)
	}
}
