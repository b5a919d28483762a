package manual

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/cluster/levels"
)

const releasesPage = "docs/releases.md"

var releaseRow = regexp.MustCompile(`(?m)^\| (\d+\.\d+)[^|]*\| ([^|]+) \| ([^|]+) \|$`)

func TestTheNewestReleaseIsThisProgramsAndLeadsTheChangelog(t *testing.T) {
	pages := read(t, ".md")
	row := releaseRow.FindStringSubmatch(pages[releasesPage])
	const program = "internal/base/release/release.go"
	if !strings.Contains(read(t, program)[program], fmt.Sprintf("Number = %q", row[1])) || row[3] != fmt.Sprint(levels.Newest) {
		t.Errorf("the program is not release %s with level %s", row[1], row[3])
	}
	if !strings.HasPrefix(pages["CHANGELOG.md"], "# Changelog\n\n## "+row[1]) {
		t.Errorf("the changelog does not begin with release %s", row[1])
	}
}

func TestNoOtherPageNamesAReleaseByItsCommit(t *testing.T) {
	pages := read(t, ".md")
	for _, commit := range regexp.MustCompile(`\b[0-9a-f]{7,}\b`).FindAllString(pages[releasesPage], -1) {
		for name, page := range pages {
			if name != releasesPage && !strings.HasPrefix(name, "journal/") && strings.Contains(page, commit[:7]) {
				t.Errorf("%s names a release by its commit, %s", name, commit)
			}
		}
	}
}
