// Package commandpb has the commands that go through a group's log, and their results. They are a stored format: see docs/formats.md.
package commandpb
