package postgres

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// parseConfig gives sslmode the meaning that it has for libpq. pgx alone knows no revocations, and no name but a subjectAltName.
func parseConfig(url string) (*pgx.ConnConfig, error) {
	// libpq ranks this older variable just below PGSSLMODE, and pgx takes a setting of that rank only from the environment.
	if os.Getenv("PGSSLMODE") == "" && strings.HasPrefix(os.Getenv("PGREQUIRESSL"), "1") {
		if err := os.Setenv("PGSSLMODE", "require"); err != nil {
			return nil, err
		}
	}
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	lists := takeRevocations(config.RuntimeParams)
	verifyAsLibpq(config.TLSConfig, lists)
	for _, other := range config.Fallbacks {
		verifyAsLibpq(other.TLSConfig, lists)
	}
	return config, nil
}

var errNoRoot = errors.New("there is no root certificate to check the database's against: " +
	"give sslrootcert=FILE, put it in ~/.postgresql/root.crt, or give sslrootcert=system for a public authority")

// verifyAsLibpq replaces the check of the server's certificate, in the modes that have one.
func verifyAsLibpq(config *tls.Config, lists revocations) {
	if config == nil || config.InsecureSkipVerify && config.VerifyPeerCertificate == nil {
		return
	}
	checksName := !config.InsecureSkipVerify
	config.InsecureSkipVerify, config.VerifyPeerCertificate = true, nil
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if config.RootCAs == nil { // which Go would take for every public authority
			return errNoRoot
		}
		options := x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
		for _, cert := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(cert)
		}
		chains, err := state.PeerCertificates[0].Verify(options)
		if err == nil && checksName {
			err = checkName(chains[0], config.ServerName)
		}
		system, _ := x509.SystemCertPool() // nil if there is none
		if config.RootCAs.Equal(system) {
			return cmp.Or(err, lists.check(chains, false)) // libpq reads no list then, and no public authority's is likely to be at hand
		}
		for i, chain := range chains {
			chains[i] = upToRoot(chain, options)
		}
		return cmp.Or(err, lists.check(chains, true))
	}
}

// upToRoot goes on through the trusted authorities above the first, at which Verify stops.
func upToRoot(chain []*x509.Certificate, options x509.VerifyOptions) []*x509.Certificate {
	const longest = 16
	options.KeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageAny}
	for len(chain) < longest {
		top := *chain[len(chain)-1]
		if bytes.Equal(top.RawIssuer, top.RawSubject) {
			break
		}
		top.Raw = top.RawTBSCertificate // a pool knows its members by Raw, and cannot be asked for an issuer otherwise
		above, err := top.Verify(options)
		if err != nil {
			break
		}
		chain = slices.Concat(chain, above[0][1:])
	}
	return chain
}

// checkName takes the Common Name if no subjectAltName is of the host's kind, unless an
// authority is limited to certain names: Verify does not hold a Common Name to those limits.
func checkName(chain []*x509.Certificate, host string) error {
	server := chain[0]
	err := server.VerifyHostname(host)
	if err == nil || slices.ContainsFunc(chain, limitsNames) {
		return err
	}
	named := x509.Certificate{}
	if net.ParseIP(host) == nil && len(server.DNSNames) == 0 {
		named.DNSNames = []string{firstCommonName(server)}
	} else if len(server.IPAddresses) == 0 && strings.EqualFold(firstCommonName(server), host) { // as text, so no other spelling of the address
		named.IPAddresses = []net.IP{net.ParseIP(host)}
	}
	if named.VerifyHostname(host) == nil {
		return nil
	}
	return err
}

// firstCommonName is the one that libpq goes by. Subject.CommonName is the last.
func firstCommonName(c *x509.Certificate) string {
	for _, part := range c.Subject.Names {
		if name, ok := part.Value.(string); ok && part.Type.Equal(asn1.ObjectIdentifier{2, 5, 4, 3}) {
			return name
		}
	}
	return ""
}

func limitsNames(c *x509.Certificate) bool {
	return len(c.PermittedDNSDomains)+len(c.ExcludedDNSDomains)+len(c.PermittedIPRanges)+len(c.ExcludedIPRanges) > 0
}
