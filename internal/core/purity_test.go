package core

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

// The linter keeps clocks and files out, but has no rule for statements.
func TestNoGoStatementOrBlockingSelect(t *testing.T) {
	simulated := []string{
		"replica", "sparetime", "store/feed", "store/tablefile", "server/node", "server/routing", "server/pulse",
		"server/mesh", "server/intake", "server/feedserver", "server/historian",
		"server/layout", "server/peers", "server/searcher", "server/hosted", "server/steering", "server/admin", "server/secondpass",
	}
	for _, dir := range append(simulated, "core") {
		files := token.NewFileSet()
		err := filepath.WalkDir(filepath.Join("..", dir), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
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
