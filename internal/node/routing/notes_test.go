package routing

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/mesh"
)

var lone = &api.Topology{Shards: []*api.Placement{{}}}

func oneShard() *api.Topology { return lone }

// leading returns a router that leads its only shard, and the requests that have come to that.
func leading() (*Router, *[]Request) {
	got := new([]Request)
	r := New(Config{
		Process: loop.System, Mesh: mesh.New(mesh.Config{}), Self: 1, Topology: oneShard,
		Accept: func(q Request, _ int) bool {
			*got = append(*got, q)
			return true
		},
	})
	r.Claim(&peerpb.Lead{Group: 0, Term: 1})
	return r, got
}

func TestAPulsesNotesGoTogetherAndInOrder(t *testing.T) {
	r, got := leading()
	var sent, heard []uint64
	for n := range uint64(1000) {
		r.Refer(0, &peerpb.Stray{Held: 2 * n, Report: make([]byte, n%90)})
		r.Resolve(0, &peerpb.Resolution{Held: []uint64{2*n + 1}})
		sent = append(sent, 2*n, 2*n+1)
	}
	r.SendNotes()
	r.SendNotes()
	for _, q := range *got {
		for kind, body := range EachNote(q.Body) {
			var stray peerpb.Stray
			var resolution peerpb.Resolution
			if kind == Refer && stray.UnmarshalVT(body) == nil {
				heard = append(heard, stray.Held)
			} else if kind == Resolve && resolution.UnmarshalVT(body) == nil {
				heard = append(heard, resolution.Held...)
			}
		}
	}
	if len(*got) != 2 || !slices.Equal(heard, sent) {
		t.Errorf("%d of %d notes came, in %d requests", len(heard), len(sent), len(*got))
	}
}

func FuzzNotes(f *testing.F) {
	f.Add([]byte{byte(Refer)<<3 | 2, 1, 0, byte(Resolve)<<3 | 2, 9, 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		size := 0
		for _, note := range EachNote(body) {
			size += 2 + len(note)
		}
		if size > len(body) {
			t.Errorf("%d bytes gave notes of %d", len(body), size)
		}
	})
}
