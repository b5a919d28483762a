package known

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const source = "../.."

// scripts returns each open bug's script by the bug's name.
func scripts(t *testing.T) map[string]string {
	paths, err := filepath.Glob("testdata/*/*/run.sh")
	if err != nil {
		t.Fatal(err)
	}
	byName := map[string]string{}
	for _, path := range paths {
		if name := filepath.Base(filepath.Dir(path)); name != "lib" {
			byName[name] = path
		}
	}
	return byName
}

func TestTheReadmeListsEveryBugThatHasAScript(t *testing.T) {
	readme, err := os.ReadFile(filepath.Join(source, "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	listed := regexp.MustCompile(`(?s)\n## Known issues\n.*?(\n## |$)`).Find(readme)
	for name := range scripts(t) {
		if !strings.Contains(string(listed), "`"+name+"`") {
			t.Errorf("the README's known issues lack %s", name)
		}
	}
}
