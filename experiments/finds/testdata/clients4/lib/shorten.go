//go:build ignore

// Usage: shorten AUTHORITY SECONDS CREDENTIAL...
// It signs each credential's certificate again with a near end, since `credential issue` gives at least a day.
package main

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"strconv"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	authority := must(tls.LoadX509KeyPair(os.Args[1], os.Args[1]))
	end := time.Now().Add(time.Duration(must(strconv.Atoi(os.Args[2]))) * time.Second)
	armoured := func(der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}) }
	for _, path := range os.Args[3:] {
		old := must(tls.LoadX509KeyPair(path, path)).Leaf
		old.NotAfter = end
		short := must(x509.CreateCertificate(rand.Reader, old, authority.Leaf, old.PublicKey, authority.PrivateKey))
		must(0, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), armoured(old.Raw), armoured(short), 1), 0o600))
	}
}
