// Package manual checks the documents against the tree: their links, and their list of known issues.
package manual
