package commands_test

import (
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
)

func TestAnOutageIsNotAnEmptyListOfConsumers(t *testing.T) {
	s := newSite(t)
	s.run("consumers register billing/db")
	s.run("consumers list", "billing/db")
	s.Node(2).Kill()
	s.Node(3).Kill()
	await.Until(s, "the last leader to step down", func() bool {
		said, err := s.command("consumers list").CombinedOutput()
		if err == nil && !strings.Contains(string(said), "billing/db") {
			t.Fatalf("it succeeded with: %s", said)
		}
		return strings.Contains(string(said), "the consumers are not known")
	})
}
