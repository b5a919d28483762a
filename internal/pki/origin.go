package pki

import (
	"cmp"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"

	"fernmoor.example/reweave/api"
)

// Several programs may each have a credential of one name, as a reader and its standby do. So a certificate
// names its origin: the serial number of the one that was issued, and that it has been renewed from.

// originAttribute is X.520's pseudonym.
var originAttribute = asn1.ObjectIdentifier{2, 5, 4, 65}

// withOrigin leaves out stations and nodes, each of which has one holder.
func withOrigin(name pkix.Name, role Role, origin string) pkix.Name {
	if role != Station && role != Node {
		name.ExtraNames = append(name.ExtraNames, pkix.AttributeTypeAndValue{Type: originAttribute, Value: origin})
	}
	return name
}

// OriginOf returns a certificate's, or "" if it names none.
func OriginOf(cert *x509.Certificate) string {
	for _, attribute := range cert.Subject.Names {
		if origin, ok := attribute.Value.(string); ok && attribute.Type.Equal(originAttribute) {
			return origin
		}
	}
	return ""
}

// Renewing returns an authority whose credentials have the origin of an old one.
func (a *Authority) Renewing(old *x509.Certificate) *Authority {
	bound := *a
	bound.origin = cmp.Or(OriginOf(old), Serial(old))
	return &bound
}

// Replaces reports whether one credential has taken the place of another, which is then not expected back. Where an origin is not known, the name stands for it.
func Replaces(next, old *api.Holder) bool {
	return next.Identity == old.Identity && !old.Connected && old.LastSeenUnixMs <= next.LastSeenUnixMs &&
		(next.Origin == old.Origin || next.Origin == "" || old.Origin == "")
}
