package simulation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// TestEveryBugCanBePlanted spares whoever moves a line the wait for the hunts.
func TestEveryBugCanBePlanted(t *testing.T) {
	if _, _, err := plant(t.TempDir(), bugs); err != nil {
		t.Errorf("%v. Plant it again by its behaviour, in bugs_test.go", err)
	}
}

// bugVariable is the environment variable that names the bug which is switched on.
const bugVariable = "PLANTED_BUG"

// plant writes overlays for go build into a directory. A build costs more than most hunts do, so the bugs
// share one, in which each waits for bugVariable to name it. One that changes more than the bodies of functions has its own.
func plant(dir string, bugs []bug) (shared string, own map[string]string, err error) {
	own = map[string]string{}
	switches := map[string][]insertion{}
	for _, b := range bugs {
		faulty, err := b.faultyFiles()
		if err != nil {
			return "", nil, fmt.Errorf("%q cannot be planted: %w", b.name, err)
		}
		if its, ok := b.switches(faulty); ok {
			for path := range its {
				switches[path] = append(switches[path], its[path]...)
			}
		} else {
			own[b.name] = writeOverlay(dir, faulty)
		}
	}
	files := map[string]string{
		internalPath("planted/planted.go"): fmt.Sprintf("package planted\nimport \"os\"\nvar Bug = os.Getenv(%q)\n", bugVariable),
	}
	for path, insertions := range switches {
		s := readSource(path)
		insertions = append(insertions, insertion{s.offset(s.Name.End()), `; import "fernmoor.example/reweave/internal/planted"`})
		slices.SortStableFunc(insertions, func(a, b insertion) int { return cmp.Compare(b.offset, a.offset) })
		for _, in := range insertions {
			s.text = s.text[:in.offset] + in.text + s.text[in.offset:]
		}
		files[path] = s.text
	}
	return writeOverlay(dir, files), own, nil
}

func internalPath(file string) string { return must(filepath.Abs(filepath.Join("../..", file))) }

// faultyFiles returns the text of the files that it edits, by their paths.
func (b bug) faultyFiles() (map[string]string, error) {
	files := map[string]string{}
	for _, e := range b.edits {
		path := internalPath(e.file)
		sound, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		text := cmp.Or(files[path], string(sound))
		if n := strings.Count(text, e.sound); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, and not once", e.file, e.sound, n)
		}
		files[path] = strings.Replace(text, e.sound, e.faulty, 1)
	}
	return files, nil
}

type insertion struct {
	offset int
	text   string
}

// switches begins each function that the bug changes with a branch to its faulty body. It fails if the bug changes anything else.
func (b bug) switches(faultyFiles map[string]string) (byPath map[string][]insertion, ok bool) {
	byPath = map[string][]insertion{}
	for path, text := range faultyFiles {
		sound, faulty := readSource(path), parseSource(path, text)
		if sound.outline() != faulty.outline() {
			return nil, false
		}
		soundFuncs := sound.funcs()
		for i, f := range faulty.funcs() {
			body, soundBody := faulty.between(f.Body.Pos(), f.End()), soundFuncs[i].Body
			if body == sound.between(soundBody.Pos(), soundBody.End()) {
				continue
			}
			call := "func() " + body + "(); return"
			if f.Type.Results != nil {
				call = "return func() " + faulty.between(f.Type.Results.Pos(), f.End()) + "()"
			}
			byPath[path] = append(byPath[path], insertion{sound.offset(soundBody.Lbrace) + 1, fmt.Sprintf("if planted.Bug == %q { %s };", b.name, call)})
		}
	}
	return byPath, true
}

// source is a file of Go.
type source struct {
	*ast.File
	text string
}

func readSource(path string) source { return parseSource(path, string(must(os.ReadFile(path)))) }

func parseSource(path, text string) source {
	return source{must(parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)), text}
}

func (s source) offset(p token.Pos) int { return int(p - s.FileStart) }

func (s source) between(from, to token.Pos) string { return s.text[s.offset(from):s.offset(to)] }

// funcs lists the functions that have a body.
func (s source) funcs() (all []*ast.FuncDecl) {
	for _, d := range s.Decls {
		if f, ok := d.(*ast.FuncDecl); ok && f.Body != nil {
			all = append(all, f)
		}
	}
	return all
}

// outline is its text without the bodies of its functions.
func (s source) outline() string {
	text := s.text
	for _, f := range slices.Backward(s.funcs()) {
		text = text[:s.offset(f.Body.Pos())] + text[s.offset(f.End()):]
	}
	return text
}

// writeOverlay returns the file that tells go to use these texts in place of those at their paths.
func writeOverlay(parent string, texts map[string]string) string {
	dir := must(os.MkdirTemp(parent, ""))
	write := func(name string, text []byte) string {
		path := filepath.Join(dir, name)
		return must(path, os.WriteFile(path, text, 0o600))
	}
	replace := map[string]string{}
	for path, text := range texts {
		replace[path] = write(fmt.Sprintf("%d.go", len(replace)), []byte(text))
	}
	return write("overlay.json", must(json.Marshal(map[string]any{"Replace": replace})))
}
