package topology

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// MaxLengths bounds a cluster's reading lengths, since repair keeps tables for each.
const MaxLengths = 32

// ReadingBytes returns every reading length in use, in order.
func ReadingBytes(t *api.Topology) []uint32 {
	all := append(slices.Clone(t.GetOtherReadingBytes()), t.GetReadingBytes())
	slices.Sort(all)
	return all
}

// Lengths is ReadingBytes, as package frame wants it.
func Lengths(t *api.Topology) frame.Lengths { return frame.LengthsOf(ReadingBytes(t)) }

// AddLengths returns the topology with more reading lengths, or t itself if it has them all.
func AddLengths(t *api.Topology, lengths []uint32) (*api.Topology, error) {
	others := slices.Clone(t.OtherReadingBytes)
	for _, n := range lengths {
		if n != t.ReadingBytes && !slices.Contains(others, n) {
			others = append(others, n)
		}
	}
	if len(others) == len(t.OtherReadingBytes) {
		return t, nil
	}
	if len(others) >= MaxLengths {
		return nil, fmt.Errorf("a cluster takes at most %d reading lengths, and this would make %d", MaxLengths, len(others)+1)
	}
	slices.Sort(others)
	next := proto.CloneOf(t)
	next.OtherReadingBytes, next.Version = others, t.Version+1
	return next, nil
}
