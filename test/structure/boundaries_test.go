package structure

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const internal = "../../internal"

// sources parses the written files of some folders' packages, but for tests. A package's path is its key.
func sources(t *testing.T, dirs ...string) map[string]map[string]*ast.File {
	all := map[string]map[string]*ast.File{}
	for _, dir := range dirs {
		err := filepath.WalkDir(filepath.Join(internal, dir), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".pb.go") {
				return err
			}
			name := strings.TrimPrefix(filepath.ToSlash(filepath.Dir(path)), internal+"/")
			if all[name] == nil {
				all[name] = map[string]*ast.File{}
			}
			all[name][path], err = parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return all
}

// imports yields a file's imports from internal, without that prefix.
func imports(file *ast.File) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, spec := range file.Imports {
			if _, path, ours := strings.Cut(strings.Trim(spec.Path.Value, `"`), "/reweave/internal/"); ours && !yield(path) {
				return
			}
		}
	}
}

func TestEachRoomImportsOnlyThoseBelowIt(t *testing.T) {
	const shard = "base cluster store verify shard "
	may := map[string]string{
		"base": "", "store": "base", "pki": "base store", "verify": "base", "replica": "base cluster store", "cluster": "base pki shard",
		"shard": shard, "meters": shard, "derived": shard + "repair", "repair": shard + "derived leader", "leader": shard + "derived repair",
		"node": shard + "derived leader meters pki repair replica ops/health",
	}
	for name, files := range sources(t, slices.Collect(maps.Keys(may))...) {
		room, _, _ := strings.Cut(name, "/")
		for path, file := range files {
			for imported := range imports(file) {
				if other, _, _ := strings.Cut(imported, "/"); other != room && !slices.Contains(strings.Fields(may[room]), other) && !slices.Contains(strings.Fields(may[room]), imported) {
					t.Errorf("%s imports %s", path, imported)
				}
			}
		}
	}
}

func TestThePartsOfAShardDoNotKnowOfOneAnother(t *testing.T) {
	const formats = "codec commandpb invariant record table "
	may := map[string]string{
		"codec": "", "commandpb": "", "invariant": "", "record": "codec commandpb", "table": "codec invariant", "entry": formats,
		"sessions": formats, "cold": formats, "counters": formats, "held": formats, "consumers": formats, "stats": formats, "erased": formats, "passes": formats, "repeats": formats,
		"kept":    formats + "counters", // for its receipts
		"view":    formats + "entry sessions cold counters kept held stats passes erased",
		"effects": formats + "entry held stats",
	}
	for name, files := range sources(t, "shard") {
		allowed, known := may[strings.TrimPrefix(name, "shard/")]
		if !known && name != "shard" {
			t.Errorf("package %s has no rule", name)
		}
		for path, file := range files {
			for imported := range imports(file) {
				if part, ours := strings.CutPrefix(imported, "shard/"); known && ours && !slices.Contains(strings.Fields(allowed), part) {
					t.Errorf("%s imports %s", path, part)
				}
			}
		}
	}
}

func TestTheLeaderAndDerivedStateOnlyRead(t *testing.T) {
	writable := []string{"sessions.Store", "counters.Sets", "kept.Store", "held.Queue", "passes.Queue", "stats.Traces", "stats.Accounts", "table.Table", "shard.State"}
	for name, files := range sources(t, "leader", "derived") {
		for path, file := range files {
			for node := range ast.Preorder(file) {
				use, ok := node.(*ast.SelectorExpr)
				if !ok {
					continue
				}
				if from, ok := use.X.(*ast.Ident); ok && slices.Contains(writable, from.Name+"."+use.Sel.Name) && name != "derived/bookmarks" { // whose table is its own
					t.Errorf("%s could change a %s.%s", path, from.Name, use.Sel.Name)
				}
			}
		}
	}
}

func TestNoTypeHasMoreThanFortyMethods(t *testing.T) {
	methods := map[string]int{}
	for name, files := range sources(t, "shard", "leader", "derived") {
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
