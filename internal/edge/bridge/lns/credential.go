package lns

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/net/http/httpguts"

	"fernmoor.example/reweave/frame"
)

// Credential is how one gateway proves itself. The zero value proves nothing.
type Credential struct {
	Header      http.Header
	Certificate *tls.Certificate
}

// LoadCredential reads a gateway's files, EUI.key and perhaps EUI.crt, or else tc.key and tc.crt. As for Basics Station, a key
// with no certificate holds lines of HTTP headers. It may also be just the token. No error has any of a file's content.
func LoadCredential(dir string, gateway frame.EUI64) (Credential, error) {
	for _, name := range []string{gateway.String(), strings.ToUpper(gateway.String()), "tc"} {
		path := filepath.Join(dir, name)
		key, err := os.ReadFile(path + ".key")
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return Credential{}, err
		}
		certificate, err := os.ReadFile(path + ".crt")
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return Credential{}, err
		} else if len(certificate) == 0 {
			return headersIn(path+".key", string(key))
		}
		pair, err := tls.X509KeyPair(certificate, key)
		if err != nil {
			return Credential{}, fmt.Errorf("%s.crt and .key: %w", path, err)
		}
		return Credential{Certificate: &pair}, nil
	}
	return Credential{}, fmt.Errorf("%s has neither %v.key nor tc.key", dir, gateway)
}

func headersIn(path, text string) (Credential, error) {
	if strings.Contains(text, "-----BEGIN") {
		return Credential{}, fmt.Errorf("%s is a private key, and has no .crt beside it", path)
	}
	header := http.Header{}
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		name, value, named := strings.Cut(line, ":")
		if !named {
			name, value = "Authorization", line
		}
		if value = strings.TrimSpace(value); value == "" {
			continue
		} else if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return Credential{}, fmt.Errorf("%s has a line that is neither a token nor an HTTP header", path)
		}
		header.Add(name, value)
	}
	if len(header) == 0 {
		return Credential{}, fmt.Errorf("%s is empty", path)
	}
	return Credential{Header: header}, nil
}
