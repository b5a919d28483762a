package simulation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// TestEveryBugCanBePlanted spares whoever moves a line the wait for the hunts.
func TestEveryBugCanBePlanted(t *testing.T) {
	for _, b := range bugs {
		if _, err := overlay(t.TempDir(), b.edits); err != nil {
			t.Errorf("%q cannot be planted: %v. Plant it again by its behaviour, in bugs_test.go", b.name, err)
		}
	}
}

// overlay writes the edited files into a directory, and returns the file that tells go to use them.
func overlay(dir string, edits []edit) (path string, err error) {
	replace := map[string]string{}
	for i, e := range edits {
		original := must(filepath.Abs(filepath.Join("../..", e.file)))
		text, err := os.ReadFile(cmp.Or(replace[original], original))
		if err != nil {
			return "", err
		}
		if n := strings.Count(string(text), e.sound); n != 1 {
			return "", fmt.Errorf("%s has %q %d times, and not once", e.file, e.sound, n)
		}
		replace[original] = filepath.Join(dir, fmt.Sprintf("%d.go", i))
		if err := os.WriteFile(replace[original], []byte(strings.Replace(string(text), e.sound, e.faulty, 1)), 0o600); err != nil {
			return "", err
		}
	}
	path = filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, must(json.Marshal(map[string]any{"Replace": replace})), 0o600)
}
