package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestAnEmptyCredentialIsAskedFor(t *testing.T) {
	t.Setenv("REWEAVE_CREDENTIAL", "")
	var access Access
	if _, err := kong.Must(&access).Parse(nil); err != nil {
		t.Fatal(err)
	}
	if _, err := access.Load(); !strings.Contains(fmt.Sprint(err), "give a credential") {
		t.Errorf("got %v", err)
	}
}
