package commands_test

import "testing"

func TestAnErrorNamesTheOneFlagThatWasWrong(t *testing.T) {
	s := newSite(t)
	s.write("empty.pem", "")
	s.run("credential issue consumer billing")
	for line, want := range map[string]string{
		"sim run --profile strong empty.pem --rate 5":                                   "so --rate needs --scenario",
		"sim run --profile strong --scenario storm --crowd 8 --meters 1000":             "--crowd needs --meters of",
		"sim run --profile strong --scenario storm --credential empty.pem --kill-at 1s": "--kill-at is for a local cluster",
		"forward http http://127.0.0.1:1/ --ca empty.pem":                               "error: --ca needs an https:// URL",
		"forward http https://127.0.0.1:1/ --cert empty.pem --key consumer-billing.pem": "error: --cert: ",
		"forward http https://127.0.0.1:1/ --cert consumer-billing.pem --key empty.pem": "error: --key: ",
	} {
		s.refused(line, want)
	}
}
