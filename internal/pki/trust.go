package pki

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"fernmoor.example/reweave/api"
)

// ErrBarred reports a node that has been removed, or whose credential is revoked.
var ErrBarred = errors.New("the cluster has removed or revoked it")

// trust is what nodes have told a holder about which nodes are barred.
//
// A barred node still has a valid certificate, and may lie. So each node's word
// is kept apart, and an accuser counts only if no more nodes bar it than bar
// the accused. Two sound nodes thus outweigh a stolen one.
type trust struct {
	mu    sync.Mutex
	words map[string]word // by the speaker's identity
	// visited is set once a word has come from a cluster that may be a rehearsal. Nothing is saved from then on.
	visited bool
}

type word struct {
	From   holder            `json:"from"`
	Barred []*api.Revocation `json:"barred"`
}

// trustFile is kept beside a credential's file, once any node is barred.
type trustFile struct {
	Version int             `json:"version"`
	Cluster string          `json:"cluster"`
	Words   map[string]word `json:"words"`
}

const trustVersion, trustSuffix = 1, ".barred"

func (c *Credential) loadTrust() error {
	text, err := os.ReadFile(c.path + trustSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var file trustFile
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err == nil && file.Version != trustVersion {
		err = fmt.Errorf("it has format version %d, and this release reads %d", file.Version, trustVersion)
	}
	if err != nil {
		return fmt.Errorf("cannot read the list of barred nodes, %s: %w", c.path+trustSuffix, err)
	}
	if file.Cluster == c.Cluster() {
		c.trust.words = file.Words
	}
	return nil
}

// Visit must come before Hear, for a node that was reached at addresses other than the credential's own.
// A restored cluster that has none of those may be a rehearsal, whose word against the live nodes must not outlast this process.
func (c *Credential) Visit(addresses []string, barred []*api.Revocation) {
	own := c.Servers()
	if RestoreIn(barred) != 0 && !slices.ContainsFunc(addresses, func(a string) bool { return slices.Contains(own, a) }) {
		c.trust.mu.Lock()
		defer c.trust.mu.Unlock()
		c.trust.visited = true
	}
}

// Hear takes a node's list of the barred nodes, and keeps it beside the
// credential's file if that directory can be written. Lists only grow.
func (c *Credential) Hear(node *x509.Certificate, barred []*api.Revocation) {
	c.trust.mu.Lock()
	defer c.trust.mu.Unlock()
	if len(barred) == 0 {
		return
	}
	from, err := holderOf(node)
	last := c.trust.words[from.Identity]
	if err != nil || from.Issued < last.From.Issued || from == last.From && len(barred) <= len(last.Barred) {
		return
	}
	if c.trust.words == nil {
		c.trust.words = map[string]word{}
	}
	c.trust.words[from.Identity] = word{from, barred}
	if text, err := json.Marshal(trustFile{trustVersion, c.Cluster(), c.trust.words}); err == nil && c.path != "" && !c.trust.visited {
		_ = saveSecret(c.path+trustSuffix, text) // without it, the next start asks two nodes
	}
}

// Trusts returns ErrBarred if what has been heard bars a node.
func (c *Credential) Trusts(node *x509.Certificate) error {
	c.trust.mu.Lock()
	defer c.trust.mu.Unlock()
	if len(c.trust.words) == 0 {
		return nil
	}
	accused, err := holderOf(node)
	if err != nil {
		return err
	}
	switch accuser, barred := c.trust.barrer(accused); {
	case !barred:
		return nil
	case accuser.Restore > accused.Restore && c.path != "":
		return fmt.Errorf("%w, in a restore. If that was only a rehearsal, delete %s", ErrBarred, c.path+trustSuffix)
	}
	return ErrBarred
}

// barrer returns an accuser whose word counts.
func (t *trust) barrer(accused holder) (_ holder, found bool) {
	against := t.accusers(accused)
	for _, accuser := range against {
		if len(t.accusers(accuser)) <= len(against) {
			return accuser, true
		}
	}
	return holder{}, false
}

func (t *trust) accusers(h holder) (all []holder) {
	for _, w := range t.words {
		if h.barredBy(w.Barred) {
			all = append(all, w.From)
		}
	}
	return all
}
