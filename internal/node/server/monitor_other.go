//go:build !linux

package server

type placeholder struct{}

func (*placeholder) hold(bool) (places int) { return 0 }
