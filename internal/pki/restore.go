package pki

import (
	"crypto/x509"
	"encoding/asn1"

	"fernmoor.example/reweave/api"
)

// A restored cluster has the lost one's name and authority, and two restores of one backup give their
// nodes the same ids. So a restore is known by its time, in Unix seconds. Its nodes' certificates bear
// that, and its topology has it in a revocation of all nodes that came before. The first cluster's is 0.

// restoreAttribute is X.520's dnQualifier.
var restoreAttribute = asn1.ObjectIdentifier{2, 5, 4, 46}

// earlierNodes is no holder's identity, so no admin can revoke it, and an older release passes over it.
const earlierNodes = string(Node) + ":*"

// BarEarlierNodes returns the revocation with which a restore begins.
func BarEarlierNodes(restore int64) *api.Revocation {
	return &api.Revocation{Identity: earlierNodes, IssuedUpToUnix: restore}
}

// RestoreIn returns the restore that a cluster with these revocations comes from.
func RestoreIn(revocations []*api.Revocation) (restore int64) {
	for _, r := range revocations {
		if r.GetIdentity() == earlierNodes {
			restore = max(restore, r.IssuedUpToUnix)
		}
	}
	return restore
}

// RestoreOf returns the restore that a node's certificate is for. It is 0 also if the issuer did not know.
func RestoreOf(cert *x509.Certificate) int64 {
	restore, _ := numberIn(cert.Subject, restoreAttribute)
	return restore
}

// OfAnotherRestore reports whether a certificate was made for another restore than the cluster with these revocations.
func OfAnotherRestore(revocations []*api.Revocation, cert *x509.Certificate) bool {
	restore := RestoreOf(cert)
	return restore != 0 && restore != RestoreIn(revocations)
}

// ForRestore returns the same authority, whose credentials for nodes serve only in one restore's cluster.
func (a *Authority) ForRestore(restore int64) *Authority {
	bound := *a
	bound.restore = restore
	return &bound
}
