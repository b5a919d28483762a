package postgres

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// revocations says where the lists of revoked certificates are. Each handshake reads them anew.
type revocations struct{ file, dir string }

// revocationList is of the older type, since x509.RevocationList refuses version 1, which `openssl ca -gencrl` makes.
type revocationList = pkix.CertificateList //nolint:staticcheck // see above

func (s settings) revocations() revocations {
	r, usual := revocations{s["sslcrl"], s["sslcrldir"]}, inHome(".postgresql/root.crl")
	if info, err := os.Stat(usual); err == nil && info.Size() > 0 && r == (revocations{}) {
		r.file = usual
	}
	return r
}

// check may demand a current list for every certificate, unless no lists are in use.
func (r revocations) check(chains [][]*x509.Certificate, demandsLists bool) error {
	lists, err := r.read()
	if err != nil || len(lists) == 0 && r.dir == "" {
		return err
	}
	for _, chain := range chains {
		for i, cert := range chain {
			var issuer *x509.Certificate // unknown if the chain ends at a trusted intermediate
			if i+1 < len(chain) {
				issuer = chain[i+1]
			} else if bytes.Equal(cert.RawIssuer, cert.RawSubject) {
				issuer = cert
			}
			if err := checkNotRevoked(cert, issuer, lists, demandsLists); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkNotRevoked(cert, issuer *x509.Certificate, lists []*revocationList, demandsList bool) error {
	now, vouched := time.Now(), false
	for _, list := range lists {
		var author pkix.Name
		content := &list.TBSCertList
		author.FillFromRDNSequence(&content.Issuer)
		if author.String() != cert.Issuer.String() || issuer != nil && issuer.CheckCRLSignature(list) != nil { //nolint:staticcheck // see revocationList
			continue
		}
		for _, revoked := range content.RevokedCertificates {
			if revoked.SerialNumber.Cmp(cert.SerialNumber) == 0 {
				return fmt.Errorf("the certificate of %s has been revoked", cert.Subject)
			}
		}
		vouched = vouched || !now.Before(content.ThisUpdate) && (content.NextUpdate.IsZero() || now.Before(content.NextUpdate))
	}
	if !vouched && demandsList {
		return fmt.Errorf("no list of revoked certificates from %s is current: renew the one in sslcrl, sslcrldir or ~/.postgresql/root.crl", cert.Issuer)
	}
	return nil
}

// read passes over a file that does not exist, as libpq does, but not one that is unreadable or holds no list.
func (r revocations) read() (lists []*revocationList, _ error) {
	paths := []string{r.file}
	if r.dir != "" {
		names, _ := fs.Glob(os.DirFS(r.dir), "*.r[0-9]*") // as `openssl rehash` names them; the pattern is valid
		for _, name := range names {
			paths = append(paths, filepath.Join(r.dir, name))
		}
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		before := len(lists)
		for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
			if block.Type == "X509 CRL" {
				list, err := x509.ParseDERCRL(block.Bytes) //nolint:staticcheck // see revocationList
				if err != nil {
					return nil, fmt.Errorf("%s: %w", path, err)
				}
				lists = append(lists, list)
			}
		}
		if len(lists) == before {
			return nil, fmt.Errorf("%s holds no list of revoked certificates in PEM form", path)
		}
	}
	return lists, nil
}
