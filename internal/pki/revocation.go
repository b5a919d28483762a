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
}

func holderOf(cert *x509.Certificate) (holder, error) {
	id, err := IdentityOf(cert)
	return holder{id.String(), Serial(cert), IssuedAt(cert).Unix()}, err
}

func (h holder) barredBy(revocations []*api.Revocation) bool {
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
	return ok && holder{h.Identity, h.Serial, issuedUnix(serial)}.barredBy(revocations)
}

// MayBarNode is false for a revocation that is certainly of another role.
func MayBarNode(r *api.Revocation) bool {
	return strings.HasPrefix(r.Identity, string(Node)+":") || r.Serial != "" && !strings.HasSuffix(r.Serial, clientSerialEnd)
}
