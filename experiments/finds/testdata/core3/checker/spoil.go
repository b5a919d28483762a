package main

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// spoil damages some files of one kind in one way, both of which the seed chooses. The last way needs a `backup` before it.
func (n *node) spoil(seed string) error {
	number, err := strconv.ParseUint(seed, 10, 64)
	rng, kinds := rand.New(rand.NewPCG(number, 7)), map[string][]string{}
	_ = filepath.WalkDir(n.data(), func(path string, entry fs.DirEntry, err error) error {
		if name := strings.TrimPrefix(path, n.data()); err == nil && !entry.IsDir() {
			kind := regexp.MustCompile(`[0-9a-f]{8,}|[0-9]+`).ReplaceAllString(name, "N")
			kinds[kind] = append(kinds[kind], name)
		}
		return nil
	})
	if err != nil || len(kinds) == 0 {
		return err
	}
	kind := slices.Sorted(maps.Keys(kinds))[rng.IntN(len(kinds))]
	way, files := []string{"delete", "shorten", "zero", "flip", "another's", "older", "older"}[rng.IntN(7)], kinds[kind]
	for _, name := range files {
		path := n.data() + name
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 || len(files) > 1 && rng.IntN(3) == 0 {
			continue
		}
		at := rng.IntN(1 + len(strings.TrimRight(string(data[:len(data)-1]), "\x00")))
		switch way {
		case "delete":
			_ = os.Remove(path)
			continue
		case "shorten":
			data = data[:at]
		case "zero":
			clear(data[at&^4095 : min(len(data), at&^4095+4096)])
		case "flip":
			data[at] ^= 4
		case "another's":
			data, err = os.ReadFile(n.data() + files[rng.IntN(len(files))])
		case "older":
			data, err = os.ReadFile(n.data() + ".old" + name)
		}
		if f, errOpen := os.OpenFile(path, os.O_WRONLY, 0); errOpen == nil {
			if err == nil {
				_, _ = f.Write(data)
				_ = f.Truncate(int64(len(data)))
			}
			_ = f.Close()
		}
	}
	fmt.Printf("         (node %d: %s, %s)\n", n.id, kind, way)
	return nil
}
