package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/shard/cold"
)

// GetLabels implements api.AdminServer.
func (s Service) GetLabels(ctx context.Context, r *api.GetLabelsRequest) (*api.MeterLabels, error) {
	if len(r.DevEuis) > api.MaxMetersPerCall {
		return nil, status.Errorf(codes.InvalidArgument, "%d meters are over the limit of %d a call", len(r.DevEuis), api.MaxMetersPerCall)
	}
	const bulk = 1024 // as in an export, for which each replica that is asked would index all of its labels
	labels, err := s.labelsOf(ctx, r.DevEuis, len(r.DevEuis) < bulk)
	if err != nil {
		return nil, err
	}
	found, sets := &api.MeterLabels{ExternalIds: make([]string, len(labels)), TagSetOf: make([]uint32, len(labels))}, map[cold.Label]uint32{}
	for i, label := range labels {
		found.ExternalIds[i] = label.ExternalID()
		tags := label[len(found.ExternalIds[i]):]
		set, known := sets[tags]
		if !known {
			set, found.TagSets = uint32(len(sets)), append(found.TagSets, tags.Message())
			sets[tags] = set
		}
		found.TagSetOf[i] = set
	}
	return found, nil
}

// labelsOf returns each meter's. It asks this node's own replica of a meter's home if that goes first, or else its leader, and then any other replica.
// So readings wait for a home only if none of its replicas is up.
func (n *Node) labelsOf(ctx context.Context, euis []uint64, ownFirst bool) (_ []cold.Label, failed error) {
	shards, placed := n.Router.Shards().Map, n.Layout.Get().GetShards()
	labels, unread := make([]cold.Label, len(euis)), map[int][]int{} // places in euis, by home
	for i, eui := range euis {
		home := shards.Home(eui)
		unread[home] = append(unread[home], i)
	}
	for try := 0; len(unread) > 0; try++ {
		homesAt := map[uint32][]int{}
		for _, home := range slices.Sorted(maps.Keys(unread)) {
			var nodes []uint32
			if home < len(placed) {
				nodes = placed[home].GetNodes()
			}
			if try > len(nodes) {
				return nil, status.Errorf(codes.Unavailable, "no replica of shard %d gives its meters' external ids: %s", home, status.Convert(failed).Message())
			}
			node := n.Router.Leader(home).Node
			if try > 0 {
				node = nodes[try-1]
			} else if ownFirst || !n.Router.Reachable(home) {
				if _, err := n.Replicas.Labels(home, false); err == nil {
					node = n.ID
				}
			}
			homesAt[node] = append(homesAt[node], home)
		}
		var mu sync.Mutex
		tasks, ctx := loop.WithGroup(ctx, n.Process)
		for _, node := range slices.Sorted(maps.Keys(homesAt)) {
			homes := homesAt[node]
			mu.Lock()
			var places []int
			for _, home := range homes {
				places = append(places, unread[home]...)
			}
			mu.Unlock()
			tasks.Go(func() {
				err := n.readLabelsAt(ctx, node, try > 0, euis, places, labels)
				mu.Lock()
				defer mu.Unlock()
				if failed = cmp.Or(err, failed); err == nil {
					for _, home := range homes {
						delete(unread, home)
					}
				}
			})
		}
		_ = tasks.Wait() // none fails
	}
	return labels, nil
}

// LabelsForFeeds is labelsOf, but holds up no reading of a fleet that has no labels. Homes have even shares of the meters, so any replica shows that.
func (n *Node) LabelsForFeeds(ctx context.Context, euis []uint64) ([]cold.Label, error) {
	labels, err := n.labelsOf(ctx, euis, true)
	if err != nil && !n.Replicas.AnyLabels() {
		return nil, nil
	}
	return labels, err
}

// readLabelsAt fills some places of labels.
func (n *Node) readLabelsAt(ctx context.Context, node uint32, evenIfBehind bool, euis []uint64, places []int, labels []cold.Label) (err error) {
	request := &peerpb.LabelsRequest{DevEuis: make([]uint64, len(places)), EvenIfBehind: evenIfBehind}
	for i, place := range places {
		request.DevEuis[i] = euis[place]
	}
	var found *peerpb.StoredLabels
	if node == n.ID {
		found, err = PeerService{Node: n}.ReadLabels(ctx, request)
	} else {
		found, err = peers.Ask(ctx, n.Peers, node, peerpb.PeerClient.ReadLabels, request)
	}
	if status.Code(err) == codes.Unimplemented { // readings carry labels once every node is upgraded
		return nil
	}
	for i, label := range found.GetLabels() {
		labels[places[i]] = cold.Label(label)
	}
	return err
}

// ReadLabels implements peerpb.PeerServer. It is fastest if each home's meters lie together.
func (p PeerService) ReadLabels(_ context.Context, r *peerpb.LabelsRequest) (*peerpb.StoredLabels, error) {
	shards, found := p.Router.Shards().Map, &peerpb.StoredLabels{Labels: make([]string, len(r.DevEuis))}
	for from := 0; from < len(r.DevEuis); {
		home, to := shards.Home(r.DevEuis[from]), len(r.DevEuis)
		if others := slices.IndexFunc(r.DevEuis[from:], func(eui uint64) bool { return shards.Home(eui) != home }); others >= 0 {
			to = from + others
		}
		replica, err := p.Replicas.Labels(home, r.EvenIfBehind)
		if err != nil {
			return nil, err
		}
		labels, err := replica.Labels(r.DevEuis[from:to])
		if err != nil {
			return nil, status.Errorf(codes.Unavailable, "shard %d on node %d: %v", home, p.ID, err)
		}
		for i, label := range labels {
			found.Labels[from+i] = string(label)
		}
		from = to
	}
	return found, nil
}
