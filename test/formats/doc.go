// Package formats checks that this release reads and speaks each released
// version of every format in docs/formats.md. Disks and backups from before
// release 0.7 first go through the migration of docs/upgrade.md.
//
// Each directory of testdata was written once, by the release that froze it, and
// must not be written again. A test that fails here means that the change would cut
// off a running fleet or its stored data. Every key in testdata is a test key.
package formats
