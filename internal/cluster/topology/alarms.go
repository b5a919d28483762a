package topology

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

// changeAlarms knows no kinds, so that a new one needs no new level. Package health decides what each setting may do.
func changeAlarms(t *api.Topology, change *api.AlarmChange) (*api.Topology, error) {
	const mostBytes = 256 << 10
	next, change := proto.CloneOf(t), proto.CloneOf(change)
	if slices.ContainsFunc(change.Set, func(s *api.Threshold) bool { return !(s.Value >= 0 && s.Value <= math.MaxUint32) }) {
		return nil, errors.New("a threshold must be a number of seconds, or a share")
	}
	thresholds := merged(next.Alarms.GetThresholds(), change.Set, func(a, b *api.Threshold) int { return cmp.Compare(a.Kind, b.Kind) })
	thresholds = slices.DeleteFunc(thresholds, func(s *api.Threshold) bool { return s.Value == 0 })

	order := func(a, b *api.Acknowledgement) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Subject, b.Subject))
	}
	slices.SortFunc(change.Withdraw, order)
	known := slices.DeleteFunc(merged(next.Alarms.GetAcknowledgements(), change.Acknowledge, order), func(a *api.Acknowledgement) bool {
		_, withdrawn := slices.BinarySearchFunc(change.Withdraw, a, order)
		return withdrawn || a.UntilUnix != 0 && a.UntilUnix <= change.NowUnix
	})

	if next.Alarms = (&api.Alarms{Thresholds: thresholds, Acknowledgements: known}); next.Alarms.SizeVT() > mostBytes {
		return nil, fmt.Errorf("acknowledgements may take at most %d kB: withdraw some, or acknowledge a whole kind", mostBytes>>10)
	} else if next.Alarms.SizeVT() == 0 {
		next.Alarms = nil
	}
	if proto.Equal(next, t) {
		return t, nil
	}
	next.Version++
	return next, nil
}

// merged returns both lists in order, without the stored ones that a given one equals.
func merged[T any](stored, given []T, order func(a, b T) int) []T {
	all := slices.Concat(given, stored)
	slices.SortStableFunc(all, order)
	return slices.CompactFunc(all, func(a, b T) bool { return order(a, b) == 0 })
}
