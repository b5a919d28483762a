package node

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/pki"
)

func (n *Node) asideDir() string { return filepath.Join(replicaDir(n.Dir), "set-aside") }

// setAside lists the replicas that accepting loss has overruled on this node.
// They may be the only copy of lost readings, so only the operator deletes them.
func (n *Node) setAside() (files []fs.FileInfo) {
	entries, _ := os.ReadDir(n.asideDir()) // there is seldom such a directory
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	return files
}

// notices are the alerts about what harms nothing yet.
func (n *Node) notices() (alerts []string) {
	if n.far.Load() {
		alerts = append(alerts, "Its network is much slower than the other nodes', so they have taken its shards and stations. "+
			"It takes them back when its round trips recover.")
	}
	if files := n.setAside(); len(files) > 0 {
		var bytes int64
		for _, f := range files {
			bytes += f.Size()
		}
		alerts = append(alerts, fmt.Sprintf("Accepting loss overruled %d of its replicas. Their data, %d MB with meters' keys and perhaps lost readings, "+
			"is in %s. Move it or delete it.", len(files), (bytes+1<<20-1)>>20, n.asideDir()))
	}
	if ending := n.gate.ending(); len(ending) > 0 {
		first := slices.MinFunc(ending, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		id, _ := pki.IdentityOf(first) // it was let in
		alerts = append(alerts, fmt.Sprintf("Credentials end within 30 days on %d of its connections, first that of %s on %s. "+
			"Run `reweave credential renew` on them, and restart their holders.", len(ending), id, first.NotAfter.Format(time.DateOnly)))
	}
	return alerts
}

// ending returns the certificates of open connections that are due for renewal.
// Nodes report their own.
func (g *gate) ending() (certs []*x509.Certificate) {
	g.mu.Lock()
	defer g.mu.Unlock()
	soon := time.Now().Add(pki.RenewBefore)
	for _, p := range g.open {
		if p.cert.NotAfter.Before(soon) {
			if id, _ := pki.IdentityOf(p.cert); id.Role != pki.Node {
				certs = append(certs, p.cert)
			}
		}
	}
	return certs
}

// remind logs the notices, for an operator who runs neither status nor
// Prometheus.
func (n *Node) remind(ctx context.Context) {
	every(ctx, time.Hour, func() {
		for _, notice := range n.notices() {
			n.Logger.Warn(notice)
		}
		if end := n.Credential.Certificate().NotAfter; time.Until(end) < pki.RenewBefore {
			n.Logger.Warn("nobody can connect to this node after its credential's last day: run `reweave credential renew`", "last_day", end.Format(time.DateOnly))
		}
	})
}

// expired returns the holder of a certificate that failed a handshake for its age.
func expired(handshake error) (pki.Identity, bool) {
	invalid, ok := errors.AsType[x509.CertificateInvalidError](handshake)
	if !ok || invalid.Reason != x509.Expired {
		return pki.Identity{}, false
	}
	id, err := pki.IdentityOf(invalid.Cert)
	return id, err == nil
}
