package server

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/pki"
)

// Describe implements node.Network.
func (s *server) Describe(status *api.NodeStatus) {
	status.CertificateExpiresUnix = s.Credential.Certificate().NotAfter.Unix()
	status.Alerts = slices.Concat(status.Alerts, s.renewalAlerts(), s.tooOld.alerts())
}

func (s *server) renewalAlerts() []string {
	ending := s.gate.ending()
	if len(ending) == 0 {
		return nil
	}
	first := slices.MinFunc(ending, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	id, _ := pki.IdentityOf(first) // it was let in
	return []string{fmt.Sprintf("Credentials end within 30 days on %d of its connections, first that of %s on %s. "+
		"Run `reweave credential renew` on them, and restart their holders.", len(ending), id, first.NotAfter.Format(time.DateOnly))}
}

// remindOfRenewal logs the alerts, for an operator who runs neither status nor Prometheus.
func (s *server) remindOfRenewal(ctx context.Context) {
	loop.Every(ctx, loop.System, time.Hour, func() {
		for _, alert := range s.renewalAlerts() {
			s.Logger.Warn(alert)
		}
		if end := s.Credential.Certificate().NotAfter; time.Until(end) < pki.RenewBefore {
			s.Logger.Warn("nobody can connect to this node after its credential's last day: run `reweave credential renew`", "last_day", end.Format(time.DateOnly))
		}
	})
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

// expired returns the holder of a certificate that failed a handshake for its age.
func expired(handshake error) (pki.Identity, bool) {
	invalid, ok := errors.AsType[x509.CertificateInvalidError](handshake)
	if !ok || invalid.Reason != x509.Expired {
		return pki.Identity{}, false
	}
	id, err := pki.IdentityOf(invalid.Cert)
	return id, err == nil
}
