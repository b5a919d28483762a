package migrate

import (
	"context"
	"debug/elf"
	"debug/gosym"
	"debug/macho"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"regexp"
	"slices"
)

// Identify finds the build that a program was compiled from. A program need not carry its commit, and its code
// depends on the compiler. But each has the line of every function, for its stack traces, and those must all fit the source.
func (c Clone) Identify(ctx context.Context, program string) (Build, error) {
	functions, err := functionsOf(program)
	if err != nil {
		return Build{}, fmt.Errorf("%s: %w", program, err)
	}
	var commits []string
	for _, b := range Builds {
		source, err := c.source(ctx, b)
		if err != nil {
			return Build{}, err
		}
		if declaresAll(source, functions) {
			return b, nil
		}
		commits = append(commits, b.Commit)
	}
	return Build{}, fmt.Errorf("%s was built from none of the commits %v. The disks of a numbered release need no migration", program, commits)
}

// function has a line within its declaration.
type function struct {
	name string
	line int
}

// declared matches this module's functions and methods, with their package and name, but not closures or instances of generics.
var (
	declared  = regexp.MustCompile(`^fernmoor\.example/reweave/([\w/]+)\.(?:\(\*\w+\)\.|\w+\.)?([A-Za-z]\w*)$`)
	generated = regexp.MustCompile(`^(init|(func|gowrap|deferwrap)\d+)$`)
)

var errNotNode = errors.New("it is not the program of a node from after release 0.2")

// functionsOf returns them by their files' paths in the repository.
func functionsOf(program string) (map[string][]function, error) {
	lines, err := lineTable(program)
	if err != nil {
		return nil, err
	}
	table, err := gosym.NewTable(nil, gosym.NewLineTable(lines, 0))
	if err != nil {
		return nil, err
	}
	functions := map[string][]function{}
	for _, f := range table.Funcs {
		file, line, _ := table.PCToLine(f.Entry)
		if match := declared.FindStringSubmatch(f.Name); match != nil && !generated.MatchString(match[2]) && path.Ext(file) == ".go" {
			file = path.Join(match[1], path.Base(file))
			functions[file] = append(functions[file], function{match[2], line})
		}
	}
	if functions["internal/core/shard/apply.go"] == nil { // or else any source would fit
		return nil, errNotNode
	}
	return functions, nil
}

func lineTable(program string) ([]byte, error) {
	if file, err := macho.Open(program); err == nil {
		defer file.Close()
		if section := file.Section("__gopclntab"); section != nil {
			return section.Data()
		}
	}
	file, err := elf.Open(program)
	if errors.As(err, new(*fs.PathError)) {
		return nil, err
	} else if err != nil {
		return nil, errNotNode
	}
	defer file.Close()
	if section := file.Section(".gopclntab"); section != nil {
		return section.Data()
	}
	return nil, errNotNode
}

func declaresAll(source fs.FS, functions map[string][]function) bool {
	for name, inFile := range functions {
		text, err := fs.ReadFile(source, name)
		if err != nil {
			return false
		}
		positions := token.NewFileSet()
		file, err := parser.ParseFile(positions, name, text, parser.SkipObjectResolution)
		if err != nil {
			return false
		}
		for _, f := range inFile {
			if !slices.ContainsFunc(file.Decls, func(d ast.Decl) bool {
				decl, isFunc := d.(*ast.FuncDecl)
				return isFunc && decl.Name.Name == f.name && positions.Position(d.Pos()).Line <= f.line && f.line <= positions.Position(d.End()).Line
			}) {
				return false
			}
		}
	}
	return true
}
