package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
)

// MostGateways bounds a shared agent's certificate, which each of its connections shows.
const MostGateways = 1000

// gatewaysAttribute is X.520's description. It lists the gateways' EUIs, as stations are named, between spaces.
var gatewaysAttribute = asn1.ObjectIdentifier{2, 5, 4, 13}

// IssueFor is Issue for any role, with the gateways that a shared agent may speak for. No other holder has any.
func (a *Authority) IssueFor(id Identity, gateways []uint64, servers []string, validFor time.Duration) (*Credential, error) {
	gateways = slices.Compact(slices.Sorted(slices.Values(gateways)))
	switch {
	case id.Role != Agent && len(gateways) > 0:
		return nil, fmt.Errorf("only an agent's credential lists gateways, and this is for %s", id)
	case len(gateways) > MostGateways:
		return nil, fmt.Errorf("an agent's credential lists at most %d gateways, and these are %d: divide them among several agents", MostGateways, len(gateways))
	}
	return a.issue(id, gateways, servers, validFor)
}

func withGateways(name pkix.Name, gateways []uint64) pkix.Name {
	if len(gateways) == 0 {
		return name
	}
	names := make([]string, len(gateways))
	for i, eui := range gateways {
		names[i] = StationIdentity(eui).Name
	}
	name.ExtraNames = append(name.ExtraNames, pkix.AttributeTypeAndValue{Type: gatewaysAttribute, Value: strings.Join(names, " ")})
	return name
}

// GatewaysOf returns those that a shared agent's certificate may speak for, in order.
func GatewaysOf(cert *x509.Certificate) (gateways []uint64) {
	for _, attribute := range cert.Subject.Names {
		if list, ok := attribute.Value.(string); ok && attribute.Type.Equal(gatewaysAttribute) {
			for name := range strings.FieldsSeq(list) {
				eui, _ := strconv.ParseUint(name, 16, 64) // the authority wrote it
				gateways = append(gateways, eui)
			}
		}
	}
	return gateways
}

// RevokedGateways returns those of them whose stations have been revoked by name since the certificate was issued.
func RevokedGateways(revocations []*api.Revocation, cert *x509.Certificate) (revoked []uint64) {
	gateways := GatewaysOf(cert)
	if len(gateways) == 0 {
		return nil
	}
	for _, r := range revocations {
		id, _ := ParseIdentity(r.GetIdentity()) // one by serial number has none
		if _, listed := slices.BinarySearch(gateways, id.StationEUI()); listed && IssuedAt(cert).Unix() <= r.GetIssuedUpToUnix() {
			revoked = append(revoked, id.StationEUI())
		}
	}
	slices.Sort(revoked)
	return slices.Compact(revoked)
}
