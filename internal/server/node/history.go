package node

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/server/historian"
)

func (n *Node) newHistorian() *historian.Historian {
	return historian.New(historian.Config{FS: n.FS, Workers: n.SearchWorkers, Process: n.Process, Path: filepath.Join(n.Dir, "models"), Borrow: n.borrowModels, Busy: n.intake.Busy, Logger: n.Logger})
}

// borrowModels returns the fullest models that a peer has.
func (n *Node) borrowModels(ctx context.Context) (fullest []byte, err error) {
	const ask = 2
	ctx, cancel := n.Process.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	answers := 0
	for _, id := range slices.Sorted(maps.Keys(n.router.Alive())) {
		peer, err := n.peer(id)
		if err != nil || answers == ask {
			continue
		}
		if models, err := peer.GetModels(ctx, &control.GetModelsRequest{}); err == nil {
			answers++
			if len(models.Saved) > len(fullest) {
				fullest = models.Saved
			}
		}
	}
	if answers == 0 {
		return nil, errors.New("no peer has given its models")
	}
	return fullest, nil
}

func (p peerService) GetModels(context.Context, *control.GetModelsRequest) (*control.Models, error) {
	saved, err := p.n.historian.Models.MarshalBinary()
	return &control.Models{Saved: saved}, err
}

func (c selfClient) GetModels(ctx context.Context, r *control.GetModelsRequest, _ ...grpc.CallOption) (*control.Models, error) {
	return c.service.GetModels(ctx, r)
}
