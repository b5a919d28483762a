// Command export writes a stopped cluster's state to its standard output, as backup.OpenStopped reads it.
//
//	export CLUSTER DATA...
//
// It uses up the data directories, so they must be copies.
package main

import (
	"bufio"
	"encoding/hex"
	"log"
	"os"

	"fernmoor.example/reweave/internal/server/node"
)

func main() {
	log.SetFlags(0)
	out := bufio.NewWriter(os.Stdout)
	cluster, err := hex.DecodeString(os.Args[1])
	if err == nil {
		err = node.Export(out, cluster, os.Args[2:])
	}
	if err == nil {
		err = out.Flush()
	}
	if err != nil {
		log.Fatal(err)
	}
}
