package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

// Issuer writes credential files.
type Issuer struct {
	Authority *pki.Authority
	Servers   []string
	ValidFor  time.Duration
}

// Issue writes a new credential, and the directories above it.
func (i Issuer) Issue(id pki.Identity, path string) error {
	credential, err := i.Authority.Issue(id, i.Servers, i.ValidFor)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return credential.Save(path)
}

// Renew gives the credential in a file a new key and term. It refuses a revoked
// one, which a renewal of a whole directory would otherwise bring back to life.
func (i Issuer) Renew(path string, revoked []*api.Revocation) error {
	old, err := pki.LoadCredential(path)
	switch {
	case err != nil:
		return err
	case !i.Authority.Signed(old):
		return fmt.Errorf("%s belongs to another cluster", path)
	case pki.Revoked(revoked, old.Certificate()):
		return fmt.Errorf("%s is revoked: issue a new credential if %s is to be trusted again", path, old.Identity())
	}
	renewed, err := i.Authority.Issue(old.Identity(), i.Servers, i.ValidFor)
	if err != nil {
		return err
	}
	renewed.Succeed(old)
	return renewed.Save(path)
}
