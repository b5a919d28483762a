package topology

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// MaxLengths bounds the reading lengths that a cluster's live sessions have, since repair keeps tables for each.
const MaxLengths = 32

// spareLengths are for the right list after a wrong one, whose lengths are in use until it has been stored.
const spareLengths = 8

// ReadingBytes returns every reading length in use, in order.
func ReadingBytes(t *api.Topology) []uint32 {
	all := append(slices.Clone(t.GetOtherReadingBytes()), t.GetReadingBytes())
	slices.Sort(all)
	return all
}

// Lengths are those whose frames are searched. A retired one stays among them, since a disabled or removed meter's backlog may still have it.
func Lengths(t *api.Topology) frame.Lengths { return frame.LengthsOf(ReadingBytesEver(t)) }

// ReadingBytesEver returns the retired ones too. It only ever grows.
func ReadingBytesEver(t *api.Topology) []uint32 {
	return slices.Sorted(slices.Values(slices.Concat(ReadingBytes(t), t.GetRetiredReadingBytes())))
}

// AddLengths returns the topology with more reading lengths, or t itself if it has them all.
func AddLengths(t *api.Topology, asked *commandpb.Lengths) (*api.Topology, error) {
	others, most := slices.Concat(t.OtherReadingBytes, asked.ReadingBytes), MaxLengths
	if !slices.ContainsFunc(asked.ReadingBytes, func(n uint32) bool { return n != t.ReadingBytes && !slices.Contains(t.OtherReadingBytes, n) }) {
		return t, nil
	}
	if Has(t, levels.RetiredLengths) {
		if len(asked.InUse) > 0 {
			others = slices.DeleteFunc(others, func(n uint32) bool {
				return !slices.Contains(asked.InUse, n) && !slices.Contains(asked.ReadingBytes, n)
			})
		}
		switch asked.Need {
		case commandpb.Lengths_NEED_CORRECTION:
			most += spareLengths
		case commandpb.Lengths_NEED_STORED:
			most = frame.MaxReadingLen
		default:
		}
	}
	slices.Sort(others)
	others = slices.DeleteFunc(slices.Compact(others), func(n uint32) bool { return n == t.ReadingBytes })
	if len(others) >= most {
		return nil, fmt.Errorf("a cluster takes at most %d reading lengths, and this would make %d", MaxLengths, len(others)+1)
	}
	next := proto.CloneOf(t)
	next.OtherReadingBytes, next.Version = others, t.Version+1
	next.RetiredReadingBytes = slices.DeleteFunc(ReadingBytesEver(t), func(n uint32) bool { return n == t.ReadingBytes || slices.Contains(others, n) })
	return next, nil
}
