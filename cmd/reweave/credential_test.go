package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/pki"
)

func TestANodesCredentialIsIssuedAgainOnlyIfItOpensItsData(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	stored, _ := authority.StorageKey(1)
	issue := func(text []byte, emptyDisk bool) (issued, opens bool) {
		c := credentialIssueCmd{Role: pki.Node, Names: []string{"1"}, Out: t.TempDir(), EmptyDisk: emptyDisk}
		c.Authority, c.Server, c.Days = filepath.Join(c.Out, "authority.pem"), []string{"one.invalid:1"}, 1
		if err := os.WriteFile(c.Authority, text, 0o600); err != nil {
			t.Fatal(err)
		}
		refusal := c.Run()
		credential, err := pki.LoadCredential(filepath.Join(c.Out, "node-1.pem"))
		if (refusal == nil) != (err == nil) {
			t.Fatalf("the command gave %v, and its file %v", refusal, err)
		}
		return err == nil, err == nil && slices.Contains(credential.StorageKeys(), stored)
	}
	var text []byte
	for step := 1; step <= 2; step++ {
		authority, _, _ = authority.Rotate()
		text, _ = authority.MarshalText()
		if _, opens := issue(text, false); !opens {
			t.Errorf("after step %d, no credential opens the node's data", step)
		}
	}
	// Release 0.4 writes no such block.
	text = regexp.MustCompile(`(?s)-----BEGIN REWEAVE RETIRED.*END REWEAVE RETIRED STORAGE SECRET-----`).ReplaceAll(text, nil)
	if issued, _ := issue(text, false); issued {
		t.Error("it issued a credential that lacks the storage key of its node's data")
	}
	if issued, _ := issue(text, true); !issued {
		t.Error("it issued none for an empty disk")
	}
}
