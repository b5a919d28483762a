//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

type status struct {
	at    time.Duration
	nodes []*api.NodeStatus
}

func watchCluster(ctx context.Context, dir string) []status {
	var admin *client.Client
	return every(ctx, func() (status, error) {
		if admin == nil {
			found, _ := filepath.Glob(filepath.Join(dir, "reweave-*", "admin.pem")) // the pattern is sound
			if len(found) == 0 {
				return status{}, errors.New("there is no cluster yet")
			}
			credential, err := client.LoadCredential(found[0])
			if err != nil {
				return status{}, err
			}
			if admin, err = client.New(credential, client.Options{}); err != nil {
				return status{}, err
			}
		}
		reply, err := admin.GetStatus(ctx, &api.StatusRequest{})
		return status{now(), reply.GetNodes()}, err
	})
}

// finishes says when half, nine tenths and all of the replicas last had work, and the same of each node.
// In the phases that wait for second passes, only nodes have work.
func (r *run) finishes(p phase) string {
	type replica struct{ node, group uint32 }
	done, last := map[replica]uint64{}, map[replica]time.Duration{}
	var byNode [nodes]time.Duration
	for _, s := range r.statuses {
		if s.at < p.from || s.at > p.to {
			continue
		}
		for _, n := range s.nodes {
			if p.name == "settle" || p.name == "passes" {
				if n.HistoryIndexing || n.GetSecondPass().GetOwed() > 0 {
					byNode[n.Id-1] = s.at - p.from
				}
				continue
			}
			for _, each := range n.Replicas {
				key, work := replica{n.Id, each.Group}, each.GetTotals().GetSessions()+each.GetTotals().GetVerdicts()
				if work > done[key] {
					done[key], last[key], byNode[n.Id-1] = work, s.at-p.from, s.at-p.from
				}
			}
		}
	}
	maps.DeleteFunc(last, func(key replica, _ time.Duration) bool { return !r.alive(int(key.node), p.to) })
	text := fmt.Sprintf("%s %.1fs; nodes %.1f/%.1f/%.1f", p.name, (p.to - p.from).Seconds(), byNode[0].Seconds(), byNode[1].Seconds(), byNode[2].Seconds())
	if ends := slices.Sorted(maps.Values(last)); len(ends) > 0 {
		text += fmt.Sprintf("; replicas %.1f/%.1f/%.1f", ends[len(ends)/2].Seconds(), ends[len(ends)*9/10-1].Seconds(), ends[len(ends)-1].Seconds())
	}
	return text
}
