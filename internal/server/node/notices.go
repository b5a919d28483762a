package node

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/store/vfs"
)

func (n *Node) asideDir() string { return filepath.Join(replicaDir(n.Dir), "set-aside") }

// setAside lists the replicas that accepting loss has overruled on this node.
// They may be the only copy of lost readings, so only the operator deletes them.
func (n *Node) setAside() (files []vfs.Info) {
	names, _ := n.FS.List(n.asideDir()) // there is seldom such a directory
	for _, name := range names {
		if info, err := n.FS.Stat(filepath.Join(n.asideDir(), name)); err == nil {
			files = append(files, info)
		}
	}
	return files
}

// notices are the alerts about what harms nothing yet.
func (n *Node) notices() (alerts []string) {
	if n.assessment.Load().Far {
		alerts = append(alerts, "Its network is much slower than the other nodes', so they have taken its shards and stations. "+
			"It takes them back when its round trips recover.")
	}
	if files := n.setAside(); len(files) > 0 {
		var bytes int64
		for _, f := range files {
			bytes += f.Size
		}
		alerts = append(alerts, fmt.Sprintf("Accepting loss overruled %d of its replicas. Their data, %d MB with meters' keys and perhaps lost readings, "+
			"is in %s. Move it or delete it.", len(files), (bytes+1<<20-1)>>20, n.asideDir()))
	}
	return alerts
}

// remind logs the notices, for an operator who runs neither status nor
// Prometheus.
func (n *Node) remind(ctx context.Context) {
	loop.Every(ctx, n.Process, time.Hour, func() {
		for _, notice := range n.notices() {
			n.Logger.Warn(notice)
		}
	})
}
