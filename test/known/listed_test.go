package known

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	section = regexp.MustCompile(`(?s)\n## Known issues\n.*?\n## `)
	listed  = regexp.MustCompile("(?m)^\\| `([^`]+)` \\|")
	// expected also finds the helpers that pass a bug's name on.
	expected = regexp.MustCompile(`(?:knownbug\.Expect|expectWait)\([\w.]+, "([^"]+)"`)
)

func addNames(names map[string]bool, pattern *regexp.Regexp, text []byte) {
	for _, match := range pattern.FindAllSubmatch(text, -1) {
		names[string(match[1])] = true
	}
}

func TestEachKnownIssueHasAnExpectedFailureAndEachOfThoseIsListed(t *testing.T) {
	source := os.DirFS("../..")
	readme, err := fs.ReadFile(source, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	issues, failures := map[string]bool{}, map[string]bool{}
	addNames(issues, listed, section.Find(readme))
	if err := fs.WalkDir(source, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(source, path)
		addNames(failures, expected, text)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	for name := range failures {
		if !issues[name] {
			t.Errorf("the README's known issues lack %s", name)
		}
	}
	for name := range issues {
		if !failures[name] {
			t.Errorf("no test is expected to fail for %s", name)
		}
	}
}
