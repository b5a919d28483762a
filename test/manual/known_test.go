package manual

import (
	"regexp"
	"testing"
)

var (
	listed = regexp.MustCompile("(?m)^\\| `([^`]+)` \\|")
	// expected also finds the helpers that pass a bug's name on.
	expected = regexp.MustCompile(`(?:knownbug\.Expect|expectWait)\([\w.]+, "([^"]+)"`)
)

func names(pattern *regexp.Regexp, texts map[string]string) map[string]bool {
	found := map[string]bool{}
	for _, text := range texts {
		for _, match := range pattern.FindAllStringSubmatch(text, -1) {
			found[match[1]] = true
		}
	}
	return found
}

func TestEachKnownIssueHasAnExpectedFailureAndEachOfThoseIsListed(t *testing.T) {
	issues, failures := names(listed, read(t, "docs/known-issues.md")), names(expected, read(t, "_test.go"))
	for name := range failures {
		if !issues[name] {
			t.Errorf("docs/known-issues.md lacks %s", name)
		}
	}
	for name := range issues {
		if !failures[name] {
			t.Errorf("no test is expected to fail for %s", name)
		}
	}
}
