// Package pki issues and checks the certificates that every connection needs.
//
// A cluster has one Authority, which lives with the operator and on no node.
// It signs one certificate for each holder, naming a role and a name. Nothing
// else about a peer, such as its address, is trusted.
package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// Role says what the holder of a credential may do.
type Role string

// The roles.
const (
	Node     Role = "node"
	Station  Role = "station"
	Consumer Role = "consumer"
	Admin    Role = "admin"
	Viewer   Role = "viewer"
	Backup   Role = "backup"
	Agent    Role = "agent" // which serves many gateways
)

// Roles lists them all, in the order in which releases brought them.
var Roles = []Role{Node, Station, Consumer, Admin, Viewer, Backup, Agent}

// OffersReports is true of the roles of both kinds of agent, which are connected whenever they run.
func (r Role) OffersReports() bool { return r == Station || r == Agent }

// RoleIn returns the role of an identity in the form role:name.
func RoleIn(identity string) Role {
	role, _, _ := strings.Cut(identity, ":")
	return Role(role)
}

// Identity names the holder of a credential. Each holder has one spelling, so
// that identities can be compared with == and revoked by their text.
type Identity struct {
	Role Role
	// Name is a node's id in decimal, a station's gateway EUI as 16 lower-case
	// hexadecimal digits, or a word that the operator chose.
	Name string
}

// NodeIdentity returns the identity of a node.
func NodeIdentity(id uint32) Identity { return Identity{Node, strconv.FormatUint(uint64(id), 10)} }

// StationIdentity returns the identity of the station with a gateway EUI.
func StationIdentity(eui uint64) Identity { return Identity{Station, fmt.Sprintf("%016x", eui)} }

// A name has no slash, because consumer N owns the consumer names N/anything.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// euiSeparators is made once, since that takes 6 KB, and a judgement of health parses every holder's name.
var euiSeparators = strings.NewReplacer(":", "", "-", "")

// NewIdentity checks a role and a name, and gives the name its one spelling.
func NewIdentity(role Role, name string) (Identity, error) {
	switch role {
	case Node:
		id, err := strconv.ParseUint(name, 10, 32)
		if err != nil || id == 0 {
			return Identity{}, fmt.Errorf("a node's name is its id, from 1, not %q", name)
		}
		return NodeIdentity(uint32(id)), nil
	case Station:
		digits := euiSeparators.Replace(strings.TrimPrefix(name, "eui-"))
		eui, err := strconv.ParseUint(digits, 16, 64)
		if err != nil || len(digits) != 16 {
			return Identity{}, fmt.Errorf("a station's name is its gateway EUI, 16 hexadecimal digits, not %q", name)
		}
		return StationIdentity(eui), nil
	}
	if !slices.Contains(Roles, role) {
		return Identity{}, fmt.Errorf("unknown role %q: use one of %v", role, Roles)
	}
	if !plainName.MatchString(name) {
		return Identity{}, fmt.Errorf("name %q must be 1 to 64 letters, digits or . _ @ -, and start with a letter or digit", name)
	}
	return Identity{role, name}, nil
}

// ParseIdentity reads the form role:name.
func ParseIdentity(text string) (Identity, error) {
	role, name, _ := strings.Cut(text, ":")
	return NewIdentity(Role(role), name)
}

// String returns the form role:name.
func (id Identity) String() string { return string(id.Role) + ":" + id.Name }

// NodeID returns a node's id, and 0 for any other role.
func (id Identity) NodeID() uint32 { return uint32(id.number(Node, 10)) }

// StationEUI returns a station's gateway EUI, and 0 for any other role.
func (id Identity) StationEUI() uint64 { return id.number(Station, 16) }

func (id Identity) number(role Role, base int) uint64 {
	if id.Role != role {
		return 0
	}
	n, _ := strconv.ParseUint(id.Name, base, 64) // NewIdentity has checked it
	return n
}

// IdentityOf reads the holder from a certificate that has been verified.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	if len(cert.Subject.OrganizationalUnit) != 1 {
		return Identity{}, errors.New("the certificate names no role")
	}
	return NewIdentity(Role(cert.Subject.OrganizationalUnit[0]), cert.Subject.CommonName)
}

// Peer returns who is at the other end of a finished handshake, and the
// certificate to check against revocations.
func Peer(state tls.ConnectionState) (Identity, *x509.Certificate, error) {
	if len(state.VerifiedChains) == 0 {
		return Identity{}, nil, errors.New("the peer showed no credential")
	}
	cert := state.VerifiedChains[0][0]
	id, err := IdentityOf(cert)
	return id, cert, err
}

// Caller is Peer for the context of a gRPC call.
func Caller(ctx context.Context) (Identity, *x509.Certificate, error) {
	var info credentials.TLSInfo
	if p, ok := peer.FromContext(ctx); ok {
		info, _ = p.AuthInfo.(credentials.TLSInfo)
	}
	return Peer(info.State)
}
