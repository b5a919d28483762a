package pki

import (
	"cmp"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"math/big"
	"slices"
	"strconv"

	"fernmoor.example/reweave/api"
)

// Steps count every call of Rotate in a cluster's life, so a multiple of RotationSteps means that
// no rotation is under way. A holder's certificate bears the step at which it was issued, which tells a
// node what that holder trusts. A root bears the step from which it is the only one.

// stepAttribute is X.520's generationQualifier.
var stepAttribute = asn1.ObjectIdentifier{2, 5, 4, 44}

func withStep(name pkix.Name, step uint32) pkix.Name {
	return withNumber(name, stepAttribute, int64(step))
}

func withNumber(name pkix.Name, attribute asn1.ObjectIdentifier, number int64) pkix.Name {
	name.ExtraNames = append(name.ExtraNames, pkix.AttributeTypeAndValue{Type: attribute, Value: strconv.FormatInt(number, 10)})
	return name
}

func numberIn(name pkix.Name, wanted asn1.ObjectIdentifier) (number int64, found bool) {
	for _, attribute := range name.Names {
		if text, ok := attribute.Value.(string); ok && attribute.Type.Equal(wanted) {
			number, _ = strconv.ParseInt(text, 10, 64) // the authority wrote it
			return number, true
		}
	}
	return 0, false
}

// StepOf returns the step of a certificate. One from a release that wrote none counts
// as of the end of the first rotation if its root has replaced another, and otherwise as of step 0.
func StepOf(cert *x509.Certificate) uint32 {
	if step, found := numberIn(cert.Subject, stepAttribute); found {
		return uint32(step)
	}
	if cert.Issuer.SerialNumber != "" {
		return RotationSteps
	}
	return 0
}

// Trusts reports whether a node of one step still trusts the key that signed a credential of another.
// A rotation's new key signs from its second step on, and the old one is trusted until its third.
func Trusts(node, holder uint32) bool { return (holder+1)/RotationSteps >= node/RotationSteps }

// Step returns the step that the authority has reached.
func (a *Authority) Step() uint32 {
	switch {
	case a.other == nil:
		return StepOf(a.pair.Leaf)
	case a.other.PrivateKey != nil:
		return StepOf(a.other.Leaf) - 2
	}
	return StepOf(a.pair.Leaf) - 1
}

// Behind reports whether a credential comes from a step that this authority has not taken, as when the
// authority is an old copy. What it issued would then not work where that credential does.
func (a *Authority) Behind(c *Credential) bool {
	return StepOf(c.Certificate()) > a.Step() && !a.Current(c)
}

// NewestRootUnix returns when the newest root that a credential trusts was made.
func (c *Credential) NewestRootUnix() int64 {
	return IssuedAt(slices.MaxFunc(c.authorities, func(a, b *x509.Certificate) int { return cmp.Compare(StepOf(a), StepOf(b)) })).Unix()
}

// StepOfHolder takes the step that the authority has reached, and when its newest root was made. A restored authority
// may take a rotation's first step again, with another root. A holder that followed the earlier one then has yet to follow.
func StepOfHolder(h *api.Holder, reached uint32, newestRootUnix int64) uint32 {
	if serial, ok := new(big.Int).SetString(h.Serial, 16); ok && h.Step == reached && reached%RotationSteps == 1 && issuedUnix(serial) < newestRootUnix {
		return h.Step - 1
	}
	return h.Step
}
