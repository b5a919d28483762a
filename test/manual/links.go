package manual

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"
)

var (
	code        = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\p{L}\p{N} _-]`)
)

// DeadLinks describes each link in a tree's Markdown that leads to no file or heading of that tree.
func DeadLinks(tree fs.FS) (dead []string, _ error) {
	pages, err := texts(tree, ".md")
	for name, page := range pages {
		for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(page, ""), -1) {
			if strings.Contains(match[1], "://") {
				continue
			}
			file, anchor, _ := strings.Cut(match[1], "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(tree, target); err != nil {
				dead = append(dead, fmt.Sprintf("%s links to %s, which does not exist", name, match[1]))
			} else if anchor != "" && !hasAnchor(pages[target], anchor) {
				dead = append(dead, fmt.Sprintf("%s links to %s, but that page has no such heading", name, match[1]))
			}
		}
	}
	return dead, err
}

// hasAnchor names headings as GitHub does.
func hasAnchor(page, anchor string) bool {
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		if strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

// texts returns that of each file whose name has a suffix.
func texts(tree fs.FS, suffix string) (map[string]string, error) {
	found := map[string]string{}
	return found, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules" || name == "bin"):
			return fs.SkipDir
		case !strings.HasSuffix(name, suffix):
			return nil
		}
		text, err := fs.ReadFile(tree, name)
		found[name] = string(text)
		return err
	})
}
