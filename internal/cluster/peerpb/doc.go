// Package peerpb has the calls and messages that nodes exchange off the clean path.
package peerpb
