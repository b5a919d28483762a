package server

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

// Describe implements node.Network.
func (s *server) Describe(request *api.StatusRequest, status *api.NodeStatus) {
	own := s.Credential.Certificate()
	status.CertificateExpiresUnix, status.SilenceAfterS = own.NotAfter.Unix(), s.SilenceAfter.Seconds()
	status.Alerts = slices.Concat(status.Alerts, s.renewalAlerts(), s.absentRenewalAlerts(), s.refused.alerts())
	s.roster.NoteStep(request.AuthorityStep)
	if request.Detail {
		status.Credentials = &api.Credentials{OwnStep: pki.StepOf(own), NewestRootUnix: s.Credential.NewestRootUnix()}
		s.roster.Describe(status, request.WholeRoster, time.Now())
	}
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

// absentRenewalAlerts is for holders that connect only now and then. It lasts past the credential's end.
func (s *server) absentRenewalAlerts() []string {
	now, revoked := time.Now(), s.topology().Revoked
	ending := slices.DeleteFunc(s.roster.Occasional(now), func(h *api.Holder) bool {
		return h.ExpiresUnix == 0 || h.ExpiresUnix > now.Add(pki.RenewBefore).Unix() || pki.HolderRevoked(revoked, h)
	})
	if len(ending) == 0 {
		return nil
	}
	first := slices.MinFunc(ending, func(a, b *api.Holder) int { return cmp.Compare(a.ExpiresUnix, b.ExpiresUnix) })
	return []string{fmt.Sprintf("Credentials end within 30 days for %d that have lately connected, first that of %s on %s. "+
		"Run `reweave credential renew` on them, or revoke those that are retired.", len(ending), first.Identity, time.Unix(first.ExpiresUnix, 0).UTC().Format(time.DateOnly))}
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
