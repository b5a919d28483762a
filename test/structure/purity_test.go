package structure

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// deciding returns the folders whose packages make the decisions.
func deciding() (dirs []string) {
	for _, name := range []string{"base/admit", "base/timing", "cluster", "derived", "leader", "meters", "repair", "shard", "verify"} {
		dirs = append(dirs, filepath.Join(internal, name))
	}
	return dirs
}

// The linter keeps clocks and files out, but has no rule for statements.
func TestNoGoStatementOrBlockingSelect(t *testing.T) {
	simulated := []string{
		"replica", "base/sparetime", "store/feed", "store/tablefile", "node/routing", "node/pulse",
		"node/mesh", "node/intake", "node/feedserver", "node/predictor",
		"node/layout", "node/peers", "node/searcher", "node/hosted", "node/steering", "node/admin", "node/secondpass",
	}
	wiring, _ := filepath.Glob(filepath.Join(internal, "node/*.go"))
	for i, dir := range simulated {
		simulated[i] = filepath.Join(internal, dir)
	}
	for _, dir := range slices.Concat(simulated, wiring, deciding()) {
		files := token.NewFileSet()
		err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".pb.go") {
				return err
			}
			file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			for node := range ast.Preorder(file) {
				if startsOrBlocks(node) {
					t.Errorf("%s: the simulation cannot run this; see package loop", files.Position(node.Pos()))
				}
			}
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func startsOrBlocks(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.GoStmt:
		return true
	case *ast.SelectStmt:
		return !slices.ContainsFunc(node.Body.List, func(clause ast.Stmt) bool { return clause.(*ast.CommClause).Comm == nil })
	}
	return false
}
