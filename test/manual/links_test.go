package manual

import (
	"io/fs"
	"os"
	"regexp"
	"testing"
)

var (
	source      = os.DirFS("../..")
	journalFile = regexp.MustCompile(`journal/[\w/-]+\.md`)
)

func read(t *testing.T, suffix string) map[string]string {
	t.Helper()
	found, err := texts(source, suffix)
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func TestEveryLinkLeadsToAFileAndAHeading(t *testing.T) {
	dead, err := DeadLinks(source)
	if err != nil {
		t.Fatal(err)
	}
	for _, link := range dead {
		t.Error(link)
	}
}

func TestEveryJournalFileThatTheCodeNamesExists(t *testing.T) {
	for name, text := range read(t, ".go") {
		for _, file := range journalFile.FindAllString(text, -1) {
			if _, err := fs.Stat(source, file); err != nil {
				t.Errorf("%s names %s, which does not exist", name, file)
			}
		}
	}
}
