package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/term"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
)

// confirmErasure asks only at a terminal, so that scripts go on working.
func confirmErasure(ctx context.Context, cluster *client.Client, euis []frame.EUI64) error {
	const mostShown = 10
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return nil
	}
	for _, eui := range euis[:min(len(euis), mostShown)] {
		switch info, err := cluster.GetMeter(ctx, uint64(eui)); {
		case err != nil:
			fmt.Fprintf(os.Stderr, "  %s (%v)\n", eui, err)
		case info.ExternalId != "":
			fmt.Fprintf(os.Stderr, "  %s, with the external id %s\n", eui, info.ExternalId)
		default:
			fmt.Fprintf(os.Stderr, "  %s\n", eui)
		}
	}
	if more := len(euis) - mostShown; more > 0 {
		fmt.Fprintf(os.Stderr, "  and %d more\n", more)
	}
	fmt.Fprintf(os.Stderr, "This erases the readings and reports of %s, and cannot be undone. Type yes to go ahead: ", english.Plural(len(euis), "meter", ""))
	answered := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // the end of input is a no
		answered <- line
	}()
	select {
	case line := <-answered:
		if strings.EqualFold(strings.TrimSpace(line), "yes") {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("nothing was erased")
}
