package commands_test

import (
	"os"
	"testing"
)

func TestADamagedRecordHoldsUpNoRevocation(t *testing.T) {
	s := newSite(t)
	path := s.Dir.Admin() + ".changes"
	s.check(os.WriteFile(path, []byte("{"), 0o600))
	s.run("credential revoke consumer leaked")
	if text := must(os.ReadFile(path)); string(text) != "{" {
		t.Errorf("the record was replaced by %s", text)
	}
}
