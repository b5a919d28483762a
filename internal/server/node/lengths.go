package node

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
)

// lengthsEvery is how often a node looks for new reading lengths in its topology.
const lengthsEvery = 20 * time.Millisecond

// longestFormat is that of the longest reading in use, which sizes the memory for copies.
func longestFormat(top *api.Topology) *frame.Format {
	return frame.FormatOf(slices.Max(topology.Lengths(top)))
}

func (n *Node) followLengths(ctx context.Context) {
	var seen *api.Topology
	loop.Every(ctx, n.Process, lengthsEvery, func() {
		if top := n.layout.get(); top != seen {
			seen = top
			n.useLengths(top)
		}
	})
}

// useLengths tells the search, the intake and so the stations of the lengths in use.
func (n *Node) useLengths(top *api.Topology) {
	if top.Level >= topology.Level {
		n.pool.SetLongest(longestFormat(top))
		n.intake.SetLengths(topology.ReadingBytes(top))
	}
}

// checkFormats refuses another format that the cluster's own length would hide.
func (n *Node) checkFormats(meters []*api.Meter) error {
	hidden := func(f *api.UplinkFormat) bool { return int(f.GetReadingBytes()) == n.format.ReadingLen() }
	for _, m := range meters {
		if m.GetReadingBytes() == 0 && slices.ContainsFunc(m.GetOtherFormats(), hidden) {
			return status.Errorf(codes.InvalidArgument, "meter %s: another format has the cluster's own length, %d bytes, so reading_bytes must give the usual one another",
				frame.EUI64(m.DevEui), n.format.ReadingLen())
		}
	}
	return nil
}

// addLengths makes the cluster ready for meters with these reading lengths.
func (n *Node) addLengths(ctx context.Context, lengths []uint32) error {
	now := n.layout.get()
	if next, err := topology.AddLengths(now, lengths); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	} else if next == now {
		return nil
	}
	result, err := n.router.Execute(ctx, n.shards, &control.Command{Op: &control.Command_AddLengths{AddLengths: &control.Lengths{ReadingBytes: lengths}}})
	if err != nil {
		return err
	}
	n.layout.adopt(result.Topology)
	// Until a node knows a length, it takes damaged frames of that length for noise.
	const patience = time.Second
	for began, behind := n.now(), true; behind && n.now()-began < patience; loop.Sleep(ctx, n.Process, 2*lengthsEvery) {
		behind = false
		for _, beacon := range n.router.Alive() {
			behind = behind || beacon.GetTopologyVersion() < result.Topology.Version
		}
	}
	return nil
}
