package postgres

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"strings"

	"github.com/youmark/pkcs8"
)

// clientCertificates returns the forwarder's own, if its file exists. Either file may have the usual name.
func (s settings) clientCertificates() ([]tls.Certificate, error) {
	certFile, keyFile := cmp.Or(s["sslcert"], inHome(".postgresql/postgresql.crt")), cmp.Or(s["sslkey"], inHome(".postgresql/postgresql.key"))
	if s["sslcertmode"] == "disable" || !exists(certFile) || s["sslcert"]+s["sslkey"] == "" && !exists(keyFile) {
		return nil, nil
	}
	chain, err := os.ReadFile(certFile)
	if err != nil {
		return nil, err
	}
	key, err := os.ReadFile(keyFile)
	if err != nil {
		return nil, err
	}
	if key, err = plainKey(key, s["sslpassword"]); err != nil {
		return nil, fmt.Errorf("%s is encrypted, and PGSSLPASSWORD does not open it: %w", keyFile, err)
	}
	cert, err := tls.X509KeyPair(chain, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", certFile, keyFile, err)
	}
	return []tls.Certificate{cert}, nil
}

// plainKey returns the DER of a key in any form that libpq reads: DER, or PEM that may be encrypted in either of OpenSSL's ways.
func plainKey(file []byte, password string) ([]byte, error) {
	for block, rest := pem.Decode(file); block != nil; block, rest = pem.Decode(rest) {
		switch {
		case block.Type == "ENCRYPTED PRIVATE KEY":
			key, err := pkcs8.ParsePKCS8PrivateKey(block.Bytes, []byte(password))
			if err != nil {
				return nil, err
			}
			return x509.MarshalPKCS8PrivateKey(key)
		case x509.IsEncryptedPEMBlock(block): //nolint:staticcheck // users have such keys
			return x509.DecryptPEMBlock(block, []byte(password)) //nolint:staticcheck // as above
		case strings.HasSuffix(block.Type, "PRIVATE KEY"):
			return block.Bytes, nil
		}
	}
	return file, nil
}
