package main

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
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
		pair, err := tls.LoadX509KeyPair(cmp.Or(c.Cert, c.Key), cmp.Or(c.Key, c.Cert))
		if err != nil {
			return nil, fmt.Errorf("--cert and --key: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}
