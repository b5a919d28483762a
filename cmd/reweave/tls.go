package main

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"sync/atomic"
)

// tlsFlags are for connections to servers other than the cluster.
type tlsFlags struct {
	CA   string `type:"existingfile" placeholder:"FILE" help:"PEM certificates that vouch for the server. Default: the system's."`
	Cert string `type:"existingfile" placeholder:"FILE" help:"PEM certificate to show the server."`
	Key  string `type:"existingfile" placeholder:"FILE" help:"Its private key. Default: in the same file."`
}

// tls gives nil if no flag asks for anything.
func (c *tlsFlags) tls() (*tls.Config, error) {
	if c.CA == "" && c.Cert == "" && c.Key == "" {
		return nil, nil
	}
	config := new(tls.Config)
	if c.CA != "" {
		pem, err := os.ReadFile(c.CA)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no PEM certificate", c.CA)
		}
	}
	if c.Cert != "" || c.Key != "" {
		var last atomic.Pointer[tls.Certificate]
		load := func() error {
			pair, err := tls.LoadX509KeyPair(cmp.Or(c.Cert, c.Key), cmp.Or(c.Key, c.Cert))
			if err == nil {
				last.Store(&pair)
			}
			return err
		}
		if err := load(); err != nil {
			return nil, fmt.Errorf("%s: %w", c.blame(), err)
		}
		config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			_ = load() // it may have been renewed, and the last one serves while its files are half replaced
			if pair := last.Load(); request.SupportsCertificate(pair) == nil {
				return pair, nil
			}
			return new(tls.Certificate), nil // a server that trusts another authority may also take none
		}
	}
	return config, nil
}

// blame names the flag at fault for a pair that does not load. With a sound certificate, that is the key.
func (c *tlsFlags) blame() string {
	text, _ := os.ReadFile(c.Cert) // which then has no certificate
	if c.Key == "" || c.Cert != "" && !x509.NewCertPool().AppendCertsFromPEM(text) {
		return "--cert"
	}
	return "--key"
}
