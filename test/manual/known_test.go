package manual

import (
	"fmt"
	"path"
	"regexp"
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

func TestTheFrontPageIsShortAndCountsTheKnownIssues(t *testing.T) {
	pages := read(t, ".md")
	front := pages["README.md"]
	if words := len(strings.Fields(front)); words > 1000 {
		t.Errorf("the README has %d words", words)
	}
	bugs, limits, _ := strings.Cut(pages["docs/known-issues.md"], "\n## Limits\n")
	want := []string{fmt.Sprintf(" %d limits ", len(listed.FindAllString(limits, -1)))}
	for _, section := range strings.Split(bugs, "\n### ")[1:] {
		if harm, rows, _ := strings.Cut(section, "\n"); listed.MatchString(rows) {
			want = append(want, fmt.Sprintf("\n| %s | %d |\n", harm, len(listed.FindAllString(rows, -1))))
		}
	}
	for _, count := range want {
		if !strings.Contains(front, count) {
			t.Errorf("the README should say %q", count)
		}
	}
}
