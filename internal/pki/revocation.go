package pki

import (
	"crypto/x509"
	"math/big"
	"slices"
	"strings"

	"fernmoor.example/reweave/api"
)

// holder is what a revocation can name of a certificate.
type holder struct {
	Identity string `json:"identity"`
	Serial   string `json:"serial"`
	Issued   int64  `json:"issued_unix"`
	Restore  int64  `json:"restore,omitempty"`
}

func holderOf(cert *x509.Certificate) (holder, error) {
	id, err := IdentityOf(cert)
	return holder{id.String(), Serial(cert), IssuedAt(cert).Unix(), RestoreOf(cert)}, err
}

func (h holder) barredBy(revocations []*api.Revocation) bool {
	if strings.HasPrefix(h.Identity, string(Node)+":") {
		switch restore := RestoreIn(revocations); {
		case h.Restore > restore: // the ids in these revocations are of other nodes
			return false
		case h.Restore < restore && (h.Restore != 0 || h.Issued <= restore):
			return true
		}
	}
	return slices.ContainsFunc(revocations, func(r *api.Revocation) bool {
		return r.GetSerial() == h.Serial || r.GetIdentity() == h.Identity && h.Issued <= r.GetIssuedUpToUnix()
	})
}

// Revoked reports whether a topology's revocations bar a certificate.
func Revoked(revocations []*api.Revocation, cert *x509.Certificate) bool {
	if len(revocations) == 0 {
		return false
	}
	h, err := holderOf(cert)
	return err != nil || h.barredBy(revocations)
}

// HolderRevoked is Revoked for a credential that a node has told of.
func HolderRevoked(revocations []*api.Revocation, h *api.Holder) bool {
	serial, ok := new(big.Int).SetString(h.Serial, 16)
	return ok && holder{h.Identity, h.Serial, issuedUnix(serial), 0}.barredBy(revocations)
}

// MayBarNode is false for a revocation that is certainly of another role.
func MayBarNode(r *api.Revocation) bool {
	return strings.HasPrefix(r.Identity, string(Node)+":") || r.Serial != "" && !strings.HasSuffix(r.Serial, clientSerialEnd)
}
