package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// Credential is all that a holder needs to join a cluster. Its file is PEM,
// after lines that may be edited:
//
//	servers: host:port host:port ...
//	address: host:port   only a node's: its own
//	CERTIFICATE   the holder's
//	CERTIFICATE   the authority's
//	CERTIFICATE   only during a rotation: the authority's other one
//	PRIVATE KEY   the holder's, in PKCS #8
//	REWEAVE STORAGE KEY   only a node's: one or more, the current one first
//
// A credential that came from a file follows that file, so a renewal needs no
// restart, unless it is a step of a rotation. It is safe for concurrent use.
type Credential struct {
	identity    Identity
	authorities []*x509.Certificate // the signer first
	roots       *x509.CertPool
	path        string // empty if it was never in a file
	trust       trust

	mu          sync.Mutex
	pair        *tls.Certificate
	servers     []string
	address     string
	storageKeys []StorageKey
	text        []byte // the file as last read
}

const serversLabel, addressLabel = "servers:", "address:"

// LoadCredential reads a file that Save wrote.
func LoadCredential(path string) (*Credential, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c, err := parseCredential(text)
	if err != nil {
		return nil, fmt.Errorf("%s is not a Reweave credential: %w", path, err)
	}
	c.path = path
	if err := c.loadTrust(); err != nil {
		return nil, err
	}
	return c, nil
}

func parseCredential(text []byte) (*Credential, error) {
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, err
	}
	if pair.Leaf.IsCA {
		return nil, errors.New("it is the cluster's authority, which only issues credentials")
	}
	if len(pair.Certificate) != 2 && len(pair.Certificate) != 3 {
		return nil, errors.New("it must hold the holder's certificate and then the authority's")
	}
	c := &Credential{pair: &pair, text: text}
	c.authorities, err = x509.ParseCertificates(slices.Concat(pair.Certificate[1:]...))
	if err != nil {
		return nil, err
	}
	c.identity, err = IdentityOf(pair.Leaf)
	if err != nil {
		return nil, err
	}
	c.roots = poolOf(c.authorities)
	pair.Certificate = pair.Certificate[:1] // every peer has the authority's
	for line := range strings.Lines(string(text)) {
		if list, ok := strings.CutPrefix(line, serversLabel); ok {
			c.servers = strings.Fields(strings.ReplaceAll(list, ",", " "))
		} else if address, ok := strings.CutPrefix(line, addressLabel); ok {
			c.address = strings.TrimSpace(address)
		}
	}
	return c, c.readStorageKeys(text)
}

// Save writes the credential in one step, to a file that only its owner can read.
func (c *Credential) Save(path string) error {
	pair, servers := c.current()
	chain := *pair
	chain.Certificate = [][]byte{pair.Leaf.Raw}
	for _, root := range c.authorities {
		chain.Certificate = append(chain.Certificate, root.Raw)
	}
	heading := fmt.Sprintf("# The Reweave credential of %s, serial %s, valid until %s. Keep it secret.\n%s %s\n",
		c.identity, Serial(pair.Leaf), pair.Leaf.NotAfter.Format(time.DateOnly), serversLabel, strings.Join(servers, " "))
	if address := c.Address(); address != "" {
		heading += fmt.Sprintln(addressLabel, address)
	}
	text, err := appendPair([]byte(heading), chain)
	if err != nil {
		return err
	}
	return saveSecret(path, appendStorageKeys(text, c.StorageKeys()))
}

func appendPair(text []byte, pair tls.Certificate) ([]byte, error) {
	for _, der := range pair.Certificate {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	if pair.PrivateKey == nil {
		return text, nil
	}
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	return append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), err
}

// Identity returns the holder, which a renewal never changes.
func (c *Credential) Identity() Identity { return c.identity }

// Cluster returns a name that no other cluster has, to keep beside stored cursors.
func (c *Credential) Cluster() string { return c.authorities[0].Subject.CommonName }

// ClusterID returns the same as bytes. Neither changes in a rotation.
func (c *Credential) ClusterID() []byte { return clusterID(c.authorities[0]) }

// Certificate returns the holder's present certificate.
func (c *Credential) Certificate() *x509.Certificate {
	pair, _ := c.current()
	return pair.Leaf
}

// Servers returns the cluster's addresses as of the credential's issue.
func (c *Credential) Servers() []string {
	_, servers := c.current()
	return slices.Clone(servers)
}

// Address returns where the holder's peers dial it, or "" if the credential does not say.
func (c *Credential) Address() string {
	c.current()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.address
}

// SetAddress is for a node's credential that has yet to be saved.
func (c *Credential) SetAddress(address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.address = address
}

// SetServers changes the addresses, also in the file that the credential came from, unless they may be a rehearsal's.
func (c *Credential) SetServers(servers []string) error {
	if slices.Equal(c.Servers(), servers) {
		return nil
	}
	c.mu.Lock()
	c.servers = servers
	c.mu.Unlock()
	c.trust.mu.Lock()
	visited := c.trust.visited
	c.trust.mu.Unlock()
	if c.path == "" || visited {
		return nil
	}
	return c.Save(c.path)
}

// current takes up a renewal, if the file holds one. A file that is missing,
// half copied or someone else's is passed over, so that a slip in renewing
// does not cut off a running holder.
func (c *Credential) current() (*tls.Certificate, []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.path == "" {
		return c.pair, c.servers
	}
	if text, err := os.ReadFile(c.path); err == nil && !bytes.Equal(text, c.text) {
		c.text = text
		if next, err := parseCredential(text); err == nil && next.identity == c.identity && sameRoots(next.authorities, c.authorities) {
			c.pair, c.servers, c.address, c.storageKeys = next.pair, next.servers, next.address, next.storageKeys
		}
	}
	return c.pair, c.servers
}
