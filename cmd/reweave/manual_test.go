package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// Every command and flag that an operator is told to use must exist.
func TestOperatorsCommandsExist(t *testing.T) {
	root := kong.Must(&commands{}).Model.Node
	usage := regexp.MustCompile("(?m)(?:^ *|`|/bin/|ExecStart=|&& |until )reweave ([a-z][^`&;|\n]*)")
	expand := strings.NewReplacer("forward %i", "forward mqtt", "sync %i", "sync chirpstack", "reweave-station --", "reweave station --")
	for _, pattern := range []string{"deploy/systemd/*.service", "docs/*.md", "internal/ops/health/*.go"} {
		files, _ := filepath.Glob("../../" + pattern)
		named := 0
		for _, file := range files {
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			for _, use := range usage.FindAllStringSubmatch(expand.Replace(string(text)), -1) {
				named++
				if word := unknownWord(root, strings.Fields(use[1])); word != "" {
					t.Errorf("%s: %q in %q", file, word, use[0])
				}
			}
		}
		if named == 0 {
			t.Errorf("%s names no command", pattern)
		}
	}
}

func unknownWord(command *kong.Node, words []string) string {
	for _, word := range words {
		if name, ok := strings.CutPrefix(word, "--"); ok {
			if !slices.ContainsFunc(slices.Concat(command.AllFlags(false)...), func(f *kong.Flag) bool { return f.Name == name || "no-"+f.Name == name }) {
				return word
			}
		} else if len(command.Children) > 0 {
			i := slices.IndexFunc(command.Children, func(n *kong.Node) bool { return n.Name == word })
			if i < 0 {
				return word
			}
			command = command.Children[i]
		}
	}
	return ""
}
