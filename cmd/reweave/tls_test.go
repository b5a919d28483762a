package main

import (
	"crypto/tls"
	"net"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/pki"
)

func TestARenewedClientCertificateIsShownAtTheNextConnection(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := pki.NewAuthority()
	check(err)
	flags := tlsFlags{Cert: filepath.Join(t.TempDir(), "client.pem")}
	renew := func() tls.Certificate {
		credential, err := authority.Issue(pki.StationIdentity(1), []string{"node.example:1"}, time.Hour)
		check(err)
		check(credential.Save(flags.Cert))
		pair, err := tls.LoadX509KeyPair(flags.Cert, flags.Cert)
		check(err)
		return pair
	}
	renew()
	config, err := flags.tls()
	check(err)
	config.InsecureSkipVerify = true
	renewed := renew()
	near, far := net.Pipe()
	defer near.Close()
	go tls.Client(near, config).HandshakeContext(t.Context()) //nolint:errcheck // the server fails too
	server := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{renewed}, ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true})
	check(server.HandshakeContext(t.Context()))
	if !server.ConnectionState().PeerCertificates[0].Equal(renewed.Leaf) {
		t.Error("the old certificate was shown")
	}
}
