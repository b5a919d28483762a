// Package backuppb has the calls by which a cluster is backed up, and the head of a backup's file.
package backuppb
