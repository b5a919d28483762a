package pki

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"slices"
	"time"
)

// DefaultValidity is how long a credential lasts unless the operator says otherwise.
const DefaultValidity = 2 * 365 * 24 * time.Hour

// RenewBefore is how long before its end a credential raises an alert.
const RenewBefore = 30 * 24 * time.Hour

const authorityValidity = 30 * 365 * 24 * time.Hour

// Authority signs a cluster's credentials. It is safe for concurrent use.
//
// Its file is PEM: the signer's certificate and key. During a rotation, the
// other root's certificate follows, and also its key if that is yet to sign.
// After the second step, the old root's storage secret comes before its certificate.
// Once backups are scheduled, so does the hash of their public key.
type Authority struct {
	pair  tls.Certificate
	other *tls.Certificate // trusted beside pair
	// retired is the old root's, between the second step and the third. A node's data may still be under it.
	retired storageSecret
	// backupKey is the hash of the public key that its holder last gave the backups, or zero.
	backupKey [sha256.Size]byte
	// restore is given to nodes' certificates, and is not stored.
	restore int64
	// origin is set only by Renewing.
	origin string
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	// A name of its own lets a client say "another cluster" rather than "bad signature".
	pair, err := newRoot(pkix.Name{CommonName: "Reweave cluster " + rand.Text()[:8]})
	return &Authority{pair: pair}, err
}

func newRoot(name pkix.Name) (tls.Certificate, error) {
	template := newTemplate(time.Now(), authorityValidity)
	template.Subject = name
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	return sign(template, nil)
}

// clusterID is the key id of a cluster's first root. Later ones bear it in their name.
func clusterID(root *x509.Certificate) []byte {
	if id, err := hex.DecodeString(root.Subject.SerialNumber); err == nil && len(id) > 0 {
		return id
	}
	return root.SubjectKeyId
}

// RotationSteps is how many calls of Rotate replace an authority's key.
const RotationSteps = 3

// Rotate returns the authority after the next step of a rotation, and that
// step's number. Credentials of one step work with those of the next, so all
// must be renewed between steps.
//
//	1  the old root signs, and a new one is trusted too
//	2  the new root signs, and the old one is still trusted
//	3  only the new root is trusted
func (a *Authority) Rotate() (next *Authority, step int, err error) {
	switch {
	case a.other == nil:
		name := pkix.Name{CommonName: a.pair.Leaf.Subject.CommonName, SerialNumber: hex.EncodeToString(clusterID(a.pair.Leaf))}
		root, err := newRoot(withStep(name, a.Step()+RotationSteps))
		return &Authority{pair: a.pair, other: &root, backupKey: a.backupKey}, 1, err
	case a.other.PrivateKey != nil:
		retired, err := storageSecretOf(a.pair.PrivateKey)
		return &Authority{pair: *a.other, other: &tls.Certificate{Certificate: a.pair.Certificate, Leaf: a.pair.Leaf}, retired: retired, backupKey: a.backupKey}, 2, err
	}
	return &Authority{pair: a.pair, backupKey: a.backupKey}, RotationSteps, nil
}

// roots lists what is trusted, the signer first.
func (a *Authority) roots() []*x509.Certificate {
	if a.other == nil {
		return []*x509.Certificate{a.pair.Leaf}
	}
	return []*x509.Certificate{a.pair.Leaf, a.other.Leaf}
}

// LoadAuthority reads a file that Save wrote.
func LoadAuthority(path string) (*Authority, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	a, err := ParseAuthority(text)
	if err != nil {
		return nil, fmt.Errorf("%s is not a cluster's authority: %w", path, err)
	}
	if !a.pair.Leaf.IsCA {
		return nil, fmt.Errorf("%s is a credential, not the cluster's authority", path)
	}
	return a, nil
}

const otherHeading = "# A rotation is under way. This root is trusted too."

// ParseAuthority reads what MarshalText gave.
func ParseAuthority(text []byte) (a *Authority, err error) {
	first, second, rotating := bytes.Cut(text, []byte(otherHeading))
	a = &Authority{}
	a.pair, err = tls.X509KeyPair(first, first)
	if err == nil && rotating {
		a.other, err = parseOther(second)
	}
	for block, rest := pem.Decode(first); block != nil; block, rest = pem.Decode(rest) {
		switch block.Type {
		case retiredSecretBlock:
			a.retired = block.Bytes
		case backupKeyBlock:
			copy(a.backupKey[:], block.Bytes)
		}
	}
	return a, err
}

func parseOther(text []byte) (*tls.Certificate, error) {
	cert, rest := pem.Decode(text)
	if key, _ := pem.Decode(rest); cert == nil || key != nil {
		pair, err := tls.X509KeyPair(text, text)
		return &pair, err
	}
	leaf, err := x509.ParseCertificate(cert.Bytes)
	return &tls.Certificate{Certificate: [][]byte{cert.Bytes}, Leaf: leaf}, err
}

// Save writes the authority, with its key, to a file that only its owner can read.
func (a *Authority) Save(path string) error {
	text, err := a.MarshalText()
	if err != nil {
		return err
	}
	return saveSecret(path, text)
}

// MarshalText returns the content of the authority's file.
func (a *Authority) MarshalText() ([]byte, error) {
	text, err := appendPair([]byte("# The authority of a Reweave cluster. Whoever has this file can issue any credential.\n"), a.pair)
	if a.retired != nil {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: retiredSecretBlock, Bytes: a.retired})...)
	}
	if a.backupKey != [sha256.Size]byte{} {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: backupKeyBlock, Bytes: a.backupKey[:]})...)
	}
	if err == nil && a.other != nil {
		text, err = appendPair(append(text, otherHeading+"\n"...), *a.other)
	}
	return text, err
}

// Issue makes a credential with a new key. The servers are the addresses that
// its holder tries first.
func (a *Authority) Issue(id Identity, servers []string, validFor time.Duration) (*Credential, error) {
	return a.IssueFor(id, nil, servers, validFor)
}

func (a *Authority) issue(id Identity, gateways []uint64, servers []string, validFor time.Duration) (*Credential, error) {
	id, err := NewIdentity(id.Role, id.Name)
	if err != nil {
		return nil, err
	}
	template := newTemplate(time.Now(), validFor)
	if id.Role != Node {
		serial := template.SerialNumber.Text(16)
		template.SerialNumber.SetString(serial[:len(serial)-len(clientSerialEnd)]+clientSerialEnd, 16)
	}
	// It would not work past its root's end, and every warning goes by its own.
	if end := a.pair.Leaf.NotAfter; template.NotAfter.After(end) {
		template.NotAfter = end
	}
	template.Subject = withStep(pkix.Name{CommonName: id.Name, OrganizationalUnit: []string{string(id.Role)}}, a.Step())
	template.Subject = withGateways(template.Subject, gateways)
	template.Subject = withOrigin(template.Subject, id.Role, cmp.Or(a.origin, template.SerialNumber.Text(16)))
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if id.Role == Node {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{AnyNodeName, nodeName(id.NodeID())}
		if a.restore != 0 {
			template.Subject = withNumber(template.Subject, restoreAttribute, a.restore)
		}
	}
	pair, err := sign(template, &a.pair)
	if err != nil {
		return nil, err
	}
	c := &Credential{identity: id, authorities: a.roots(), roots: poolOf(a.roots()), pair: &pair, servers: servers}
	if id.Role == Node {
		c.storageKeys = make([]StorageKey, 1)
		c.storageKeys[0], err = a.StorageKey(id.NodeID())
		if err == nil && a.retired != nil {
			c.storageKeys = append(c.storageKeys, StorageKey{})
			c.storageKeys[1], err = a.retired.keyOf(id.NodeID())
		}
	}
	return c, err
}

// Cluster returns the same name as its credentials do.
func (a *Authority) Cluster() string { return a.pair.Leaf.Subject.CommonName }

// ClusterID returns what a node's data directory knows its cluster by.
func (a *Authority) ClusterID() []byte { return clusterID(a.pair.Leaf) }

// Signed reports whether c belongs to this authority's cluster.
func (a *Authority) Signed(c *Credential) bool {
	return bytes.Equal(c.ClusterID(), clusterID(a.pair.Leaf))
}

// Current reports whether c is of the same step of any rotation.
func (a *Authority) Current(c *Credential) bool { return sameRoots(a.roots(), c.authorities) }

func sameRoots(a, b []*x509.Certificate) bool {
	return slices.EqualFunc(a, b, (*x509.Certificate).Equal)
}

// clientSerialEnd ends the serial number of any holder but a node, so that
// clients need not be told when such a one is revoked.
const clientSerialEnd = "c11e47"

// newTemplate starts a certificate that is valid from 1970, so that a clock
// which is set back, or was never set, refuses nothing. Revocation needs the
// real time of issue, so that leads the serial number:
//
//	| Unix seconds: 8 bytes | random: 8 bytes |
func newTemplate(now time.Time, validFor time.Duration) *x509.Certificate {
	var serial [16]byte
	binary.BigEndian.PutUint64(serial[:], uint64(now.Unix()))
	rand.Read(serial[8:])
	return &x509.Certificate{
		SerialNumber:          new(big.Int).SetBytes(serial[:]),
		NotBefore:             time.Unix(0, 0),
		NotAfter:              now.Add(validFor),
		BasicConstraintsValid: true,
	}
}

// IssuedAt returns when a certificate was made, to the second.
func IssuedAt(cert *x509.Certificate) time.Time { return time.Unix(issuedUnix(cert.SerialNumber), 0) }

// IssuedWith is IssuedAt for a serial number as Serial spells it. Any other text is of 1970.
func IssuedWith(serial string) time.Time {
	number, _ := new(big.Int).SetString(serial, 16)
	return time.Unix(issuedUnix(cmp.Or(number, new(big.Int))), 0)
}

func issuedUnix(serial *big.Int) int64 { return new(big.Int).Rsh(serial, 64).Int64() }

// Serial returns a certificate's serial number as a revocation spells it.
func Serial(cert *x509.Certificate) string { return cert.SerialNumber.Text(16) }

// sign certifies a new key. With no issuer, the key signs for itself.
func sign(template *x509.Certificate, issuer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

func poolOf(roots []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, root := range roots {
		pool.AddCert(root)
	}
	return pool
}
