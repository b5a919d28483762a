package postgres

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"net"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// withTLSFiles keeps from pgx the files that it would read otherwise than libpq. That passes over a root certificate which does not exist.
func (s settings) withTLSFiles(text string) string {
	if root := s["sslrootcert"]; root != "" && root != "system" && !exists(root) && !strings.HasPrefix(s["sslmode"], "verify-") {
		text = withSetting(text, "sslrootcert", "")
	}
	if s["sslmode"] != "" {
		text = withSetting(text, "sslmode", s["sslmode"])
	}
	return withSetting(withSetting(text, "sslcert", ""), "sslkey", "")
}

var tlsVersions = map[string]uint16{"": 0, "tlsv1": tls.VersionTLS10, "tlsv1.1": tls.VersionTLS11, "tlsv1.2": tls.VersionTLS12, "tlsv1.3": tls.VersionTLS13}

// applyToTLS gives sslmode the meaning that it has for libpq. pgx alone knows no revocations, and no name but a subjectAltName.
func (s settings) applyToTLS(config *pgx.ConnConfig) error {
	least, knownLeast := tlsVersions[strings.ToLower(s["ssl_min_protocol_version"])]
	most, knownMost := tlsVersions[strings.ToLower(s["ssl_max_protocol_version"])]
	if !knownLeast || !knownMost {
		return errors.New("ssl_min_protocol_version and ssl_max_protocol_version must be TLSv1, TLSv1.1, TLSv1.2 or TLSv1.3")
	}
	all := []*tls.Config{config.TLSConfig}
	for _, other := range config.Fallbacks {
		all = append(all, other.TLSConfig)
	}
	if all = slices.DeleteFunc(all, func(c *tls.Config) bool { return c == nil }); len(all) == 0 {
		return nil
	}
	own, err := s.clientCertificates()
	for _, c := range all {
		c.MinVersion, c.MaxVersion, c.Certificates = least, most, own
		verifyAsLibpq(c, s.revocations())
	}
	return err
}

var errNoRoot = errors.New("there is no root certificate to check the database's against: " +
	"give sslrootcert=FILE, put it in ~/.postgresql/root.crt, or give sslrootcert=system for a public authority")

// verifyAsLibpq replaces the check of the server's certificate, in the modes that have one.
func verifyAsLibpq(config *tls.Config, lists revocations) {
	if config.InsecureSkipVerify && config.VerifyPeerCertificate == nil {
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
