package shard

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// sources parses the files of this package and those below it, but for tests. A package's name is its key.
func sources(t *testing.T) map[string]map[string]*ast.File {
	own, _ := filepath.Glob("*.go")
	below, _ := filepath.Glob("*/*.go")
	all := map[string]map[string]*ast.File{}
	for _, name := range append(own, below...) {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		if all[file.Name.Name] == nil {
			all[file.Name.Name] = map[string]*ast.File{}
		}
		all[file.Name.Name][name] = file
	}
	return all
}

func TestThePartsOfAShardDoNotKnowOfOneAnother(t *testing.T) {
	const formats = "codec invariant record table "
	may := map[string]string{
		"codec": "", "invariant": "", "record": "codec", "table": "codec invariant", "arrivals": "codec", "pack": "codec record", "draft": "codec record", "entry": formats,
		"sessions": formats, "cold": formats, "counters": formats, "held": formats, "consumers": formats, "stats": formats, "erased": formats, "passes": formats, "bookmarks": formats, "repeats": formats,
		"kept":   formats + "counters", // for its receipts
		"leader": formats + "entry arrivals sessions cold counters kept held stats retry passes bookmarks",
		"retry":  formats + "entry sessions cold counters kept",
	}
	for name, files := range sources(t) {
		allowed, known := may[name]
		if !known && name != "shard" {
			t.Errorf("package %s has no rule", name)
		}
		for path, file := range files {
			for _, spec := range file.Imports {
				_, part, ours := strings.Cut(strings.Trim(spec.Path.Value, `"`), "/core/shard/")
				if known && ours && !slices.Contains(strings.Fields(allowed), part) {
					t.Errorf("%s imports %s", path, part)
				}
			}
		}
	}
}

func TestTheLeaderOnlyReads(t *testing.T) {
	writable := []string{"sessions.Store", "counters.Sets", "kept.Store", "held.Queue", "passes.Queue", "stats.Traces", "stats.Accounts", "table.Table"}
	for name, files := range sources(t) {
		for path, file := range files {
			for node := range ast.Preorder(file) {
				use, ok := node.(*ast.SelectorExpr)
				if !ok {
					continue
				}
				if from, ok := use.X.(*ast.Ident); ok && (name == "leader" || name == "retry") && slices.Contains(writable, from.Name+"."+use.Sel.Name) {
					t.Errorf("%s could change a %s.%s", path, from.Name, use.Sel.Name)
				}
			}
		}
	}
}

func TestNoTypeHasMoreThanFortyMethods(t *testing.T) {
	methods := map[string]int{}
	for name, files := range sources(t) {
		for _, file := range files {
			for _, decl := range file.Decls {
				if f, ok := decl.(*ast.FuncDecl); ok && f.Recv != nil {
					for node := range ast.Preorder(f.Recv.List[0].Type) {
						if receiver, ok := node.(*ast.Ident); ok {
							methods[name+"."+receiver.Name]++
							break
						}
					}
				}
			}
		}
	}
	for receiver, count := range methods {
		if count > 40 {
			t.Errorf("%s has %d methods", receiver, count)
		}
	}
}
