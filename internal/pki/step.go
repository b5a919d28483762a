package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"strconv"
)

// Steps count every call of Rotate in a cluster's life, so a multiple of RotationSteps means that
// no rotation is under way. A holder's certificate bears the step at which it was issued, which tells a
// node what that holder trusts. A root bears the step from which it is the only one.

// stepAttribute is X.520's generationQualifier.
var stepAttribute = asn1.ObjectIdentifier{2, 5, 4, 44}

func withStep(name pkix.Name, step uint32) pkix.Name {
	name.ExtraNames = []pkix.AttributeTypeAndValue{{Type: stepAttribute, Value: strconv.FormatUint(uint64(step), 10)}}
	return name
}

// StepOf returns the step of a certificate. One from a release that wrote none counts
// as of the end of the first rotation if its root has replaced another, and otherwise as of step 0.
func StepOf(cert *x509.Certificate) uint32 {
	for _, attribute := range cert.Subject.Names {
		if text, ok := attribute.Value.(string); ok && attribute.Type.Equal(stepAttribute) {
			step, _ := strconv.ParseUint(text, 10, 32) // the authority wrote it
			return uint32(step)
		}
	}
	if cert.Issuer.SerialNumber != "" {
		return RotationSteps
	}
	return 0
}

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
