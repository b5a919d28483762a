package server

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/node/mesh"
)

// lastMesh is the mesh's protocol as the last release names it in the handshake.
var lastMesh = levels.Level(levels.Previous).Formats().Mesh

// olderMeshes are those of the releases before it. A node takes them only to say whom it refuses.
var olderMeshes = []string{"reweave-peer/5", "reweave-peer/4", "reweave-peer/3", "reweave-peer/2", "reweave-peer/1"}

// offered returns the names that a node may use for one of its protocols, the best first.
func offered(protocol string) []string {
	if protocol == mesh.Protocol {
		return []string{mesh.Protocol, lastMesh, joinProtocol, partedProtocol}
	}
	return []string{protocol}
}

// checkRelease refuses a peer of the last release once the upgrade is final,
// since the first entry in the new formats would crash it. It always refuses an older one.
func checkRelease(top *api.Topology, peer uint32, negotiated string) error {
	if slices.Contains(olderMeshes, negotiated) {
		return fmt.Errorf("node %d runs a release before 0.7, and is refused: install this release on it, and migrate its data as docs/upgrade.md says under 'Older data'", peer)
	}
	if negotiated == lastMesh && top.Level > levels.Previous {
		return fmt.Errorf("node %d runs a release that is too old for this cluster's formats, and is refused until it is upgraded", peer)
	}
	return nil
}

// refusals remembers the peers that have lately been refused, which go on dialling while they run.
type refusals struct {
	mu   sync.Mutex
	last map[string]time.Time // by reason
}

const refusalLasts = 10 * time.Second

// note logs a refusal, unless it repeats one.
func (r *refusals) note(log *slog.Logger, reason error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last == nil {
		r.last = map[string]time.Time{}
	}
	if time.Since(r.last[reason.Error()]) > refusalLasts {
		log.Warn(reason.Error())
	}
	r.last[reason.Error()] = time.Now()
}

func (r *refusals) alerts() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.last, func(_ string, at time.Time) bool { return time.Since(at) > refusalLasts })
	return slices.Sorted(maps.Keys(r.last))
}
