package commands_test

import "testing"

func TestRenewalNeedsTheWordOfAMajority(t *testing.T) {
	s := newSite(t)
	s.run("credential issue consumer contractor")
	s.Node(3).Kill()
	s.run("credential revoke consumer contractor")
	s.Node(1).Kill()
	s.Node(2).Kill()
	s.check(s.Node(3).Start())
	s.refused("credential renew consumer-contractor.pem", "cannot learn which credentials are revoked")
}
