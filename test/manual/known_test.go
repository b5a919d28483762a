package manual

import (
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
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
	for script := range read(t, "/run.sh") { // experiments/finds expects those to fail that are listed
		if name := path.Base(path.Dir(script)); strings.HasPrefix(script, "experiments/finds/") && issues[name] {
			failures[name] = true
		}
	}
	for name := range issues {
		if !failures[name] {
			t.Errorf("no test is expected to fail for %s", name)
		}
	}
}

func TestTheFrontPageIsShortAndNamesEachKnownIssue(t *testing.T) {
	pages := read(t, ".md")
	front := pages["README.md"]
	before, rest, _ := strings.Cut(front, "\n## Known issues\n")
	_, after, _ := strings.Cut(rest, "\n## ")
	if words := len(strings.Fields(before + after)); words > 1000 {
		t.Errorf("the README has %d words beside its known issues", words)
	}
	want := names(listed, read(t, "docs/known-issues.md"))
	if got := names(regexp.MustCompile("(?m)^- .*\\(`([^`]+)`\\)\\.$"), map[string]string{"": front}); !maps.Equal(got, want) {
		t.Errorf("the README names %v, and should name %v", slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want)))
	}
}
